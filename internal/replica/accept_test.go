package replica_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"path/filepath"
	"sync"
	"syscall"
	"testing"

	"tally/internal/replica"
	"tally/internal/storage/disk"
	"tally/internal/storage/store"
	"tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/ledger"
	"tally/machine"
	"tally/verify"
)

func TestBadBlocksChangeNothing(t *testing.T) {
	w := newWorld(t)
	n := w.add("learner")
	w.openAccounts(2)
	n.awaitReady()
	before, fork := n.View(), w.log.Fork()
	w.transfer()
	good := w.log.Blocks[len(w.log.Blocks)-1]

	flipped, twice, raw := good, good, bytes.Clone(good.Runs[0].Bytes())
	raw[len(raw)-1] ^= 1
	flipped.Runs = []verify.Run{logtest.Must(verify.ParseRun(raw))}
	twice.Certificate = w.log.Certify(good.Certificate.Tail, 1, 1)
	fork.Fill(1)
	for name, c := range map[string]struct {
		block verify.Block
		want  error
	}{
		"a flipped bit":    {flipped, verify.ErrProof},
		"one signer twice": {twice, verify.ErrSignature},
		"a gap":            {fork.Fill(1), verify.ErrGap},
		"another cluster":  {logtest.New("other").Fill(1), verify.ErrCluster},
		"an old block":     {w.log.Blocks[0], verify.ErrStale},
	} {
		if _, err := n.Accept(c.block, nil); !errors.Is(err, c.want) || n.View() != before || n.Store().Size() != before.Size {
			t.Errorf("%s: got %v and size %d", name, err, n.Store().Size())
		}
	}
	n.checkLedger()
	if status := n.Status(); status.Halted != "" {
		t.Fatal(status.Halted)
	}
}

func TestOverlapIsTrimmedAlsoInStagedBytes(t *testing.T) {
	w := newWorld(t)
	n := w.add("learner")
	first, second := w.log.Fill(3), w.log.Fill(4)
	_, err := n.Accept(first, nil)
	testkit.Must(t, err)
	whole := second
	whole.First, whole.Runs = 0, []verify.Run{logtest.Must(verify.NewRun(w.log.Entries...))}
	_, err = n.Accept(whole, []store.Position{n.Store().Stage(whole.Runs[0].Bytes())})
	testkit.Must(t, err)
	for i, want := range w.log.Entries {
		if got, err := n.Store().Record(uint64(i)); err != nil || got.Entry.Leaf() != want.Leaf() {
			t.Errorf("entry %d is %+v, %v", i, got, err)
		}
	}
}

func TestAnswersAreExactlyOfTheirView(t *testing.T) {
	w := newWorld(t)
	n := w.add("learner")
	w.openAccounts(2)
	n.awaitReady()
	base := w.size()
	for range 300 {
		w.transfer()
	}
	var tasks sync.WaitGroup
	for range 2 {
		tasks.Go(func() { n.follow(w.size()) })
		tasks.Go(func() {
			for size := base; size < w.size(); {
				answer, view, err := n.Query(machine.Caller{ReadsAll: true}, ledger.AccountQuery(1))
				if got, _ := ledger.ParseAccount(answer); err != nil || view.Size < size || got.Balance != int64(1000+view.Size-base) {
					t.Errorf("after size %d came %+v, %v at %+v", size, got, err, view)
					return
				}
				size = view.Size
			}
		})
	}
	tasks.Wait()
}

