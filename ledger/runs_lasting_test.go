package ledger_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"tally/internal/references"
	"tally/ledger"
	"tally/machine"
)

const day = 24 * time.Hour

// lowBounds would each have refused or forgotten references under version 5.
var lowBounds = map[string]uint64{"recent_references": 128, "references": 256, "dated": 256, "undated": 256}

func TestNoBoundRefusesAReferenceAndNoAgeBooksItAgain(t *testing.T) {
	t.Parallel()
	for _, date := range []time.Time{today, {}} {
		h := newHostedBank(t, 6, lowBounds)
		var entries []uint64
		for n := range 2560 {
			h.searched(ledger.OK, "ann", dated(fmt.Sprint("bill ", n), date, ledger.Note("")))
			if entries = append(entries, h.step.Index); n%200 == 0 {
				h.store()
				h.pass(grace)
			}
		}
		h.pass(10 * ledger.Remembered)
		h.restart()
		h.pass(grace)
		for n, first := range entries {
			text := fmt.Sprint("bill ", n)
			same := h.searched(ledger.Duplicate, "ann", dated(text, date, ledger.Note("")))
			later := h.searched(ledger.ReferenceReused, "ann", dated(text, time.UnixMilli(h.step.Time), ledger.Note("")))
			if same.Entry != first || later.Entry != first {
				t.Fatalf("entry %d booked %s, and its repeats name %d and %d", first, text, same.Entry, later.Entry)
			}
		}
		h.searched(ledger.OK, "ann", dated("late", date, ledger.Note("")))
		if spent, blocks, shares := h.ReferenceRows(); spent != 0 || blocks > 2 || shares > 2 {
			t.Errorf("memory has %d spent texts, %d blocks and %d rows for the owner's runs", spent, blocks, shares)
		}
		if _, any := h.Due(); any {
			t.Error("something is still to be forgotten")
		}
	}
}

func TestWhatVersion5KeptInMemoryMovesToRunsAndWhatItSpentStaysSpent(t *testing.T) {
	t.Parallel()
	h := newHostedBank(t, 5, map[string]uint64{"references": 128, "undated": 1024})
	bill := func(kind string, n int) ledger.Referenced {
		return dated(fmt.Sprint(kind, n), map[string]time.Time{"dated": today.Add(time.Duration(n-600) * time.Second)}[kind], ledger.Note(""))
	}
	for n := range 512 {
		h.want(ledger.OK, "ann", bill("undated", n))
		h.want(ledger.OK, "ann", bill("dated", n))
	}
	h.want(ledger.Full, "ann", bill("undated", 512))
	h.upgrade()
	h.bound(lowBounds)
	for range 10 {
		h.pass(grace)
		h.store()
	}
	if _, blocks, _ := h.ReferenceRows(); blocks > 2 {
		t.Errorf("the window still has %d blocks", blocks)
	}
	h.searched(ledger.OK, "ann", bill("undated", 512))
	for n := range 512 {
		h.searched(ledger.Duplicate, "ann", bill("undated", n))
		want := ledger.ReferenceReused
		if n < 512-128 {
			want = ledger.TooOld
		}
		h.searched(want, "ann", dated(fmt.Sprint("dated", n), today.Add(time.Hour), ledger.Note("")))
	}
}

func TestAnOwnerWhoseUndatedReferencesAreForgottenBooksNoFurtherOnes(t *testing.T) {
	t.Parallel()
	h, bill := newHostedBank(t, 6, smallRuns), dated("A", time.Time{}, pay(10, 20, 5))
	h.searched(ledger.OK, "ann", bill)
	for n := range 300 {
		h.searched(ledger.OK, "ann", dated(fmt.Sprint(n), time.Time{}, ledger.Note("")))
	}
	h.flood("bob")
	h.bound(map[string]uint64{"references": 64, "dated": 0})
	h.pass(grace)
	for _, bounds := range []map[string]uint64{h.terms.Bounds, smallRuns} {
		h.bound(bounds)
		h.restart()
		h.searched(ledger.TooOld, "ann", bill)
		h.searched(ledger.OK, "ann", dated(fmt.Sprint("new ", h.step.Index), time.UnixMilli(h.step.Time), ledger.Note("")))
		h.searched(ledger.OK, "bob", dated(fmt.Sprint("new ", h.step.Index), time.Time{}, ledger.Note("")))
		if got := ask[ledger.ReferenceState](h.bank, "ann", ledger.ReferenceQuery("ann", "A")); got.Forgotten == 0 {
			t.Errorf("a reader is told %+v", got)
		}
	}
}

