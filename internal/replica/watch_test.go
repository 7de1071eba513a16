package replica_test

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"tally/internal/replica"
	"tally/ledger"
	"tally/machine"
)

// wordy is a ledger that gives too long a result once, and panics at any query.
type wordy struct {
	machine.Machine
	said *atomic.Bool
}

func (m wordy) Apply(uint64, string, []byte) []byte {
	if m.said.Swap(true) {
		return nil
	}
	return make([]byte, machine.MaxResult+1)
}

func (wordy) Query(machine.Caller, []byte) ([]byte, error) { panic("no") }

func TestTheAlarmsOfSingleMishapsClear(t *testing.T) {
	w := newWorld(t)
	var said atomic.Bool
	n := w.add("learner", func(n *node) {
		n.cfg.Patience = 10 * time.Millisecond
		n.cfg.Machine = func(issuer string) machine.Machine { return wordy{ledger.New(issuer), &said} }
	})
	n.awaitReady()
	w.until("both are raised", func() bool {
		said.Store(false)
		w.transfer()
		w.step()
		_, _, err := n.Query(machine.Caller{}, nil)
		return errors.Is(err, machine.ErrBadQuery) && n.alarmed("result_too_long") && n.alarmed("query_panicked")
	})
	w.until("both clear", func() bool { return !n.alarmed("result_too_long") && !n.alarmed("query_panicked") })
}

func TestTwoVotersThatDifferRefuseUntilTheThirdSettlesIt(t *testing.T) {
	w := newWorld(t)
	var faults atomic.Int64
	hasty := func(n *node) { n.cfg.Patience = 100 * time.Millisecond }
	n := w.add("voter-a", hasty)
	w.add("voter-b", withFaults(&faults, ledger.Transfer{To: 1, Amount: 2}))
	w.openAccounts(2)
	w.agree(n)
	faults.Store(1)
	w.transfer()
	w.until("the dispute lasts", func() bool { return n.alarmed("state_disputed") })
	if n.refuses("in a dispute"); !errors.Is(n.CheckCommands(), replica.ErrNotReady) {
		t.Errorf("commands got %v", n.CheckCommands())
	}
	w.add("voter-c")
	w.until("it is settled", func() bool { return !n.alarmed("state_disputed") && n.CheckCommands() == nil })
	n.checkLedger()
}
