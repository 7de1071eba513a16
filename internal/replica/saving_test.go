package replica_test

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"tally/internal/replica/snapshot"
	"tally/internal/storage/disk"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/ledger"
	"tally/verify"
)

// starts notes where a node loads its state from, and what it warns of.
type starts struct {
	slog.Handler
	mu       sync.Mutex
	from     uint64
	warnings []string
}

func (*starts) Enabled(context.Context, slog.Level) bool { return true }

func (s *starts) Handle(_ context.Context, r slog.Record) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if strings.Contains(r.Message, "unusable") {
		s.warnings = append(s.warnings, r.Message)
	}
	r.Attrs(func(a slog.Attr) bool {
		if r.Message == "state loaded" && a.Key == "snapshot" {
			s.from = a.Value.Uint64()
		}
		return true
	})
	return nil
}

// largeState is a ledger that is large enough for deltas, and a learner that saves one at each checkpoint.
type largeState struct {
	*world
	*node
	random   *rand.Rand
	accounts uint64
}

func newLargeState(t *testing.T) *largeState {
	l := openLargeState(t, verify.Rules)
	l.snapshot(l.node)
	return l
}

func openLargeState(t *testing.T, rules uint64) *largeState {
	w := newWorld(t)
	a, _ := w.add("voter-a"), w.add("voter-b")
	l := &largeState{w, w.add("learner", snapshotOften), rand.New(rand.NewPCG(1, 2)), 1}
	w.submit(ledger.Open{Issuing: true})
	w.amend(a.UpgradeTo(rules, rules)...)
	w.amend(a.Facts().Get(verify.FactTrust, "").Set([]byte("set")))
	for range 3 {
		l.open(ledger.MaxOpen)
	}
	return l
}

func (l *largeState) open(count uint32) {
	l.submit(ledger.Open{Account: l.accounts, Count: count, Amount: 1000})
	l.accounts += uint64(count)
}

func (l *largeState) chain() snapshot.Chain {
	return logtest.Must(snapshot.ReadFolder(l.fs, dataDir).Chain(l.Status().Snapshot, l.size()))
}

// save changes the state until the learner has saved that.
func (l *largeState) save() {
	from, steps := l.size(), 0
	l.until("the state is saved", func() bool {
		if steps++; steps%200 == 1 {
			var transfers []ledger.Command
			for range 1000 {
				transfers = append(transfers, ledger.Transfer{To: 1 + l.random.Uint64N(l.accounts-1), Amount: 1})
			}
			l.submit(transfers...)
			l.open(777)
		}
		return l.chain().End > from
	})
}

func (l *largeState) deltas() (paths []string) {
	for _, f := range logtest.Must(l.fs.List(filepath.Join(dataDir, snapshot.Dir))) {
		if strings.HasSuffix(f.Name, snapshot.DeltaSuffix) {
			paths = append(paths, filepath.Join(dataDir, snapshot.Dir, f.Name))
		}
	}
	return paths
}

// mustComeBack restarts the learner, and demands the voters' state hash and a true proof of it.
func (l *largeState) mustComeBack(whileDown ...func()) (from uint64, warnings string) {
	l.t.Helper()
	heard := &starts{Handler: slog.DiscardHandler}
	l.restart(append(whileDown, func() { l.cfg.Logger = slog.New(heard) })...)
	l.agree(l.node)
	l.provedBalance("set")
	heard.mu.Lock()
	defer heard.mu.Unlock()
	return heard.from, strings.Join(heard.warnings, "\n")
}

func TestALargeStateRestartsFromItsDeltasAndSavedHashes(t *testing.T) {
	l := newLargeState(t)
	base := l.Status().Snapshot
	for round := 0; round < 3 || l.Status().Snapshot == base; round++ {
		if l.save(); round == 1 { // The deltas are then worth folding, once enough log has come.
			l.submit(slices.Repeat([]ledger.Command{ledger.Transfer{To: 1, Amount: 1}}, 66_000)...)
		}
		l.save()
		if round == 1 {
			l.until("the deltas are folded", func() bool { return l.Status().Snapshot > base })
		} else if round == 0 && l.Status().Snapshot != base {
			t.Fatal("it has saved the whole state again")
		}
		end := l.chain().End
		if from, warnings := l.mustComeBack(); from < end || warnings != "" {
			t.Fatalf("in round %d, with deltas up to index %d, it starts from %d and warns %q", round, end, from, warnings)
		}
	}
	if old := logtest.Must(snapshot.ReadFolder(l.fs, dataDir).Chain(base, l.size())); old.Len() > 0 {
		t.Errorf("%d folded deltas are left", old.Len())
	}
}

