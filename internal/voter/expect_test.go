package voter

import (
	"slices"
	"testing"
	"time"

	"tally/internal/testing/kit/logtest"
)

func TestAnExpectationIsMetOnceForItsSubmitterWhileItIsFresh(t *testing.T) {
	log := logtest.New("expect")
	log.Fill(3)
	block := log.Append(logtest.Entry(10), logtest.Entry(11), logtest.Entry(12), logtest.Entry(13))
	var e expectations
	var met []uint64
	expect := func(n int, submitter string, at time.Duration) {
		e.add(logtest.Entry(n).Leaf(), expectation{submitter, func(o Outcome) { met = append(met, o.Index) }}, at)
	}
	expect(10, "alice", 0)
	expect(11, "alice", expectGeneration)
	expect(12, "mallory", expectGeneration)
	expect(13, "alice", 2*expectGeneration)
	expect(14, "alice", 2*expectGeneration)
	e.meet(block, 2*expectGeneration)
	e.meet(block, 2*expectGeneration)
	if slices.Sort(met); !slices.Equal(met, []uint64{4, 6}) {
		t.Errorf("the entries at %v were reported, want 4 and 6", met)
	}
}

func TestExpectationsAreBoundedAndAFloodLeavesOthersTheirShare(t *testing.T) {
	var e expectations
	want := 0
	for i, submitter := range []string{"mallory", "alice", "bob"} {
		for n := range maxExpectations + 10 {
			e.add([32]byte{byte(n), byte(n >> 8), byte(n >> 16), byte(i)}, expectation{submitter: submitter}, 0)
		}
		if want += maxExpectations / (i + 1); len(e.young.leaves) != want {
			t.Errorf("after %s, %d are kept, not %d", submitter, len(e.young.leaves), want)
		}
	}
}

func TestTheFirstExpectationsAfterALullAreMetByWhatWasJustSaved(t *testing.T) {
	log := logtest.New("expect")
	var e expectations
	var met []uint64
	save := func(at time.Duration, n int) { e.meet(log.Append(logtest.Entry(n)), at) }
	expect := func(at time.Duration, n int, submitter string) {
		e.add(logtest.Entry(n).Leaf(), expectation{submitter, func(o Outcome) { met = append(met, o.Index) }}, at)
	}
	const failure = 10 * time.Second
	save(failure-2*recallTime, 0)
	save(failure-recallTime/2, 1)
	save(failure-recallTime/2, 2)
	expect(failure, 0, "alice")
	expect(failure, 1, "mallory")
	expect(failure, 2, "alice")
	save(failure+recallTime/4, 3)
	expect(failure+recallTime/2, 3, "alice")
	save(failure+2*recallTime, 4)
	expect(failure+2*recallTime, 4, "alice")
	if !slices.Equal(met, []uint64{2, 3}) || e.past.recalled != nil || e.past.entries != 1 {
		t.Errorf("the entries at %v were reported, want 2 and 3; %d are still indexed, and %d kept", met, len(e.past.recalled), e.past.entries)
	}
}
