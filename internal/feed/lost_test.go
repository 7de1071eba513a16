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
	fetching, polling := c.learner("fetching"), c.learner("polling")
	if _, err := fetching.fetchFrom([]*source{offer(fetching)}, fetching.log.Accept); err != nil || fetching.log.Head().Size != size {
		t.Errorf("a fetch ends at %d: %v", fetching.log.Head().Size, err)
	}
	s := offer(polling)
	if err := s.ask(request{To: size}); err != nil {
		t.Fatal(err)
	}
	if err := polling.takeAnswer(s); err != nil || polling.log.Head().Size != size {
		t.Errorf("a poll ends at %d: %v", polling.log.Head().Size, err)
	}
}