func TestNoDamageToADeltaGivesAWrongState(t *testing.T) {
	t.Parallel()
	flip := func(file, at int) func(*largeState, [][]byte) {
		return func(_ *largeState, data [][]byte) { data[file][(at+len(data[file]))%len(data[file])] ^= 1 }
	}
	for name, c := range map[string]struct {
		harm func(l *largeState, data [][]byte)
		want string
	}{
		"a saved hash":     {flip(0, 100), "rows are hashed again"},
		"a row":            {flip(1, 20), "more of the log is replayed"},
		"the last trailer": {flip(2, -100), "more of the log is replayed"},
		"cut short":        {func(_ *largeState, data [][]byte) { data[1] = data[1][:len(data[1])/2] }, "more of the log is replayed"},
		// These pass every checksum.
		"another delta's rows":   {func(_ *largeState, data [][]byte) { data[1] = data[2] }, "more of the log is replayed"},
		"another delta's hashes": {func(_ *largeState, data [][]byte) { data[0] = data[1] }, "rows are hashed again"},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLargeState(t)
			l.save()
			l.save()
			_, warnings := l.mustComeBack(func() {
				var data [][]byte
				for _, path := range l.deltas() {
					data = append(data, logtest.Must(disk.ReadFile(l.fs, path)))
				}
				c.harm(l, data)
				for i, path := range l.deltas() {
					testkit.Must(t, disk.WriteFile(l.fs, path, data[i]))
				}
			})
			if !strings.Contains(warnings, c.want) {
				t.Errorf("it warns %q", warnings)
			}
			l.save()
			if _, warnings := l.mustComeBack(); warnings != "" {
				t.Errorf("after it has saved again, it still warns %q", warnings)
			}
		})
	}
}

func TestADeltaThatFailsOrVanishesLosesNoChange(t *testing.T) {
	l := newLargeState(t)
	var failed atomic.Bool
	l.fs.SetHook(func(_ disk.Op, name string) error {
		if strings.Contains(name, "delta") && failed.CompareAndSwap(false, true) {
			return syscall.EIO
		}
		return nil
	})
	for _, vanishes := range []bool{false, true} {
		if l.save(); vanishes {
			testkit.Must(t, l.fs.Remove(l.deltas()[1]))
			l.save()
		}
		end := l.chain().End
		if from, warnings := l.mustComeBack(); from < end || warnings != "" || !failed.Load() {
			t.Fatalf("with a state saved at index %d, it starts from %d and warns %q", end, from, warnings)
		}
	}
}

func TestAPeerGetsTheStateAfterTheDeltas(t *testing.T) {
	l := newLargeState(t)
	l.save()
	end, late := l.chain().End, l.add("late", offline)
	if testkit.Must(t, late.fetch(l.address())); late.Store().First() < end {
		t.Errorf("with deltas up to index %d, it gets the state at %d", end, late.Store().First())
	}
	late.cut(false)
	l.agree(late)
	late.provedBalance("set")
}

// The last release can neither load a delta nor delete it, and may yet run on this folder.
func TestNoDeltaIsSavedBeforeRules6(t *testing.T) {
	l := openLargeState(t, verify.FifthRules)
	opened := l.size()
	l.until("the large state is saved", func() bool {
		l.world.log.Append(verify.Entry{ID: logtest.Entry(int(l.size())).ID, Kind: verify.KindOpaque, Submitter: logtest.Issuer, Attachment: make([]byte, 64<<10)})
		return l.Status().Snapshot > opened
	})
	if deltas := l.deltas(); len(deltas) > 0 {
		t.Errorf("it has saved %v", deltas)
	}
}
