package ledger

import (
	"io"
	"math"
	"math/rand/v2"
	"testing"

	"tally/machine"
)

// Each order of opening must agree with a plain map, through the upgrade and a snapshot, and must fill the lists well.
func TestListsFindEveryAccountAndShowEveryAbsence(t *testing.T) {
	t.Parallel()
	const opens, width = 6000, 60_000
	for name, next := range map[string]func(*rand.Rand, uint64) (number uint64, count uint32){
		"rising":      func(_ *rand.Rand, i uint64) (uint64, uint32) { return 10 * i, 1 },
		"falling":     func(_ *rand.Rand, i uint64) (uint64, uint32) { return width - 1 - 10*i, 1 },
		"by branches": func(_ *rand.Rand, i uint64) (uint64, uint32) { return i%30*2000 + i/30, 1 },
		"in runs":     func(_ *rand.Rand, i uint64) (uint64, uint32) { return i + i/5, 1 },
		"at random": func(r *rand.Rand, _ uint64) (uint64, uint32) {
			return r.Uint64N(width - 20), 1 + r.Uint32N(2)*r.Uint32N(20)
		},
	} {
		for _, base := range []uint64{0, math.MaxUint64 - width + 1} {
			l, random, want := New("bank"), rand.New(rand.NewPCG(1, base)), map[uint64]slot{}
			l.Begin(machine.Terms{Version: 3, Previous: 1})
			for i := range uint64(opens) {
				switch i {
				case opens / 10:
					l.Begin(machine.Terms{Version: 6, Previous: 3})
				case opens / 2:
					frozen := l.Snapshot()
					if l = New("bank"); l.Restore(io.NewSectionReader(frozen, 0, frozen.Size())) != nil {
						t.Fatal("its snapshot does not load")
					}
					l.Begin(machine.Terms{Version: 6, Previous: 6})
				}
				number, count := next(random, i)
				free, had := true, l.Accounts()
				for k := range uint64(count) {
					_, open := want[base+number+k]
					free = free && !open
				}
				if l.Execute(&machine.Step{Index: i + 1}, "bank", Open{Account: base + number, Count: count}.Encode()); free != (l.Accounts() > had) {
					t.Fatalf("%s: opening %d from %d went the wrong way", name, count, base+number)
				}
				for k := range l.Accounts() - had {
					want[base+number+uint64(k)] = slot(had + k)
				}
			}
			b := l.book
			for offset := range uint64(width) {
				number := base + offset
				at, open := want[number]
				own := b.listOf(number)
				if got, found := b.slotOf(number); got != at || found != open || ShowsAbsent(NumbersTable, b.numbers.Read(own), number) == open ||
					ShowsAbsent(NumbersTable, b.numbers.Read((own+1)%b.numbers.Len()), number) {
					t.Fatalf("%s: account %d is in slot %d, %t; want %d, %t, and its list alone to show that", name, number, got, found, at, open)
				}
			}
			if int(b.numbers.Len()) > 1+len(want)/(listRoom/2) {
				t.Errorf("%s: %d accounts take %d lists", name, len(want), b.numbers.Len())
			}
		}
	}
}

func TestOnlyVersion6LiftsTheCapOnAccounts(t *testing.T) {
	t.Parallel()
	for _, logged := range []map[string]uint64{nil, {"all_accounts": math.MaxUint64}} {
		if old, now := readBounds(logged, 5)[boundAllAccounts], readBounds(logged, 6)[boundAllAccounts]; old != MaxRecords || now != MaxAccounts {
			t.Errorf("with the bounds %v, the cap goes from %d to %d", logged, old, now)
		}
	}
}
