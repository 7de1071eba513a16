package state_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"tally/internal/state"
	"tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/machine"
	"tally/verify"
)

// probe is a machine that does what its test says, and records what it is told.
type probe struct {
	machine.Tables
	rows    *machine.Table
	terms   []machine.Terms
	execute func(*machine.Step) []byte
	due     int64
}

func newProbe() *probe {
	p := &probe{execute: func(*machine.Step) []byte { return []byte("new") }}
	p.rows = p.DeclareProvable("rows", 32)
	p.Declare("unused", 16)
	return p
}

func (p *probe) Apply(_ uint64, _ string, command []byte) []byte    { return command }
func (p *probe) Query(machine.Caller, []byte) ([]byte, error)       { return nil, nil }
func (p *probe) Version() uint64                                    { return 2 }
func (p *probe) Begin(t machine.Terms)                              { p.terms = append(p.terms, t) }
func (p *probe) Execute(s *machine.Step, _ string, _ []byte) []byte { return p.execute(s) }
func (p *probe) Due() (int64, bool)                                 { return p.due, p.due != 0 }

func (p *probe) Tick(s *machine.Step) {
	s.Lines, p.due = append(s.Lines, machine.Line{Account: 7, Change: s.Time}), 0
}

type log struct {
	*state.Applier
	*probe
	size uint64
}

func newLog() *log {
	p := newProbe()
	return &log{Applier: state.NewApplier(p), probe: p}
}

func (l *log) try(kind verify.Kind, command []byte) (verify.Outcome, error) {
	l.size++
	stored, err := l.Applier.Apply(l.size-1, verify.Entry{Kind: kind, Command: command}, verify.Hash{})
	return verify.ParseOutcome(stored), err
}

func (l *log) command(text string) verify.Outcome {
	return logtest.Must(l.try(verify.KindCommand, []byte(text)))
}

func (l *log) amend(changes ...verify.Change) verify.Outcome {
	return logtest.Must(l.try(verify.KindFacts, verify.Amendment{Changes: changes}.Append(nil)))
}

func switched() *log {
	l := newLog()
	l.amend(l.Facts().Upgrade(2, 1000, verify.Hash{1})...)
	return l
}

func TestNothingChangesBeforeTheSwitch(t *testing.T) {
	l := newLog()
	marked := string(verify.Outcome{Stamped: true, Time: 5}.Append(nil))
	for _, text := range []string{"", "plain", marked} {
		stored := logtest.Must(l.Applier.Apply(0, verify.Entry{Kind: verify.KindCommand, Command: []byte(text)}, verify.Hash{}))
		if string(verify.ResultOf(stored)) != text || verify.OutcomeLeaf(stored) != verify.LeafHash([]byte(text)) {
			t.Errorf("the result %q is stored as %q", text, stored)
		}
	}
	if o := l.command(string(make([]byte, 5000))); len(o.Result) != machine.MaxResult {
		t.Errorf("a long result keeps %d bytes", len(o.Result))
	}
	for _, change := range []verify.Change{state.TimeChange(5), l.Facts().Get(verify.FactRules, verify.RulesKey).Set(verify.Number(2))} {
		if o := l.amend(change); l.Facts().Switched() || l.Time() != 0 || o.Stamped || o.Result != nil || l.terms != nil {
			t.Errorf("%+v alone gave %+v", change, o)
		}
	}
}

