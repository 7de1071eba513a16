package ledger_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"tally/ledger"
)

func TestAnOwnerThatSentAFileUnderVersion3CanPostInABatchOnceItHasRunsOnDisk(t *testing.T) {
	t.Parallel()
	for _, sentAFile := range []bool{false, true} {
		h := newHostedBank(t, 3, smallRuns)
		if sentAFile {
			h.want(ledger.OK, "ann", ledger.BeginFile{File: ledger.Digest{1}, Round: 1, Lines: 1})
		}
		h.upgrade()
		h.flood("ann")
		h.searched(ledger.OK, "ann", ref("H", ledger.Hold{From: 10, To: 20, Amount: 5, Timeout: time.Hour}))
		h.want(ledger.OK, "ann", ledger.BeginRun{Batch: "june", Run: 1, Lines: 2, Compared: h.step.Index})
		h.searched(ledger.OK, "ann", ledger.RunLine{Run: 1, Turn: 1, Command: ref("1st", pay(10, 30, 1))})
		h.searched(ledger.OK, "ann", ledger.RunLine{Run: 1, Turn: 2, Command: ref("2nd", ledger.Post{Hold: ledger.HoldID{Reference: "H"}, Amount: 5})})
	}
}

func TestAReferenceThatMovesToARunIsNotTakenForLost(t *testing.T) {
	t.Parallel()
	for _, version := range []uint64{5, 6} {
		h := newHostedBank(t, version, map[string]uint64{"recent_references": 128, "dated": 0})
		h.flood("ann")
		h.searched(ledger.OK, "ann", dated("new", time.Time{}, pay(10, 20, 5)))
	}
}

func TestAFalseSearchReturnsNothingTwice(t *testing.T) {
	t.Parallel()
	h, bill := newHostedBank(t, 6, smallRuns), ref("A", pay(10, 20, 5))
	back := ledger.Return{Payment: ledger.Payment{Submitter: "ann", Reference: bill.Reference, From: 10, To: 20, Amount: 5}, Amount: 5}
	h.searched(ledger.OK, "ann", bill)
	h.searched(ledger.OK, "bob", back)
	h.flood("ann")
	h.searched(ledger.OverLimit, "bob", back)
	for lost := range 2 { // It has found the payment, and the total returned.
		s := h.search("bob", back)
		s.Found = s.Found[1-lost:][:1]
		h.side.TakeSearch(s.Append(nil))
		h.execute("bob", back.Encode())
	}
	h.has(10, 100, 0)
}

func TestTheDefaultBoundsAreThoseOfTheVersionAndTheHost(t *testing.T) {
	t.Parallel()
	embedded, hosted := ledger.New(issuer), ledger.New(issuer)
	hosted.UseRuns(hosted)
	for name, c := range map[string]struct {
		bounds               map[string]uint64
		references, accounts uint64
	}{
		"version 5": {hosted.BoundsUnder(5), 1 << 24, ledger.MaxRecords},
		"version 6": {hosted.Bounds(), 3_600_000_000, ledger.MaxAccounts},
		"embedded":  {embedded.Bounds(), 1 << 24, ledger.MaxAccounts},
	} {
		if c.bounds["references"] != c.references || c.bounds["all_accounts"] != c.accounts {
			t.Errorf("%s: the bounds are %v", name, c.bounds)
		}
	}
}

// Both ledgers get the same commands of every kind, across the switch. One keeps nearly all its references on disk.
func TestRunsOnDiskChangeNoResult(t *testing.T) {
	t.Parallel()
	seen := map[ledger.Code]bool{}
	for seed := range uint64(6) {
		hosted, plain := newHostedBank(t, 3+seed%3, smallRuns), newBankOf(t, 3+seed%3, nil)
		d := newDrawer(plain, seed, 7)
		refusals := map[string]uint64{}
		for i := range 8000 {
			if i == 1000 {
				hosted.upgrade()
				plain.upgrade()
			}
			submitter := pick(d.Rand, people...)
			c := d.command(submitter)
			if plain.terms.Version >= 4 {
				c = d.tried(submitter)
			}
			_, reference := ledger.Unwrap(c)
			if r, byHand := c.(ledger.Referenced); byHand && i >= 1000 {
				c = after(refusals[submitter+reference.Text], r)
			}
			hosted.step.IDTime, plain.step.IDTime = plain.step.Time, plain.step.Time
			hosted.side.TakeSearch(hosted.search(submitter, c).Append(nil))
			got, want := hosted.execute(submitter, c.Encode()), plain.execute(submitter, c.Encode())
			if !bytes.Equal(got, want) || !slices.Equal(hosted.step.Lines, plain.step.Lines) {
				t.Fatalf("seed %d, %s: %s is %x, and %x with all in memory", seed, submitter, ledger.Describe(c), got, want)
			}
			if code := ledger.Code(want[1]); code == ledger.OK {
				d.note(submitter, c)
			} else {
				seen[code], refusals[submitter+reference.Text] = true, plain.step.Index
			}
			if i%100 == 0 {
				hosted.store()
				hosted.pass(grace)
				plain.pass(grace)
			}
			if i%900 == 0 {
				hosted.restart()
			}
		}
		if c := hosted.catalog(); c.Resident < 3 {
			t.Errorf("seed %d: only the runs before %d have left memory", seed, c.Resident)
		}
	}
	if !seen[ledger.ReferenceReused] || !seen[ledger.Overlap] || !seen[ledger.OverLimit] || !seen[ledger.Displaced] {
		t.Errorf("the commands met only %v", seen)
	}
}
