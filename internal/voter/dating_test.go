package voter

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"tally/internal/replica"
	testkit "tally/internal/testing/kit"
	"tally/verify"
)

// testCalendar has one time to log.
type testCalendar struct{ old bool }

func (c *testCalendar) timely(time.Time) bool { return !c.old }

func (c *testCalendar) nextStamp(last replica.Stamp) (verify.Entry, replica.Stamp, bool) {
	time.Sleep(time.Millisecond) // The others get their chance to overtake it.
	return verify.Entry{Kind: verify.KindFacts, Submitter: "a"}, replica.Stamp{Time: 1}, last.Time == 0
}

func datingVoter(c *testCalendar) *Voter {
	v := &Voter{}
	v.intake.calendar = c
	v.intake.set(nil, 0)
	return v
}

func (v *Voter) takenKinds(t *testing.T) (kinds []verify.Kind) {
	t.Helper()
	raw, _, _ := v.intake.take()
	run, err := verify.ParseRun(raw)
	testkit.Must(t, err)
	for i := range run.Len() {
		kinds = append(kinds, run.Kind(i))
	}
	return kinds
}

func TestTheTimePrecedesEveryCommandOfABurstThoughTheFirstIsRefused(t *testing.T) {
	v := datingVoter(&testCalendar{})
	v.intake.set(ErrUnavailable, 0)
	if err := v.Submit(opaques(1), nil); !errors.Is(err, ErrUnavailable) {
		t.Fatal(err)
	}
	v.intake.set(nil, 0)
	var burst sync.WaitGroup
	for range 8 {
		burst.Go(func() { _ = v.Submit(opaques(1), nil) })
	}
	burst.Wait()
	if kinds := v.takenKinds(t); len(kinds) != 9 || kinds[0] != verify.KindFacts {
		t.Errorf("the batch is %v", kinds)
	}
}

func TestCommandsWaitForATimeAndAVotersOwnEntriesDoNot(t *testing.T) {
	c := &testCalendar{old: true}
	v := datingVoter(c)
	testkit.Must(t, v.Submit(opaques(2), nil))
	testkit.Must(t, v.take([]verify.Entry{{Kind: verify.KindCheckpoint, Submitter: "a"}}, nil, nil, ownRoom))
	v.intake.release()
	if kinds := v.takenKinds(t); !slices.Equal(kinds, []verify.Kind{verify.KindCheckpoint}) {
		t.Errorf("while the time is old, the batch is %v", kinds)
	}
	c.old = false
	v.intake.release()
	if kinds := v.takenKinds(t); !slices.Equal(kinds, []verify.Kind{verify.KindFacts, verify.KindOpaque, verify.KindOpaque}) {
		t.Errorf("afterwards it is %v", kinds)
	}

	c.old = true
	var outcomes []Outcome
	testkit.Must(t, v.Submit(opaques(1), func(o []Outcome) { outcomes = o }))
	v.intake.set(ErrRetired, 0)
	if v.intake.release(); len(outcomes) != 1 || !errors.Is(outcomes[0].Err, ErrRetired) {
		t.Errorf("a command that waited at a voter that was then retired got %v", outcomes)
	}
}