func TestAChangeOfFactsTakesEffectWholeAndOnce(t *testing.T) {
	l := switched()
	ann, bob := l.Facts().Get(verify.FactHolder, "ann"), l.Facts().Get(verify.FactHolder, "bob")
	for _, step := range []struct {
		changes []verify.Change
		want    error
	}{
		{[]verify.Change{ann.Set([]byte("1"))}, nil},
		{[]verify.Change{ann.Set([]byte("1"))}, state.ErrConflict},
		{[]verify.Change{bob.Set([]byte("2")), ann.Set([]byte("2")), state.TimeChange(9000)}, state.ErrConflict},
		{[]verify.Change{bob.Set(make([]byte, state.MaxValue+1))}, state.ErrInvalid},
		{[]verify.Change{l.Facts().Get(verify.FactSecret, "").Set(make([]byte, 32))}, state.ErrInvalid},
		{[]verify.Change{l.Facts().Get(verify.FactRules, verify.MachineKey).Set(verify.Number(1))}, state.ErrInvalid},
		{(*state.Facts)(nil).Upgrade(2, 9000, verify.Hash{2}), state.ErrConflict},
	} {
		before := l.Facts()
		if got := state.Verdict(l.amend(step.changes...).Result); !errors.Is(got, step.want) || got != nil && l.Facts() != before || l.Time() != 1000 {
			t.Errorf("%.200v: got %v at time %d, want %v", step.changes, got, l.Time(), step.want)
		}
	}
	l.amend(l.Facts().Get(verify.FactHolder, "ann").Set(nil))
	if got := state.Verdict(l.amend(ann.Set([]byte("1"))).Result); !errors.Is(got, state.ErrConflict) || len(slices.Collect(l.Facts().Of(verify.FactHolder))) != 0 {
		t.Errorf("a late resend brought a deleted row back: %v", got)
	}
}

func TestTimeNeverGoesBackAndTicksWhatIsDue(t *testing.T) {
	l := switched()
	facts := l.Facts()
	l.due = 1500
	for _, step := range []struct{ logged, want, lines int64 }{{1200, 1200, 0}, {1100, 1200, 0}, {1600, 1600, 1}, {1700, 1700, 0}} {
		o := l.amend(state.TimeChange(step.logged))
		if next := l.command(""); o.Time != step.want || next.Time != step.want || int64(len(o.Lines)) != step.lines || l.Wanted() != l.due {
			t.Errorf("after the time %d: %+v, then %+v", step.logged, o, next)
		}
	}
	if l.Facts() != facts {
		t.Error("the time changed a row")
	}
}

func TestTheMachineIsToldOfItsTerms(t *testing.T) {
	l := switched()
	l.amend(l.Facts().Get(verify.FactRoster, "x").Set([]byte("y")))
	l.amend(l.Facts().Get(verify.FactBounds, "rows").Set(verify.Number(9)))
	secret := l.terms[0].Secret
	want := []machine.Terms{
		{Version: 2, Previous: 1, Time: 1000, Secret: secret, Bounds: map[string]uint64{}},
		{Version: 2, Previous: 2, Index: 2, Time: 1000, Secret: secret, Bounds: map[string]uint64{"rows": 9}},
	}
	if !reflect.DeepEqual(l.terms, want) || secret == [32]byte{} {
		t.Errorf("got %+v", l.terms)
	}
}

func TestWhatCannotBeAppliedIsNamed(t *testing.T) {
	for _, key := range []string{verify.RulesKey, verify.MachineKey} {
		l := switched()
		inForce := l.Facts().Get(verify.FactRules, key)
		_, err := l.try(verify.KindFacts, verify.Amendment{Changes: []verify.Change{inForce.Set(verify.Number(inForce.Number() + 1))}}.Append(nil))
		if failure, _ := errors.AsType[*state.Failure](err); !errors.Is(err, state.ErrTooNew) || failure.Index != 1 {
			t.Errorf("%s %d: %v", key, inForce.Number()+1, err)
		}
	}
	for name, execute := range map[string]func(*machine.Step) []byte{
		"a panic": func(*machine.Step) []byte { panic("no") },
		"two lines": func(s *machine.Step) []byte {
			s.Lines = []machine.Line{{Account: 5}, {Account: 3, More: 2}}
			return nil
		},
	} {
		l := switched()
		l.execute = execute
		_, err := l.try(verify.KindCommand, nil)
		if failure, ok := errors.AsType[*state.Failure](err); !ok || failure.Index != 1 {
			t.Errorf("%s: %v", name, err)
		}
	}
	if o := logtest.Must(switched().try(verify.KindRun+1, []byte("later"))); o.Result != nil || o.Time != 1000 {
		t.Errorf("an unknown kind gave %+v", o)
	}
}

