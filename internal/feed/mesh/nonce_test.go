package mesh

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tally/internal/feed/roster"
	"tally/internal/testing/kit/logtest"
)

func (c *cluster) logged() []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.nonces
}

func TestNoncesReachAVoterPastARelayThatHasStopped(t *testing.T) {
	c := newCluster(t).running()
	nodes := c.listed(23, false)
	below := nodes[slices.IndexFunc(nodes, func(n *testNode) bool { return c.voters[0].row(n.cfg.Name).Parent != roster.Voters })]
	stuck := nodes[slices.IndexFunc(nodes, func(n *testNode) bool { return n.cfg.Name == c.voters[0].row(below.cfg.Name).Parent })]
	stuck.mu.Lock()
	defer stuck.mu.Unlock()
	for i, n := range slices.DeleteFunc(nodes, func(n *testNode) bool { return n == stuck }) {
		own := bytes.Repeat([]byte{byte(i + 1)}, 16)
		c.await("the nonce is logged", func() bool {
			n.Barrier(own)
			return bytes.Contains(c.logged(), own)
		})
	}
}

func TestANameHasOneShareOfNoncesOverAllItsLinks(t *testing.T) {
	c := newCluster(t).running()
	flooder, began := c.learner("flooder"), time.Now()
	for range 8 {
		k := logtest.Must(flooder.dial(t.Context(), c.voters[0].cfg.Address))
		for range 1000 {
			k.send(nonce{})
		}
		k.send(fetch{From: 1 << 60})
		_ = k.listen(func(_ *link, m message) error {
			if _, refused := m.(refusal); refused {
				return errors.New("the voter has read them all")
			}
			return nil
		})
	}
	c.await("some are logged", func() bool { return len(c.logged()) > 0 })
	if got, most := len(c.logged())/16, 2*(nonceBurst+int(time.Since(began).Seconds()*nonceRate)+1); got > most {
		t.Errorf("%d nonces were logged, and the name's share is %d", got, most)
	}
}

func TestALongNonceIsRefused(t *testing.T) {
	frame := appendFrame(nil, nonce{})[4:]
	if _, err := decode(append(frame, make([]byte, 16)...)); err == nil {
		t.Error("32 bytes passed for a nonce")
	}
}

func TestALearnerChoosesNoncesNoFasterThanItMaySendThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, _ := idle(t, nil)
		began := time.Now()
		for i := range nonceBurst + nonceRate {
			n.Barrier(bytes.Repeat([]byte{byte(i)}, 16))
		}
		if took := time.Since(began); took < time.Second-time.Millisecond {
			t.Errorf("a second's nonces were taken in %v, so most were replaced before they left", took)
		}
	})
}
