package feed

import (
	"context"
	"testing"

	"tally/internal/testing/kit/logtest"
)

func TestFetchGoesOnToWhatItsSourceGainedUnlessThatIsNearlyAsMuchAgain(t *testing.T) {
	const offered = 8 * shortestLap
	for gained, want := range map[int]uint64{
		shortestLap - 1: offered,
		offered / 2:     offered + offered/2,
		offered/2 + 1:   offered,
	} {
		c := newLoneCluster(t)
		log := newMemLog(c.log.Genesis)
		c.fill(offered)
		c.copyInto(log, c.log.Blocks)
		from, n := c.start(Config{Name: "source", Log: log}), c.learner("new")
		opened := logtest.Must(open(t.Context(), n.cfg.Dial, from.cfg.Address))
		// The source grows only after its read, which would otherwise run on to the new certificate.
		c.fill(gained)
		log.spoil.Store(new(func(*Chunk) { c.copyInto(log, c.log.Blocks) }))
		if err := n.fetchFrom([]*source{opened}, n.accept); err != nil || n.log.Head().Size != want {
			t.Errorf("with %d gained, the fetch ended at %d and not %d (error %v)", gained, n.log.Head().Size, want, err)
		}
	}
}

func TestAnIdleFetchEndsWithItsLinkAndGivesUpItsTurn(t *testing.T) {
	n := newCluster(t).learner("new")
	link, endLink := context.WithCancel(t.Context())
	ctx, release, err := n.beginCatchUp(link)
	if err != nil || ctx.Err() != nil {
		t.Fatal(err, ctx.Err())
	}
	endLink()
	<-ctx.Done()
	if _, _, err := n.beginCatchUp(link); err == nil {
		t.Fatal("a second fetch began beside the first")
	}
	release()
	if _, release, err = n.beginCatchUp(t.Context()); err != nil {
		t.Fatal(err)
	}
	release()
}
