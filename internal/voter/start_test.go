package voter

import (
	"errors"
	"testing"

	"tally/internal/storage/store"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

// A replica that has no state takes a snapshot by itself, and may do so while a start waits for its notary.
func TestNoCoreStartsOnTheIDsOfALogThatHasMovedToASnapshot(t *testing.T) {
	v := voterBeforeItsCore(t, logtest.New("jump"), nil)
	s, ignore := &session{store: v.cfg.Replica.Store()}, func(verify.ID, uint64) {}
	testkit.Must(t, s.storedIDs(0, ignore))

	tree := logtest.Must(verify.NewFrontier(8, make([]verify.Hash, 1)))
	testkit.Must(t, s.store.Install(store.Anchor{Entries: tree, Results: tree}, nil))
	if err := s.storedIDs(0, ignore); !errors.Is(err, ErrReload) {
		t.Errorf("a core would take it that no id is in the log: %v", err)
	}
	testkit.Must(t, s.store.AddIDs(nil, true))
	testkit.Must(t, s.storedIDs(0, ignore))
}