func TestEqualResultsHaveUnrelatedLeaves(t *testing.T) {
	l := switched()
	first, second := l.command(""), l.command("")
	guess := first.Stamp()
	if !bytes.Equal(first.Result, second.Result) || guess.Leaf(second.Result) == verify.OutcomeLeaf(second.Append(nil)) {
		t.Errorf("one's own stamp %+v opens the next entry's leaf", guess)
	}
}

// version is a checkpoint with a plain copy of its rows.
type version struct {
	*state.Checkpoint
	rows [][]byte
}

func (v version) check(t *testing.T) {
	t.Helper()
	var tree logtest.Tree
	var proofs []verify.RowProof
	for slot, row := range v.rows {
		p := logtest.Must(v.Prove("rows", machine.Slot(slot)))
		if !bytes.Equal(p.Row, row) {
			t.Fatalf("at index %d, slot %d is %x, and was %x", v.Size, slot, p.Row, row)
		}
		proofs = append(proofs, p)
		tree.Push(append(p.Salt[:], row...))
	}
	want := []verify.TableRoot{{Name: "rows", Rows: tree.Size(), Root: tree.Frontier(tree.Size()).Root()}}
	if _, err := v.Prove("rows", machine.Slot(len(v.rows))); !slices.Equal(v.Roots(), want) || !errors.Is(err, state.ErrNoRow) {
		t.Fatalf("at index %d the roots are %v, want %v; past the end: %v", v.Size, v.Roots(), want, err)
	}
	for _, p := range proofs {
		testkit.Must(t, verify.CheckInclusion(verify.RowLeaf(p.Salt, p.Row), p.Slot, p.Path, want[0].Rows, want[0].Root))
	}
	for _, step := range []int{1, 3, 7, len(proofs)} {
		var slots []uint64
		var rows []verify.Included
		var leaves []byte
		for i := int(v.Size) % min(step, len(proofs)); i < len(proofs); i += step {
			p := proofs[i]
			slots, rows, leaves = append(slots, p.Slot), append(rows, verify.Included{Index: p.Slot, Leaf: verify.RowLeaf(p.Salt, p.Row)}), append(append(leaves, p.Salt[:]...), p.Row...)
		}
		joint := logtest.Must(v.ProveRows("rows", slots))
		if err := verify.CheckJoint(rows, joint.Joint, want[0].Rows, want[0].Root); err != nil || !bytes.Equal(joint.Leaves, leaves) {
			t.Fatalf("at index %d, the slots %v have other rows, or %v", v.Size, slots, err)
		}
	}
}

// scribble makes the same random changes to the table and to its plain twin.
func (l *log) scribble(random *rand.Rand, twin [][]byte, changes int) [][]byte {
	for range changes {
		l.size++
		slot := machine.Slot(random.IntN(len(twin) + 1))
		switch choice := random.IntN(4); {
		case choice < 2 || int(slot) == len(twin) || machine.IsFree(twin[slot]):
			lowest := slices.IndexFunc(append(slices.Clip(twin), nil), machine.IsFree)
			if slot, _ = l.rows.Add(); int(slot) != lowest {
				panic("Add passed over a free slot")
			}
			if int(slot) == len(twin) {
				twin = append(twin, nil)
			}
			fallthrough
		case choice == 2:
			binary.BigEndian.PutUint64(l.rows.Write(slot), l.size)
		default:
			l.rows.Free(slot)
		}
		twin[slot] = slices.Clone(l.rows.Read(slot))
	}
	return twin
}

