package ledger_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"tally/ledger"
	"tally/machine"
)

func TestARunIsRefusedIfItsComparisonLeavesAGap(t *testing.T) {
	t.Parallel()
	b := richBankOf(t, 5, map[string]uint64{"payments": 64})
	begin := ledger.BeginRun{Batch: "feb", Run: 1, Lines: 1}
	b.want(ledger.Denied, "ann", begin) // Nothing before the upgrade is noted.
	begin.Compared = b.step.Index
	for _, c := range bills(1, 65) {
		b.want(ledger.OK, "ann", c)
	}
	begin.Compared = b.want(ledger.TooOld, "ann", begin).Entry
	b.want(ledger.TooOld, "ann", begin)
	begin.Compared++
	b.want(ledger.OK, "ann", begin)
	b = b.restored()
	b.want(ledger.OK, "ann", ledger.BeginRun{Batch: "feb", Run: 2, Lines: 1})
	b.want(ledger.TooOld, "ann", ledger.BeginRun{Batch: "feb", Run: 3, Lines: 1, File: ledger.Digest{1}, Compared: 1})
}

func TestWhatVersion5ChangesLeavesVersion4AsItWas(t *testing.T) {
	t.Parallel()
	for version, want := range map[uint64]ledger.Code{4: ledger.OK, 5: ledger.Overlap} {
		b := newBankOf(t, version, nil)
		for _, c := range []ledger.Command{
			ref("H", ledger.Hold{From: 10, To: 20, Amount: 9, Timeout: time.Hour}), ledger.Post{Hold: ledger.HoldID{Reference: "H"}, Amount: 2},
			ledger.Open{Account: 11, Amount: 3, From: 10}, ref("000417", pay(10, 20, 4)), pay(10, 20, 5),
		} {
			b.want(ledger.OK, "ann", c)
		}
		b.start(ledger.OK, "feb", b.step.Index+1, pay(10, 30, 1)) // Another file's waiver.
		file := []ledger.Command{pay(10, 20, 5)}
		b.start(ledger.OK, "feb", 0, file...).send(want, file...)
		file = []ledger.Command{pay(10, 20, 2), pay(10, 11, 3), dated("417", time.Time{}, pay(10, 20, 4))}
		b.restored().start(ledger.OK, "mar", 0, file...).send(want, file...)
	}
	newBankOf(t, 4, nil).want(ledger.Malformed, "ann", ledger.BeginRun{Batch: "feb", Run: 1, Asked: 1})
}

func TestOfTwoFilesTheOneThatWasAskedForLaterHasTheBatch(t *testing.T) {
	t.Parallel()
	b := newBank(t, nil)
	begin := func(want ledger.Code, run uint64, file byte, asked uint64) {
		t.Helper()
		b.want(want, "ann", ledger.BeginRun{Batch: "feb", Run: run, File: ledger.Digest{file}, Lines: 1, Asked: asked})
		b = b.restored()
	}
	begin(ledger.NoBatch, 0, 1, 10)
	begin(ledger.OK, 1, 1, 10)
	begin(ledger.Displaced, 0, 2, 10)
	begin(ledger.OK, 0, 2, 11)
	b.want(ledger.Displaced, "ann", ledger.RunLine{Run: 1, Turn: 1, Command: pay(10, 20, 1)})
	begin(ledger.Displaced, 2, 1, 10)
	begin(ledger.OK, 3, 2, 11)
	begin(ledger.OK, 4, 2, 5)
	b.want(ledger.OK, "ann", ledger.CloseBatch{Batch: "feb"})
	begin(ledger.Displaced, 5, 2, b.step.Index)
	begin(ledger.OK, 5, 2, 0)
}

func TestAForgottenReferenceIsNotBookedUnderAnotherDate(t *testing.T) {
	t.Parallel()
	b := newBank(t, nil)
	b.want(ledger.OK, "ann", ref("000417", pay(10, 20, 5)))
	b.pass(ledger.Remembered + time.Hour)
	b = b.restored()
	for _, date := range []time.Time{today, time.UnixMilli(b.step.Time), {}} {
		b.want(ledger.TooOld, "ann", dated("000417", date, pay(10, 20, 5)))
	}
	if state := ask[ledger.ReferenceState](b, "ann", ledger.ReferenceQuery("ann", "000417")); state.Forgotten != ledger.AnyDate {
		t.Errorf("%+v", state)
	}
	resaved := dated("417", time.Time{}, pay(10, 20, 5))
	b.start(ledger.OK, "feb", 0, resaved).send(ledger.Overlap, resaved)
	b.want(ledger.OK, "ann", dated("000418", time.Time{}, pay(10, 20, 5)))
	b.want(ledger.OK, "bob", dated("000417", time.Time{}, pay(20, 10, 5)))
}

