package replica_test

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"tally/internal/replica"
	"tally/internal/storage/store"
	"tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/ledger"
	"tally/machine"
	"tally/verify"
)

// faulty is a ledger that, while faults remain, books a wrong command in place of the real one.
type faulty struct {
	machine.Machine
	faults *atomic.Int64
	wrong  ledger.Command
}

func (f faulty) Apply(index uint64, submitter string, command []byte) []byte {
	if f.faults.Load() > 0 {
		f.faults.Add(-1)
		command = f.wrong.Encode()
	}
	return f.Machine.Apply(index, submitter, command)
}

func withFaults(faults *atomic.Int64, wrong ledger.Command) func(*node) {
	return func(n *node) {
		n.cfg.Machine = func(issuer string) machine.Machine { return faulty{ledger.New(issuer), faults, wrong} }
	}
}

func TestStateHashProvesResults(t *testing.T) {
	w := newWorld(t)
	n := w.add("learner")
	w.voters()
	if _, err := n.StateProof(); !errors.Is(err, replica.ErrNoStateHash) {
		t.Fatalf("an empty log gave %v", err)
	}
	w.openAccounts(2)
	w.agree(n)
	w.log.Readmit(1)
	w.step()
	proof, err := n.StateProof()
	testkit.Must(t, errors.Join(err, w.log.History().CheckState(proof)))
	for index := range proof.State.Size {
		result, err := n.Store().Result(index)
		path, pathErr := n.Store().ProveInclusion(store.ResultTree, index, proof.State.Size)
		testkit.Must(t, errors.Join(err, pathErr, proof.State.CheckResult(index, result, path)))
		if proof.State.CheckResult(index, ledger.Result{Code: ledger.Overdraft}.Encode(), path) == nil {
			t.Fatalf("a false result was proved at index %d", index)
		}
	}
	for name, spoil := range map[string]func(*verify.StateProof){
		"one seat twice": func(p *verify.StateProof) { p.Witnesses[1] = p.Witnesses[0] },
		"one entry, renamed": func(p *verify.StateProof) {
			p.Witnesses[0].Seat, p.Witnesses[1].Seat = p.Witnesses[1].Seat, p.Witnesses[0].Seat
		},
		"other results":   func(p *verify.StateProof) { p.State.Results[0]++ },
		"another machine": func(p *verify.StateProof) { p.State.Machine[0]++ },
		"another log":     func(p *verify.StateProof) { p.State.Log[0]++ },
		"no certificate":  func(p *verify.StateProof) { p.Certificate.Signatures[0].Bytes[0]++ },
	} {
		spoiled := proof
		if spoil(&spoiled); w.log.History().CheckState(spoiled) == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func TestOneSeatsWordStopsNobody(t *testing.T) {
	w := newWorld(t)
	n := w.add("learner")
	w.openAccounts(2)
	lone := verify.Entry{Kind: verify.KindStateHash, Submitter: "c", Command: verify.Claim{Size: w.size(), Hash: verify.Hash{1}}.Append(nil)}
	w.log.Append(verify.Entry{Kind: verify.KindCheckpoint, Submitter: "c"}, lone, lone)
	w.add("voter-a")
	w.add("voter-b")
	w.agree(n)
	n.checkLedger()
}

func TestLearnerStopsOnAMismatchAndARestartRebuildsIt(t *testing.T) {
	for name, wrong := range map[string]ledger.Command{
		"the same result, another balance": ledger.Transfer{To: 1, Amount: 2},
		"another result":                   ledger.Transfer{},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			var faults atomic.Int64
			n := w.add("learner", withFaults(&faults, wrong))
			w.voters()
			w.openAccounts(2)
			w.agree(n)
			faults.Store(1)
			w.until("the learner stops", func() bool { w.transfer(); return n.alarmed("state_mismatch") && n.Status().NotReady != "" })
			if _, err := n.Accept(w.log.Fill(1), nil); !errors.Is(err, replica.ErrHalted) || !errors.Is(n.readErr(), replica.ErrHalted) {
				t.Fatalf("a block got %v, and a read %v", err, n.readErr())
			}
			n.restart()
			w.agree(n)
			n.checkLedger()
		})
	}
}

