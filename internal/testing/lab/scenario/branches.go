package scenario

import (
	"cmp"
	"errors"
)

// Branches deals the accounts out to owners in equal ranges, and runs a branch for each.
type Branches struct {
	Count   int  `json:"count"`
	NoMemos bool `json:"no_memos,omitempty"`
	// KillEvery kills one of them that often, and starts it again at the next turn.
	KillEvery Duration `json:"kill_every,omitempty"`
}

// FirstAccount is that of an owner, counted from zero. The accounts of the last end at FirstAccount(Count).
func (s *Scenario) FirstAccount(owner int) uint64 {
	owners := uint64(s.Branches.Count)
	return (uint64(owner)*uint64(s.Load.Accounts) + owners - 1) / owners
}

// OwnerOf undoes FirstAccount.
func (s *Scenario) OwnerOf(account uint64) int {
	return int(account * uint64(s.Branches.Count) / uint64(s.Load.Accounts))
}

func (s *Scenario) checkBranches() error {
	switch b := s.Branches; {
	case b == Branches{}:
		return nil
	case b.Count > 0 && s.Load.Clients%b.Count != 0:
		return errors.New("load.clients must be a multiple of branches.count, since each owner sends its own payments")
	}
	return cmp.Or(within("branches.count", s.Branches.Count, 1, min(maxLearners, s.Load.Accounts)), within("learners, with branches,", s.Learners, 1, maxLearners))
}