func TestEveryHeldCheckpointProvesItsRowsWhileLaterOnesAreHashed(t *testing.T) {
	random, l := rand.New(rand.NewPCG(3, 4)), switched()
	var hasher state.Hasher
	var held, copies []version
	var twin [][]byte
	for round := range 60 {
		twin = l.scribble(random, twin, []int{1, 0, 3, 10 * round}[round%4])
		next := version{logtest.Must(l.Freeze(l.size)), slices.Clone(twin)}
		hashed := make(chan error)
		go func() { hashed <- hasher.Hash(next.Checkpoint) }()
		twin = l.scribble(random, twin, round%2)
		if round%20 == 10 {
			copies = append(copies, version{logtest.Must(held[0].Copy("rows")), held[0].rows})
		}
		for _, v := range slices.Concat(held, copies) {
			v.check(t)
		}
		testkit.Must(t, <-hashed)
		if held = append(held, next); len(held) > 3 {
			held[0].Release()
			held = held[1:]
		}
	}

	last, restored := held[len(held)-1], newLog()
	testkit.Must(t, restored.Restore(last.Size, last.Facts, last.Time, func(m machine.Machine) error {
		return m.Restore(io.NewSectionReader(last.Snapshot, 0, last.Snapshot.Size()))
	}))
	again := version{logtest.Must(restored.Freeze(last.Size)), last.rows}
	testkit.Must(t, new(state.Hasher).Hash(again.Checkpoint))
	if again.check(t); !slices.Equal(again.Roots(), last.Roots()) {
		t.Error("a restored table has another root")
	}
	restored.scribble(random, slices.Clone(last.rows), 500)
}

func TestABitThatFlipsInAnIdleRowIsNeverProvedAndChangesTheHash(t *testing.T) {
	const rows, flipped = 4096, 4000
	for read, checkpoints := range map[bool]int{true: 1, false: 4} {
		l, hasher := switched(), new(state.Hasher)
		hash := func() *state.Checkpoint {
			c := logtest.Must(l.Freeze(l.size))
			testkit.Must(t, hasher.Hash(c))
			return c
		}
		for range rows {
			_, row := l.rows.Append()
			row[0] = 1
		}
		sound := hash()
		l.rows.Read(flipped)[20] ^= 1
		if read {
			if _, err := sound.Prove("rows", flipped); !errors.Is(err, state.ErrChanged) {
				t.Errorf("the row's proof gives %v", err)
			}
		}
		for range checkpoints - 1 {
			hash()
		}
		if slices.Equal(hash().Roots(), sound.Roots()) {
			t.Errorf("%d checkpoints do not show it", checkpoints)
		}
	}
}

func TestRowsThatAreReadInBulkAreCheckedAgainstTheirHashes(t *testing.T) {
	const rows, flipped = 4096, 4001
	l, hasher := switched(), new(state.Hasher)
	for i := range rows {
		_, row := l.rows.Append()
		row[0], row[1] = 1, byte(i)
	}
	sound := logtest.Must(l.Freeze(l.size))
	testkit.Must(t, hasher.Hash(sound))
	l.rows.Read(flipped)[20] ^= 1
	for _, c := range []*state.Checkpoint{sound, logtest.Must(sound.Copy("rows"))} {
		read := c.CheckedRows()
		for slot := range machine.Slot(rows + 1) {
			row, err := read("rows", slot)
			if slot/machine.GroupRows == flipped/machine.GroupRows {
				testkit.WantError(t, err, state.ErrChanged)
			} else if err != nil || !bytes.Equal(row, sound.Row("rows", slot)) {
				t.Fatalf("slot %d gives %x, %v", slot, row, err)
			}
		}
	}
	next := logtest.Must(l.Freeze(l.size))
	if testkit.Must(t, hasher.Hash(next)); slices.Equal(next.Roots(), sound.Roots()) {
		t.Error("the next checkpoint does not show it")
	}
}

func TestFindLooksWhereARowWas(t *testing.T) {
	l := switched()
	l.scribble(rand.New(rand.NewPCG(1, 1)), nil, 400)
	slot, row := l.rows.Append()
	copy(row, "wanted")
	c := logtest.Must(l.Freeze(l.size))
	testkit.Must(t, new(state.Hasher).Hash(c))
	l.rows.Free(slot)
	if got, found := c.Rows().Find("rows", 0, func(row []byte) bool { return bytes.HasPrefix(row, []byte("wanted")) }); !found || got != slot {
		t.Errorf("got slot %d, %t; want %d", got, found, slot)
	}
}
