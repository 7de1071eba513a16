package feed

import (
	"testing"

	"tally/internal/feed/feedtest"
	"tally/internal/feed/local"
)

func TestFetchGoesOnToWhatItsSourceGainedUnlessThatIsNearlyAsMuchAgain(t *testing.T) {
	const offered = 8 * shortestLap
	for gained, want := range map[int]uint64{
		shortestLap - 1: offered,
		offered / 2:     offered + offered/2,
		offered/2 + 1:   offered,
	} {
		c := newLoneCluster(t)
		log := feedtest.NewLog(c.log.Genesis)
		c.fill(offered)
		c.copyInto(log, c.log.Blocks)
		from, n := c.start(Config{Name: "source", Log: log}), c.learner("new")
		opened := c.open(n.cfg.Dial, from.cfg.Address)
		// The source grows only after its read, which would otherwise run on to the new certificate.
		c.fill(gained)
		log.Spoil.Store(new(func(*local.Span) { c.copyInto(log, c.log.Blocks) }))
		if _, err := n.fetchFrom([]*source{opened}, n.log.Accept); err != nil || n.log.Head().Size != want {
			t.Errorf("with %d gained, the fetch ended at %d and not %d (error %v)", gained, n.log.Head().Size, want, err)
		}
	}
}

func TestALapThatWasShortForLackOfNewsDoesNotEndAFetch(t *testing.T) {
	t.Parallel()
	l := new(lane)
	f := fetch{lanes: []*lane{l}, at: 160_000}
	for _, gained := range []uint64{7000, 21_000, 5000, 5000, 5000} {
		l.latest.Store(f.at + gained)
		f.at = f.goal()
	}
	if f.at != 198_000 {
		t.Errorf("the fetch ends at %d", f.at)
	}
}