func TestADatedPaymentIsReturnedForNinetyDaysAndAnUndatedOneForGood(t *testing.T) {
	t.Parallel()
	for _, onDisk := range []bool{false, true} {
		h := newHostedBank(t, 6, smallRuns)
		h.pass(200 * day)
		back := map[string]ledger.Return{}
		for text, date := range map[string]time.Time{"old": today, "undated": {}} {
			bill := dated(text, date, pay(10, 20, 5))
			h.searched(ledger.OK, "ann", bill)
			back[text] = ledger.Return{Payment: ledger.Payment{Submitter: "ann", Reference: bill.Reference, From: 10, To: 20, Amount: 5}, Amount: 2}
		}
		wait := func(d time.Duration) {
			h.pass(d)
			if h.restart(); onDisk {
				h.flood("ann")
			}
		}
		wait(ledger.Remembered)
		h.searched(ledger.OK, "bob", back["old"])
		h.searched(ledger.OK, "bob", back["undated"])
		wait(day)
		h.searched(ledger.NoPayment, "bob", back["old"])
		h.searched(ledger.OK, "bob", back["undated"])
		wait(day)
		h.searched(ledger.OverLimit, "bob", back["undated"])
	}
}

func TestALineIsNotBookedUnlessItsOtherSpellingsWereSearchedFor(t *testing.T) {
	t.Parallel()
	for paid, again := range map[string]string{"000417": "417", "417": "000417", "0417": "000417"} {
		h := newHostedBank(t, 6, smallRuns)
		h.want(ledger.OK, "ann", ref(paid, pay(10, 20, 5)))
		h.flood("ann")
		h.want(ledger.OK, "ann", ledger.BeginRun{Batch: "june", Run: 1, Lines: 2, Waived: h.step.Index + 1, Asked: h.step.Index + 1})
		line := ref(again, pay(10, 20, 5))
		h.side.TakeSearch(h.search("ann", line).Append(nil))
		h.want(ledger.TooOld, "ann", ledger.RunLine{Run: 1, Turn: 1, Command: line})
		h.searched(ledger.Overlap, "ann", ledger.RunLine{Run: 1, Turn: 2, Command: line})
	}
}

func TestANewLengthOfNumbersRefusesNoLineThatWasSearchedForBefore(t *testing.T) {
	t.Parallel()
	h := newHostedBank(t, 6, smallRuns)
	h.flood("ann")
	const lines = 200 // Some leave the window for the open run.
	h.want(ledger.OK, "ann", ledger.BeginRun{Batch: "june", Run: 1, Lines: lines})
	keys := h.catalog().Keys
	for n := range uint32(lines) {
		line := ledger.RunLine{Run: 1, Turn: n + 1, Command: ref(fmt.Sprintf("%0*d", 4+n%5, n), ledger.Note(""))}
		h.side.TakeSearch(h.lookUp(keys.OfCommand(nil, "ann", line.Encode())).Append(nil))
		h.want(ledger.OK, "ann", line)
	}
}

func TestAnUnsearchedReferenceIsNeverCalledUnbooked(t *testing.T) {
	t.Parallel()
	h := newHostedBank(t, 6, smallRuns)
	for n := range 300 {
		h.searched(ledger.OK, "ann", dated(fmt.Sprint(n), time.Time{}, ledger.Note("")))
	}
	h.store()
	h.pass(grace)
	answer, err := h.Query(machine.Caller{Name: "ann"}, ledger.ReferenceQuery("ann", "0"))
	if got, _ := ledger.ParseAnswer[ledger.ReferenceState](answer); err != nil || got.Forgotten != ledger.AnyDate {
		t.Errorf("the answer is %+v: %v", got, err)
	}
}

// While runs last, one row says that an owner is in many of them, until a later hour or a new length of numbers begins the next.
func TestRunsThatLastedAreForgottenOneByOne(t *testing.T) {
	t.Parallel()
	const bills = 1000
	text := func(n int) string { return fmt.Sprintf("%0*d", 5+n/300, n) }
	nodes := []*hostedBank{newHostedBank(t, 6, smallRuns), newHostedBank(t, 6, smallRuns)}
	for i, h := range nodes {
		forgetDownTo := func(rows uint64) {
			h.bound(map[string]uint64{"recent_references": 256, "dated": 0, "references": 256 + rows})
			h.pass(time.Millisecond)
			if h.bound(map[string]uint64{"recent_references": 256}); i == 1 {
				h.restart()
			}
		}
		forgetDownTo(256)
		h.flood("bob") // His blocks put the owner's new lengths in the middle of runs.
		for n := range bills {
			if h.searched(ledger.OK, "ann", ref(text(n), ledger.Note(""))); n == 400 {
				forgetDownTo(384)
			}
		}
		h.store()
		h.pass(grace)
		for rows := uint64(896); rows >= 256; rows -= 128 {
			if forgetDownTo(rows); h.RunNamesOverlap() {
				t.Fatal("two rows of an owner serve one run, so a snapshot does not order them")
			}
			for n := range bills {
				again := dated(text(n), today.Add(time.Hour), ledger.Note(""))
				if len(h.lookUp([]references.Prefix{h.PrefixOf("ann", text(n))}).Found) > 0 {
					if h.searched(ledger.ReferenceReused, "ann", again); ledger.Code(h.execute("ann", again.Encode())[1]) == ledger.OK {
						t.Fatalf("with no search, %s is booked again", text(n))
					}
				}
			}
		}
	}
	if !bytes.Equal(stateOf(t, nodes[0].Ledger), stateOf(t, nodes[1].Ledger)) {
		t.Error("a node that has started from snapshots has another state")
	}
}
