package fault

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tally/internal/testing/lab/cluster"
	"tally/internal/testing/lab/record"
	"tally/internal/testing/lab/scenario"
)

func TestHoldAcrossMachinesFollowsTheRateSteps(t *testing.T) {
	sc, err := scenario.Parse([]byte(`{"duration": "60s", "load": {"rate": [
		{"at": "0s", "per_second": 1000}, {"at": "10s", "per_second": 0}, {"at": "20s", "per_second": 100}]}}`))
	if err != nil {
		t.Fatal(err)
	}
	for count, want := range map[uint64]time.Duration{1000: 9020 * time.Millisecond, 3000: 30600 * time.Millisecond, 9000: time.Minute} {
		if got := whenOffered(sc, 8*time.Second, count).Round(time.Millisecond); got != want {
			t.Errorf("%d commands after 8s: got %s, want %s", count, got, want)
		}
	}
}

func TestALossWaitsOnlyForOtherSeats(t *testing.T) {
	p := new(player)
	queue := func(do scenario.Action, seat scenario.Region) int {
		b := &blow{play: &play{Event: scenario.Event{Do: do}}, seat: seat}
		p.queueLoss(b)
		return len(b.waitFor)
	}
	got := []int{
		queue(scenario.Wipe, "a"), queue(scenario.Rollback, "a"), queue(scenario.PowerCut, "b"),
		queue(scenario.Wipe, ""), queue(scenario.Corrupt, "b"), queue(scenario.Restore, "a"),
	}
	if want := []int{0, 0, 0, 0, 2, 1}; !slices.Equal(got, want) {
		t.Errorf("the events wait for %v losses, want %v", got, want)
	}
}

func TestSharesAreSeeded(t *testing.T) {
	p := &player{Cluster: &cluster.Cluster{Config: cluster.Config{Scenario: &scenario.Scenario{Seed: 7}}}}
	for range 100 {
		p.Learners = append(p.Learners, new(cluster.Node))
	}
	share := func(number int, percent float64, name string) []*cluster.Node {
		return p.share(&play{number: number, Event: scenario.Event{Name: name, Target: scenario.Target{Percent: percent}}})
	}
	first := share(1, 25, "")
	if len(first) != 25 || len(share(1, 0.1, "")) != 1 || !slices.Equal(first, share(1, 25, "")) || slices.Equal(first, share(2, 25, "")) {
		t.Error("a share has the wrong size, or does not depend on just the seed and the event")
	}
	if !slices.Equal(share(1, 25, "old"), share(2, 25, "old")) {
		t.Error("a restore would pick other learners than its backup did")
	}
}

func TestMergeTakesTimesFromTheMachinesThatWereHit(t *testing.T) {
	bystander := record.Event{At: 1, Ended: 99, HeldTo: new(uint64(5))}
	a := record.Event{Seats: []string{"a"}, At: 10, Ended: 20, Recovered: new(time.Duration(30))}
	b := record.Event{Seats: []string{"b"}, At: 11, Ended: 21, Recovered: new(time.Duration(40))}
	got := Merge([]record.Event{bystander, a, b})
	if got.At != 10 || got.Ended != 21 || *got.Recovered != 40 || *got.HeldTo != 5 || len(got.Seats) != 2 {
		t.Errorf("got %+v", got)
	}
	if b.Recovered = nil; Merge([]record.Event{a, b}).Recovered != nil {
		t.Error("the event counts as recovered although one seat did not")
	}
}

func TestAnEventKeepsWhyItsCommandWasRefused(t *testing.T) {
	p, e := &player{start: time.Now(), say: t.Logf}, &play{record: new(record.Event)}
	answers := []error{errors.New("c is 900 ms behind"), errors.New("c is 1200 ms behind"), errors.New("no quorum"), nil}
	err := p.insist(t.Context(), e, func() (err error) {
		err, answers = answers[0], answers[1:]
		return err
	})
	got := Merge([]record.Event{{}, *e.record}).Setbacks
	if err != nil || len(got) != 2 || got[0].Tries != 2 || got[0].Reason != "c is 900 ms behind" || got[1].Reason != "no quorum" {
		t.Errorf("got %+v and %v", got, err)
	}
}

func TestAnUnfitSpareIsTriedOnceAndTheNextTakesTheSeat(t *testing.T) {
	unfit := fmt.Errorf("it %w", cluster.ErrUnfit)
	spares := []*cluster.Node{{Member: cluster.Member{Name: "x"}}, {Member: cluster.Member{Name: "y"}}}
	for want, answers := range map[string][]error{"x": {nil}, "xyy": {unfit, errors.New("no quorum"), nil}, "xy": {unfit, unfit}} {
		p, e, tried := &player{start: time.Now(), say: t.Logf}, &play{record: new(record.Event)}, ""
		seated, err := p.offer(t.Context(), e, spares, func(spare *cluster.Node) (uint64, error) {
			tried += spare.Name
			return 7, answers[len(tried)-1]
		})
		if tried != want || !errors.Is(err, answers[len(answers)-1]) || !strings.HasSuffix(want, seated.Name) || (err == nil) != (e.record.Index != nil) {
			t.Errorf("it tried %q and not %q, and ended with %s, %v and %+v", tried, want, seated.Name, err, e.record)
		}
	}
}
