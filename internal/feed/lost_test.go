package feed

import (
	"context"
	"testing"

	"tally/internal/feed/feedtest"
)

func TestFullNodesPassOnAnEntryWhoseAttachmentIsLost(t *testing.T) {
	c := newCluster(t)
	c.log = c.log.SuccessorOfThin()
	size, log := c.fill(3), feedtest.NewLog(c.log.Genesis)
	c.copyInto(log, c.log.Blocks)
	from := c.start(Config{Name: "source", Log: log})
	offer := func(n *testNode) *source {
		s := c.open(n.cfg.Dial, from.cfg.Address)
		context.AfterFunc(t.Context(), s.hangUp)
		return s
	}
	fetching := c.learner("fetching")
	if _, err := fetching.fetchFrom([]*source{offer(fetching)}, fetching.log.Accept); err != nil || fetching.log.Head().Size != size {
		t.Errorf("a fetch ends at %d: %v", fetching.log.Head().Size, err)
	}
}
