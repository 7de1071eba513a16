package api

import (
	"errors"

	"tally/ledger"
	"tally/verify"
)

// oldestServedRules is the oldest cluster version that takes commands. Data of older versions opens and can be read,
// but takes no new commands, since those versions have faults that only the upgrade ends.
const oldestServedRules = verify.FifthRules

var errOutdated = errors.New("the cluster version is too old for this build to take commands; an admin must run tally upgrade finish")

// checkServed refuses a command while the cluster version is outdated. The refusal is retryable, because a voter that is
// replaying old entries sees such a version too. Holds may still be ended, since an upgrade can wait for that.
func (s *Server) checkServed(e *verify.Entry) error {
	if s.upToDate.Load() || s.ServeOutdated {
		return nil
	}
	if max(s.Replica.Facts().Rules(), s.Replica.Trust().History().Genesis().BirthRules()) >= oldestServedRules {
		s.upToDate.Store(true)
		return nil
	}
	if s.runsLedger && e.Kind == verify.KindCommand && endsHold(e.Command) {
		return nil
	}
	return errOutdated
}

func endsHold(data []byte) bool {
	command, err := ledger.ParseCommand(data)
	if err != nil {
		return false
	}
	switch command, _ = ledger.Unwrap(command); command.(type) {
	case ledger.Post, ledger.Void:
		return true
	}
	return false
}