func TestAReferenceIsBookedOnceHoweverManyAreForgotten(t *testing.T) {
	underVersions5And6(t, func(t *testing.T, newBank bankMaker) {
		b := newBank(t, map[string]uint64{"references": 64, "undated": 512, "dated": 2048})
		note := func(i int) ledger.Command {
			b.pass(time.Millisecond)
			return dated(fmt.Sprint("R", i), time.UnixMilli(b.step.Time), ledger.Note(""))
		}
		for i := range 1024 {
			b.want(ledger.OK, "bob", note(i))
		}
		b.pass(ledger.Remembered + time.Hour)
		b = b.restored()
		for i := range 1024 {
			b.want(ledger.TooOld, "bob", note(i))
		}
		b.want(ledger.Full, "bob", note(1024))
		b.want(ledger.OK, "ann", note(0))

		b = newBank(t, map[string]uint64{"references": 64, "dated": 0})
		for i := range 200 {
			b.want(ledger.OK, "bob", note(i))
		}
	})
}

func TestABatchKeepsEachFileUnderWhichItHasBookedLines(t *testing.T) {
	t.Parallel()
	for version, want := range map[uint64][2]ledger.Code{4: {ledger.OK, ledger.OK}, 5: {ledger.Overlap, ledger.Full}} {
		b, line := newBankOf(t, version, map[string]uint64{"files": 2}), ledger.Mandate{Account: 10, Name: "bob", Limit: 5}
		b.want(ledger.OK, "ann", ledger.BeginRun{Batch: "one", Run: 9, File: ledger.Digest{1}, Lines: 1})
		b.want(ledger.OK, "ann", ledger.RunLine{Run: 9, Turn: 1, Command: line})
		next := ledger.BeginRun{Batch: "one", Paid: ledger.Chain(ledger.Digest{}, ledger.LineName(line))}
		for _, file := range []byte{2, 1, 2} {
			next.Run, next.File = next.Run+1, ledger.Digest{file}
			b.want(ledger.OK, "ann", next)
		}
		for _, b := range []*bank{b.restored(), b} {
			b.want(want[0], "ann", ledger.BeginRun{Batch: "two", Run: 8, File: ledger.Digest{1}, Lines: 1})
		}
		next.Run, next.File = 4, ledger.Digest{3}
		b.want(ledger.OK, "ann", next)
		next.Run, next.File = 5, ledger.Digest{4}
		b.want(want[1], "ann", next)
	}
}

func TestASenderFromBeforeNamedBatchesIsTurnedAwayAtItsFirstQuestion(t *testing.T) {
	t.Parallel()
	for version, want := range map[uint64]error{4: nil, 5: machine.ErrDenied} {
		if _, err := newBankOf(t, version, nil).Query(machine.Caller{Name: "ann"}, ledger.FileQuery(ledger.Digest{})); !errors.Is(err, want) {
			t.Errorf("version %d: %v", version, err)
		}
	}
}

func TestASenderOfTheFifthReleaseWaivesNothingAfterTheSwitch(t *testing.T) {
	t.Parallel()
	b := newBankOf(t, 4, nil)
	again := ledger.BeginRun{Batch: "feb", Run: 1, File: ledger.Digest{1}, Lines: 1, Waived: b.step.Index}
	b.want(ledger.OK, "ann", again)
	b.upgradeTo(5)
	again.Run++
	b.want(ledger.OK, "ann", again) // It resumes its batch.
	b.want(ledger.OK, "ann", ledger.RunLine{Run: again.Run, Turn: 1, Command: pay(10, 20, 5)})
	edited := again
	edited.Run, edited.File, edited.Paid = 9, ledger.Digest{9}, ledger.Chain(ledger.Digest{}, ledger.LineName(pay(10, 20, 5)))
	b.want(ledger.OK, "ann", edited)
	if state := ask[ledger.BatchState](b, "ann", ledger.BatchQuery("feb", edited.File)); state.Waived != 0 {
		t.Errorf("the waiver has outlived its file: %+v", state)
	}
	again.Batch, again.Run, again.Waived = "febuary", 3, b.step.Index+1
	b.want(ledger.Denied, "ann", again)
	b.want(ledger.OK, "ann", ledger.BeginRun{Batch: "other", Run: 4, File: ledger.Digest{2}, Lines: 1})
}

func TestAReferenceThatWasForgottenWithoutItsHashIsNotBookedWithoutADate(t *testing.T) {
	t.Parallel()
	for version, bounds := range map[uint64]map[string]uint64{3: nil, 4: nil, 5: {"dated": 0}} {
		b := newBankOf(t, version, bounds)
		b.want(ledger.OK, "ann", ref("R", pay(10, 20, 5)))
		booked := b.step.Index
		b.pass(ledger.Remembered + time.Hour)
		b.upgradeTo(5)
		b = b.restored()
		b.want(ledger.TooOld, "ann", dated("R", time.Time{}, pay(10, 20, 5)))
		b.want(ledger.TooOld, "ann", ledger.BeginRun{Batch: "may", Run: 1, Lines: 1, Compared: booked})
		b.want(ledger.OK, "ann", dated("S", time.UnixMilli(b.step.Time), pay(10, 20, 5)))
		b.want(ledger.OK, "bob", dated("R", time.Time{}, pay(20, 10, 5)))
	}
}
