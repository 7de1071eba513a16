//go:build knownbugs

package mesh

import (
	"slices"
	"testing"

	"tally/internal/net/pki"
	"tally/internal/net/pki/pkitest"
	"tally/internal/net/transport"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/knownbugs"
)

// Seats a and b are replaced one after the other, so two discarded disks hold two keys of epoch 0.
// The learner has checked both handovers before the first entry comes.
func TestALearnerThatKnowsTheHandoversTakesNothingFromRetiredKeys(t *testing.T) {
	for name, entries := range map[string]int{"inside the epoch": 5, "past its end": 500} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			forger := c.log.Fork()
			c.log.Fill(10)
			c.log.Readmit(0)
			c.log.Readmit(1)
			forger.Append(logtest.Entry(777))
			forger.Fill(entries - 1)
			span := spanOf(forger.Blocks[0])
			span.Entries = append(span.Entries, spanOf(forger.Blocks[1]).Entries...)
			span.Certificate, span.Order = forger.Certify(forger.Tail, 0, 1), forger.Blocks[1].Order

			relay := c.learner("relay")
			relay.stop()
			listener := c.network.Transport("relay", pki.Learner)
			listener.Handle(transport.Mesh, func(conn *transport.Conn) {
				k, err := relay.open(c.Context(), conn, "as if it had called, so that it claims nothing by itself")
				if err != nil {
					return
				}
				for _, h := range c.log.Handovers {
					k.send(handover(h))
				}
				k.send(holding{Size: uint64(entries), Time: 1})
				_ = k.listen(func(_ *link, m message) error {
					if f, asked := m.(fetch); asked && f.From == 0 {
						k.send(part{f.Serial, 0, logtest.Must(segments(span, false))[0]})
					} else if asked {
						k.send(refusal{f.Serial})
					}
					return nil
				})
			})
			c.ports.Store(relay.cfg.Address, pkitest.Serve(c, listener, nil))

			n := c.start(Config{Name: "lagging", Seeds: []string{relay.cfg.Address}})
			c.await("the range is judged", func() bool {
				return n.Head().Size > 0 || len(n.Refusals()) > 0 || slices.Contains(n.Status().Liars, "relay")
			})
			if size, known := n.Head().Size, n.history(); size > 0 {
				knownbugs.Show(t, "the learner knows epoch %d, and that epoch 0 ended at size %d; it took %d false entries on two retired keys, the first being %q",
					known.Membership().Epoch, known.Eras()[1].Start, size, n.Entry(0).Command)
			}
		})
	}
}
