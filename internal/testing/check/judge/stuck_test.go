package judge

import (
	"slices"
	"testing"

	"tally/internal/testing/check/record"
)

func (s sample) violated() (checks []string) {
	for _, v := range s.verdicts() {
		if v.Violations > 0 {
			checks = append(checks, v.Check)
		}
	}
	return checks
}

func TestAStuckScheduleHasOnlyTheBreachesOfPrivacyThatShowWithoutItsLog(t *testing.T) {
	t.Parallel()
	const recovery, privacy = "recovery after the schedule", "clients read only their own"
	s := load(t)
	f := s.facts()
	payment := s.Log[slices.IndexFunc(s.Log, func(e record.Entry) bool { return e.Submitter != "alice" && f.ledger.Touched("alice", e.Index) })]
	read := s.last(record.GetEntry, hasEntry)
	read.Caller, read.Answer.Entry = "alice", &payment
	s.Stuck, s.Log, s.Certificate, s.Handovers = "the recovery: context deadline exceeded", nil, "", nil
	s.Disaster, s.Calls = nil, []*record.Call{read}

	if got := s.violated(); !slices.Equal(got, []string{recovery}) {
		t.Errorf("an owner read an entry of its own history, and that violated %q", got)
	}
	read.Answer.Account = &record.Account{Owner: "bob"}
	if got := s.violated(); !slices.Equal(got, []string{recovery, privacy}) {
		t.Errorf("an owner was shown another's account, and that violated %q", got)
	}
}
