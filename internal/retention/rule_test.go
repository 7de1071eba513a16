package retention

import (
	"iter"
	"testing"
)

func allEvidence() iter.Seq[Evidence] {
	return func(yield func(Evidence) bool) {
		for purpose := range Warning + 1 {
			for kind := range Damaged + 1 {
				for match := range Bytes + 1 {
					for voters := range 4 {
						for flags := range 4 {
							if !yield(Evidence{purpose, kind, match, flags&1 > 0, flags&2 > 0, voters}) {
								return
							}
						}
					}
				}
			}
		}
	}
}

// The table is the manual's: the matches that let each kind go for each purpose, where no voters stand in.
func TestEveryInputOfTheRule(t *testing.T) {
	t.Parallel()
	const L, B = 1 << Listed, 1 << Bytes
	enough := [...][2]int{
		Automatic: {Full: B, Damaged: 0},
		Requested: {Full: B, Damaged: L | B},
		Warning:   {Full: L | B, Damaged: L | B},
	}
	count := 0
	for e := range allEvidence() {
		elsewhere := enough[e.Purpose][e.Kind]&(1<<e.Archive) > 0
		if e.Purpose == Automatic {
			elsewhere = !e.Doubted && elsewhere
		} else if e.Voters >= 2 {
			elsewhere = true
		}
		want := Keep
		if elsewhere = elsewhere && !e.Unique; elsewhere && e.Kind == Damaged {
			want = SetAside
		} else if elsewhere {
			want = Delete
		} else if e == (Evidence{Archive: GivenUp, Voters: e.Voters}) {
			want = SetAside
		}
		if count++; Decide(e) != want {
			t.Errorf("%+v: the verdict is %d, want %d", e, Decide(e), want)
		}
	}
	if count != 384 {
		t.Fatalf("%d inputs were tried", count)
	}
}

func TestNoInputLetsALastCopyGo(t *testing.T) {
	t.Parallel()
	for e := range allEvidence() {
		deletes := Decide(e) == Delete && e.Purpose != Warning
		alone, more := e, e
		alone.Voters, more.Voters = 0, e.Voters+1
		for promise, broken := range map[string]bool{
			"nothing goes without another copy":         Decide(e) != Keep && e.Archive == Unseen && e.Voters < 2,
			"a name is no copy":                         deletes && e.Archive == Listed && e.Voters < 2,
			"equal roots are no copy of an attachment":  Decide(e) != Keep && e.Unique,
			"a give-up is no copy":                      deletes && e.Archive == GivenUp && e.Voters < 2,
			"two nodes cannot rely on each other":       e.Purpose == Automatic && Decide(e) != Decide(alone),
			"a loss stops all pruning":                  deletes && e.Purpose == Automatic && e.Doubted,
			"what cannot be compared stays on the disk": deletes && e.Kind == Damaged,
			"another voter never counts against it":     Decide(more) < Decide(e),
		} {
			if broken {
				t.Errorf("%+v breaks the promise that %s", e, promise)
			}
		}
	}
}
