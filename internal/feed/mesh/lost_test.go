package mesh

import (
	"sync/atomic"
	"testing"

	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

func TestFullLearnersPassOnAnEntryWhoseAttachmentIsLost(t *testing.T) {
	c := newCluster(t)
	c.log = c.log.SuccessorOfThin()
	size := c.running().fill(3)
	full := c.learner("full")
	c.awaitSize(size, full)
	answer := c.impostor("another", false).callOn(full).fetchOnce(0, size)
	if _, served := answer.(part); !served {
		t.Errorf("a full peer got a %T", answer)
	}
}

func TestStripesCarryAnEntryWhoseAttachmentIsLost(t *testing.T) {
	const lost = 200 // A busy learner may fetch some of them as ranges.
	c := newCluster(t)
	c.fill(1)
	for i := range lost {
		c.log.Append(logtest.Entry(1 + i).Thin())
	}
	c.log = c.log.Successor()
	c.log.Genesis.Base.Lost = verify.Lost{{First: 1, Last: lost}}
	inherited := c.log.Blocks
	c.log.Blocks = inherited[:1] // The voters have yet to take the rest.
	for _, seat := range c.log.Membership.Seats {
		c.voter(seat)
	}
	full := c.learner("full")
	c.await("the learner is listed", func() bool { return full.Status().Listed })
	c.awaitSize(1, full)
	var ranges atomic.Int64
	for _, v := range c.voters {
		v.tamper.Store(new(func(m message) []byte {
			if _, ranged := m.(part); ranged {
				ranges.Add(1)
			}
			return appendFrame(nil, m)
		}))
	}
	for size := uint64(2); size <= 1+lost; size++ {
		before := ranges.Load()
		c.certify(func(l *logtest.Log) { l.Blocks = inherited[:size] })
		if c.awaitSize(size, full); ranges.Load() == before {
			return
		}
	}
	t.Error("every entry came as a range")
}
