package prefetch_test

import (
	"slices"
	"testing"

	"tally/internal/replica/prefetch"
	"tally/machine"
	"tally/verify"
)

type shown struct {
	machine.Machine
	commands []byte
}

func (s *shown) Prefetch(commands [][]byte) {
	s.commands = append(s.commands, slices.Concat(commands...)...)
}

func everyThirdOpaque(i int) (verify.Kind, []byte) {
	if i%3 == 0 {
		return verify.KindOpaque, []byte{byte(i)}
	}
	return verify.KindCommand, []byte{byte(i)}
}

func TestEachCommandIsShownOnceBeforeItsTurn(t *testing.T) {
	var w prefetch.Lookahead
	for _, n := range []int{0, 1, prefetch.Shown, prefetch.Shown + 1, 200} {
		m, next := new(shown), 0
		var want []byte
		for i := range w.Over(m, n, everyThirdOpaque) {
			if i%3 != 0 {
				want = append(want, byte(i))
			}
			if i != next || len(m.commands) < len(want) {
				t.Fatalf("turn %d is that of entry %d, with %d commands shown", next, i, len(m.commands))
			}
			next++
		}
		if next != n || !slices.Equal(m.commands, want) {
			t.Errorf("%d of %d entries had a turn, and %v were shown", next, n, m.commands)
		}
	}
}

func TestOtherMachinesAreShownNothing(t *testing.T) {
	var w prefetch.Lookahead
	if got := slices.Collect(w.Over(nil, 3, nil)); !slices.Equal(got, []int{0, 1, 2}) {
		t.Errorf("the turns were %v", got)
	}
}

type panicking struct{ machine.Machine }

func (panicking) Prefetch([][]byte) { panic("no such row") }

func TestEveryEntryHasItsTurnAfterAPanicInPrefetch(t *testing.T) {
	var told []any
	w := prefetch.Lookahead{Panicked: func(value any) { told = append(told, value) }}
	if turns := slices.Collect(w.Over(panicking{}, 200, everyThirdOpaque)); len(turns) != 200 || len(told) != 1 {
		t.Errorf("%d entries had a turn, and the panics were %v", len(turns), told)
	}
}