func TestOutvotedVoterRebuildsItsStateAndResults(t *testing.T) {
	w := newWorld(t)
	var faults atomic.Int64
	w.add("voter-a")
	w.add("voter-b")
	n := w.add("voter-c", snapshotOften, withFaults(&faults, ledger.Transfer{}))
	w.openAccounts(2)
	for round := range uint64(2) {
		w.snapshot(n)
		faults.Store(1)
		w.agree(n)
		n.checkLedger()
		if status := n.Status(); status.Rebuilds != round+1 || n.alarmed("state_outvoted") {
			t.Fatalf("status %+v, alarms %v", status, n.cfg.Alarms.List())
		}
	}
	faults.Store(1 << 30)
	w.until("a voter that stays wrong stops", func() bool { w.transfer(); return n.alarmed("state_mismatch") })
}

func TestThreeDifferentHashesRaiseAnAlarm(t *testing.T) {
	w := newWorld(t)
	var faults atomic.Int64
	for i, name := range []string{"voter-a", "voter-b", "voter-c"} {
		w.add(name, withFaults(&faults, ledger.Open{Account: uint64(i)}))
	}
	faults.Store(1 << 30)
	n := w.add("learner")
	w.until("the dispute is seen", func() bool { w.transfer(); return n.alarmed("state_disputed") })
	if _, err := n.StateProof(); !errors.Is(err, replica.ErrNoStateHash) {
		t.Fatalf("got %v", err)
	}
}

// slow is a ledger whose hashes wait for a channel to close.
type slow struct {
	machine.Machine
	resume chan struct{}
}

type slowSnapshot struct {
	machine.Snapshot
	resume chan struct{}
}

func (m slow) Snapshot() machine.Snapshot { return slowSnapshot{m.Machine.Snapshot(), m.resume} }

func (s slowSnapshot) Digests() []machine.Digest {
	<-s.resume
	return s.Snapshot.Digests()
}

func TestLastCheckpointOfAnIdleLogIsHashedByANodeThatWasBusy(t *testing.T) {
	w := newWorld(t)
	voters, resume := w.voters(), make(chan struct{})
	n := w.add("learner", func(n *node) {
		n.cfg.Machine = func(issuer string) machine.Machine { return slow{ledger.New(issuer), resume} }
	})
	w.openAccounts(2)
	for range 3 {
		w.agree(voters...)
	}
	close(resume)
	w.until("the learner can prove the last result", func() bool { return n.Status().StateHash == voters[0].Status().StateHash })
}

func TestACheckpointThatComesTooSoonIsHashedOnlyIfNoCommandFollows(t *testing.T) {
	w := newWorld(t)
	freezes := make(chan int64, 10)
	n := w.add("learner", func(n *node) {
		n.cfg.CheckpointEvery = time.Hour
		n.cfg.Machine = func(issuer string) machine.Machine { return reporting{ledger.New(issuer), freezes} }
	})
	checkpoint := verify.Entry{Kind: verify.KindCheckpoint}
	open := func(account uint64) verify.Entry {
		return verify.Entry{Kind: verify.KindCommand, Submitter: logtest.Issuer, Command: ledger.Open{Account: account}.Encode()}
	}
	var sizes []int64
	for _, entries := range [][]verify.Entry{{open(0), checkpoint}, {open(1), checkpoint, open(2), checkpoint}} {
		w.log.Append(entries...)
		n.follow(w.size())
		sizes = append(sizes, <-freezes)
	}
	if sizes[1]-sizes[0] != 2*32 {
		t.Errorf("it froze states of %v bytes, which are not two accounts apart", sizes)
	}
}

// reporting is a ledger that tells the size of each snapshot that the node has finished with.
type reporting struct {
	machine.Machine
	sizes chan<- int64
}

type reportingSnapshot struct {
	machine.Snapshot
	sizes chan<- int64
}

func (m reporting) Snapshot() machine.Snapshot {
	return reportingSnapshot{m.Machine.Snapshot(), m.sizes}
}

func (s reportingSnapshot) Release() {
	s.Snapshot.Release()
	s.sizes <- s.Size()
}