func TestConflictIsKeptAsEvidence(t *testing.T) {
	// The node holds 5 shared entries and 4 of its own. The fork parts from it after the 5.
	for name, show := range map[string]func(w *world, n *node, fork *logtest.Log){
		"shorter":   func(_ *world, n *node, fork *logtest.Log) { _, _ = n.Accept(fork.Fill(1), nil) },
		"same size": func(_ *world, n *node, fork *logtest.Log) { _, _ = n.Accept(fork.Fill(3), nil) },
		"longer": func(_ *world, n *node, fork *logtest.Log) {
			fork.Fill(30)
			_, _ = n.Accept(logtest.Merge(fork.Blocks[1:]...), nil)
		},
		"shorter, by an audit": func(_ *world, n *node, fork *logtest.Log) { n.Confront(fork.Certificate(), verify.Hash{}, nil) },
		"longer, by an audit": func(w *world, n *node, fork *logtest.Log) {
			fork.Fill(30)
			n.Confront(fork.Certificate(), fork.Tree.Frontier(w.size()).Root(), fork.Tree.Consistency(w.size(), fork.Tail.Size))
		},
		"longer, with no overlap": func(w *world, n *node, fork *logtest.Log) {
			fork.Fill(3)
			_, _ = n.Accept(fork.Fill(2), nil)
			_, _ = n.Accept(w.log.Fill(3), nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			n := w.add("learner")
			n.cut(true)
			w.log.Fill(5)
			fork := w.log.Fork()
			fork.Append(logtest.Entry(999))
			w.log.Fill(4)
			n.follow(w.size())
			show(w, n, fork)
			size := w.size()

			var evidence verify.Conflict
			text, err := disk.ReadFile(n.fs, filepath.Join(dataDir, replica.EvidenceFile))
			testkit.Must(t, errors.Join(err, json.Unmarshal(text, &evidence), evidence.Check(w.log.Genesis)))
			if evidence.Check(logtest.New("other").Genesis) == nil {
				t.Error("the evidence also convicts another cluster")
			}
			for range 2 {
				if _, err := n.Accept(w.log.Fill(1), nil); !errors.Is(err, replica.ErrHalted) || !n.alarmed("conflict") || n.View().Size != size {
					t.Fatalf("got %v at size %d", err, n.View().Size)
				}
				n.restart()
			}
		})
	}
}

func TestOnlyTheSuccessorsOwnForkHaltsANodeThatHoldsTheChosenHistory(t *testing.T) {
	for name, goesOn := range map[string]bool{"at the founding": false, "after it": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			n, _ := served(w)
			dropped := w.log.Fork()
			dropped.Append(logtest.Entry(999))
			w.transfer()
			n.checkLedger()
			testkit.Must(t, n.Store().Sync())
			n.kill()
			w.log = w.log.Successor()
			n.cfg.Genesis = w.log.Genesis
			testkit.Must(t, n.start())
			if goesOn {
				w.transfer()
				n.checkLedger()
			}
			if n.Confront(dropped.Certificate(), verify.Hash{}, nil); n.alarmed("conflict") {
				t.Fatal("a certificate of the history that the founding dropped halts it")
			}
			fork := w.log.Fork()
			fork.Append(logtest.Entry(998))
			w.transfer()
			n.checkLedger()
			if n.Confront(fork.Certificate(), verify.Hash{}, nil); !n.alarmed("conflict") {
				t.Error("a fork of the successor does not halt it")
			}
		})
	}
}

func TestHonestCertificatesAreNoEvidence(t *testing.T) {
	log := logtest.New("honest")
	shorter, longer := log.Fill(3).Certificate, log.Fill(4).Certificate
	c := verify.Conflict{Version: verify.ConflictVersion, Shorter: shorter, Longer: longer, Root: shorter.Root, Proof: log.Tree.Consistency(3, 7)}
	if c.Check(log.Genesis) == nil {
		t.Error("a true prefix convicts")
	}
	if c.Root[0]++; c.Check(log.Genesis) == nil {
		t.Error("a made-up root convicts")
	}
}

func TestRetiredVotersCannotHaltALearner(t *testing.T) {
	w := newWorld(t)
	n := w.add("learner")
	w.openAccounts(2)
	retired := w.log.Fork()
	w.log.Readmit(0)
	w.log.Fill(5)
	w.step()
	if _, err := n.Accept(retired.Fill(3), nil); err == nil || n.Status().Halted != "" {
		t.Fatalf("got %v, and status %+v", err, n.Status())
	}
	n.restart()
	n.checkLedger()
}

func TestFailedDiskHaltsAndExposesNothingNew(t *testing.T) {
	w := newWorld(t)
	n := w.add("learner")
	w.openAccounts(2)
	n.awaitReady()
	size := n.View().Size
	n.fs.SetHook(func(disk.Op, string) error { return syscall.EIO })
	n.Store().Stage([]byte("x"))
	if n.Store().Sync() == nil {
		t.Fatal("the disk did not fail")
	}
	if _, err := n.Accept(w.log.Fill(1), nil); !errors.Is(err, replica.ErrHalted) || n.View().Size != size {
		t.Fatalf("got %v at size %d", err, n.View().Size)
	}
}
