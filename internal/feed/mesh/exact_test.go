package mesh

import (
	"slices"
	"sync/atomic"
	"testing"

	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

const sparseBlocks, sparseEntries = 4, 3000

// sparselyCertified has the voters hold a log with three megabytes between certificates, as a learner does that has been behind.
// They send each part as spoil leaves it.
func sparselyCertified(t *testing.T, spoil func(*part)) (c *cluster, size uint64) {
	c = newCluster(t)
	c.unswitched = true
	for range sparseBlocks {
		size = c.fillLarge(sparseEntries, 1000)
	}
	for _, v := range c.running().voters {
		v.tamper.Store(new(func(m message) []byte {
			if p, is := m.(part); is {
				spoil(&p)
				m = p
			}
			return appendFrame(nil, m)
		}))
	}
	return c, size
}

func TestAnExactRangeEndsWhereItWasAskedTo(t *testing.T) {
	c, _ := sparselyCertified(t, func(*part) {})
	asker := c.learner("asker")
	asker.stop()
	k := logtest.Must(asker.dial(t.Context(), c.voters[0].cfg.Address))
	for name, tc := range map[string]struct {
		from, to uint64
		firsts   []uint64
		ends     bool // at a certificate
	}{
		"between two certificates": {100, 300, []uint64{100}, false},
		"across one":               {sparseEntries - 100, sparseEntries + 200, []uint64{sparseEntries, sparseEntries - 100}, true},
	} {
		k.send(fetch{Serial: 1, From: tc.from, To: tc.to, Exact: true})
		var firsts []uint64
		var got parcel
		for got.end < tc.to-tc.from {
			if p, is := logtest.Must(k.read()).(part); is {
				firsts, got.certified, p.Certified = append(firsts, p.First), p.Certified, false
				certified := got.certified
				c.check(got.add(p.segment, false, asker.lost()))
				got.certified = certified
			}
		}
		if got.end != tc.to-tc.from || !slices.Equal(firsts, tc.firsts) || got.certified != tc.ends {
			t.Errorf("%s: %d entries came, in parts from %v, and the last has a certificate: %v", name, got.end, firsts, got.certified)
		}
	}
}

func TestALearnerJoinsRangesThatEndBetweenCertificates(t *testing.T) {
	c, size := sparselyCertified(t, func(*part) {})
	n := c.learner("late")
	if c.awaitSize(size, n); len(n.Refusals()) > 0 {
		t.Errorf("it refused %v", n.Refusals())
	}
}

func TestAFalseTailIsNeverTakenAndStopsNobody(t *testing.T) {
	var late atomic.Pointer[testNode]
	c, size := sparselyCertified(t, func(p *part) {
		if n := late.Load(); !p.Certified && len(p.Entries) > 0 && (n == nil || len(n.Refusals()) == 0) {
			p.Entries = slices.Clone(p.Entries)
			p.Entries[len(p.Entries)-1] ^= 1
		}
	})
	n := c.learner("late")
	late.Store(n)
	if c.awaitSize(size, n); len(n.Refusals()) == 0 {
		t.Error("no false tail was refused, so this shows nothing")
	}
}

func TestTheCertificateAfterALargeEntryComesInThatEntrysPart(t *testing.T) {
	c := newCluster(t)
	c.unswitched = true
	from := c.fillLarge(1, 1)
	size := c.fillLarge(2, verify.MaxPayload-16)
	asker := c.running().learner("asker")
	asker.stop()
	k := logtest.Must(asker.dial(t.Context(), c.voters[0].cfg.Address))
	k.send(fetch{Serial: 1, From: from, To: size, Exact: true})
	for got := (parcel{end: from}); got.end < size; {
		if p, is := logtest.Must(k.read()).(part); is {
			if c.check(got.add(p.segment, false, asker.lost())); got.end == size && !p.Certified {
				t.Error("the range's last entry has come without its certificate")
			}
		}
	}
}

func TestALearnerTakesTheEmptyLastPartOfAnEarlierBuild(t *testing.T) {
	l, k := &learner{Node: new(Node)}, &link{requests: map[uint32]*request{2: {whole: true}}}
	for serial := range uint32(3) {
		if err := l.takePart(k, part{Serial: serial, segment: segment{Certified: true}}); err != nil {
			t.Errorf("a certificate after its range has ended: %v", err)
		}
		if l.takePart(k, part{Serial: serial, segment: segment{Entries: []byte{0}, Certified: true}}) == nil {
			t.Error("it has taken entries that it did not ask for")
		}
	}
}
