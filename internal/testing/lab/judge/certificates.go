package judge

import (
	"crypto/ed25519"
	"maps"
	"math"
	"runtime"
	"slices"
	"sync"

	"tally/internal/testing/lab/record"
	"tally/verify"
)

// certificates judges the certificates and membership changes that clients were shown: P2 and
// P4, and the counts behind P6. It checks signatures itself, under the memberships in the log,
// so that it does not repeat a mistake of the verifier that the clients used.
type certificates struct {
	*record.Findings
	rec    *record.Record
	bySize queue[verify.Certificate]
	// eras and epochs describe the memberships in the log so far.
	eras   []verify.Era
	epochs []record.Epoch
}

func newCertificates(f *record.Findings, rec *record.Record) certificates {
	c := certificates{Findings: f, rec: rec}
	c.bySize = newQueue(slices.Collect(maps.Keys(rec.Certificates)), func(c verify.Certificate) uint64 { return c.Size })
	c.begin(0, rec.Genesis.Membership)
	return c
}

func (c *certificates) begin(start uint64, m verify.Membership) {
	epoch := record.Epoch{Start: start}
	for i, seat := range m.Seats {
		epoch.Seats[i] = record.Holder{Name: seat.Name, Identity: seat.Identity, Generation: uint64(seat.Generation)}
	}
	c.epochs = append(c.epochs, epoch)
	c.eras = append(c.eras, verify.Era{Start: start, Membership: m})
}

// membership judges a membership entry.
func (c *certificates) membership(index uint64, command []byte) {
	c.Count(record.Membership, 1)
	next, err := verify.ParseMembership(command)
	if err == nil {
		err = c.eras[len(c.eras)-1].Membership.CheckNext(next)
	}
	if err != nil {
		c.Fail(record.Membership, "entry %d is no valid change of membership: %v", index, err)
		return
	}
	c.begin(index+1, next)
}

// prefix judges the certificates of this size.
func (c *certificates) prefix(size uint64, root func() verify.Hash) {
	for _, certificate := range c.bySize.due(size) {
		c.judge(certificate, certificate.Root == root())
	}
}

func (c *certificates) judge(certificate verify.Certificate, matchesLog bool) {
	seen := c.rec.Certificates[certificate]
	c.Count(record.OneHistory, 1)
	if !matchesLog {
		c.Fail(record.OneHistory, "the certificate of size %d (term %d, slot %d) seen at %v conflicts with the log",
			certificate.Size, certificate.Term, certificate.Slot, seen)
	}
	if uint64(certificate.Epoch) >= uint64(len(c.epochs)) {
		return
	}
	epoch := &c.epochs[certificate.Epoch]
	if epoch.Seen == nil || seen < *epoch.Seen {
		epoch.Seen = &seen
	}
	for _, signature := range certificate.Signatures {
		seat := signature.Seat % verify.Seats
		epoch.Signed[seat]++
		if !matchesLog {
			epoch.Conflicting[seat]++
		}
	}
}

func (c *certificates) finish(size uint64) {
	for _, certificate := range c.bySize.items {
		c.judge(certificate, false)
	}
	c.checkSigners(math.MaxUint64)
	for _, learner := range c.rec.Learners {
		if handovers, asked := c.rec.Handovers[learner.Learner]; asked {
			c.checkHandovers(learner, handovers, size)
		}
	}
}

// checkSigners is P4 for each certificate up to a size. A long run has millions, hence the workers.
func (c *certificates) checkSigners(upTo uint64) {
	all := slices.DeleteFunc(slices.Collect(maps.Keys(c.rec.Certificates)), func(c verify.Certificate) bool { return c.Size > upTo })
	faults := make([]string, len(all))
	workers := runtime.GOMAXPROCS(0)
	var done sync.WaitGroup
	for worker := range workers {
		done.Go(func() {
			for i := worker; i < len(all); i += workers {
				faults[i] = c.signerFault(all[i])
			}
		})
	}
	done.Wait()
	c.Count(record.Membership, int64(len(all)))
	for i, fault := range faults {
		if fault != "" {
			c.Fail(record.Membership, "the certificate of size %d and epoch %d %s", all[i].Size, all[i].Epoch, fault)
		}
	}
}

// signerFault says why a certificate is not the word of the membership that governs its size, if it is not.
func (c *certificates) signerFault(certificate verify.Certificate) string {
	epoch := uint64(certificate.Epoch)
	switch eras := uint64(len(c.eras)); {
	case epoch >= eras:
		return "is of a membership that the log does not hold"
	case certificate.Size < c.eras[epoch].Start:
		return "is from before that membership began"
	case epoch+1 < eras && certificate.Size > c.eras[epoch+1].Start:
		return "reaches past the entry that retired that membership"
	case certificate.Signatures[0].Seat == certificate.Signatures[1].Seat:
		return "counts one signer twice"
	}
	text := certificate.Text()
	for _, s := range certificate.Signatures {
		if s.Seat >= verify.Seats || !ed25519.Verify(c.eras[epoch].Membership.Seats[s.Seat].Key[:], text, s.Bytes[:]) {
			return "has a signature that is not by a seat of that membership"
		}
	}
	return ""
}

// checkHandovers is P4 for one learner: it holds, for each change that it has passed, the
// old membership's certificate of exactly that entry.
func (c *certificates) checkHandovers(learner record.Progress, handovers []verify.Handover, size uint64) {
	for i, era := range c.eras[1:] {
		if i >= len(handovers) {
			if era.Start <= learner.Size {
				c.Fail(record.Membership, "%s has passed the membership entry %d without a certificate for it", learner.Learner, era.Start-1)
			}
			return
		}
		c.Count(record.Membership, 1)
		certificate := handovers[i].Certificate
		if handovers[i].Membership != era.Membership || certificate.Size != era.Start || uint64(certificate.Epoch) != uint64(i) || c.signerFault(certificate) != "" {
			c.Fail(record.Membership, "%s took epoch %d from something other than entry %d certified by epoch %d", learner.Learner, i+1, era.Start-1, i)
		}
	}
	for _, extra := range handovers[len(c.eras)-1:] {
		c.Fail(record.Membership, "%s took epoch %d, which the log (size %d) does not hold", learner.Learner, extra.Membership.Epoch, size)
	}
}
