package feed

import (
	"context"
	"sync/atomic"
	"testing"

	"tally/internal/credentials/pki"
	"tally/internal/feed/local"
)

func TestANameHasFewSingleEntriesReadAtOnce(t *testing.T) {
	c := newCluster(t).withVoters()
	c.fill(10)
	var reading atomic.Int64
	held, free := context.WithCancel(t.Context())
	defer free()
	voter := c.voters[0]
	voter.log.Spoil.Store(new(func(*local.Span) {
		reading.Add(1)
		<-held.Done()
	}))
	const requests = 12
	dial, answers := c.dialer(c.network.Transport("greedy", pki.Learner)), make(chan any, requests)
	for range requests {
		s := c.open(dial, voter.cfg.Address)
		s.patience = 0
		if err := s.ask(request{From: 1, To: 2, Bare: true}); err != nil {
			t.Fatal(err)
		}
		go func() {
			m, _ := s.read()
			answers <- m
		}()
	}
	c.await("each is being read or has been turned away", func() bool { return int(reading.Load())+len(answers) == requests })
	if reading.Load() > 4 {
		t.Errorf("%d blocks are held for one name", reading.Load())
	}
}
