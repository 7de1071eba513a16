package ledger_test

import (
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"tally/ledger"
)

var claimMemoSize = len("tally bulk run " + rand.Text())

// file sends the lines of one of ann's files in turn.
type file struct {
	*bank
	digest ledger.Digest
	done   uint32
}

func (b *bank) begin(digest byte, lines uint32, overlap ledger.OverlapChoice) *file {
	b.t.Helper()
	b.want(ledger.OK, "ann", ledger.BeginFile{File: ledger.Digest{digest}, Round: 1, Lines: lines, Overlap: overlap})
	return &file{bank: b, digest: ledger.Digest{digest}}
}

// send gives each line other contents, as a sender's count of equal lines may.
func (f *file) send(want ledger.Code, c ledger.Command) {
	f.t.Helper()
	f.sendAs(want, ledger.Digest{1, f.digest[0], byte(f.done)}, c)
}

func (f *file) sendAs(want ledger.Code, contents ledger.Digest, c ledger.Command) {
	f.t.Helper()
	f.want(want, "ann", ledger.FileLine{File: f.digest, Round: 1, After: f.done, Number: f.done + 1, Contents: contents, Command: c})
	f.done++
}

func TestAFileTakesItsLinesOnceAndInOrder(t *testing.T) {
	b := newBankOf(t, 3, nil)
	f := b.begin(1, 2, ledger.RefuseOverlap)
	line := func(number uint32) ledger.FileLine {
		return ledger.FileLine{File: f.digest, Round: 1, After: number - 1, Number: number, Contents: ledger.Digest{1}, Command: pay(10, 20, 5)}
	}
	b.want(ledger.OutOfTurn, "ann", line(2))
	b.want(ledger.OK, "ann", line(1))
	b = b.restored()
	b.want(ledger.OutOfTurn, "ann", line(1))
	b.want(ledger.OK, "ann", line(2))
	b.want(ledger.Invalid, "ann", ledger.BeginFile{File: f.digest, Round: 2, Lines: 2, Overlap: ledger.PayAgain})
	b.want(ledger.Invalid, "ann", ledger.BeginFile{File: ledger.Digest{2}, Round: 1, Lines: 2, Overlap: ledger.SkipOverlap})
	b.has(10, 90, 0)

	b.want(ledger.OutOfTurn, "ann", ledger.FileLine{File: ledger.Digest{4}, Round: 1, Number: 1, Command: pay(10, 20, 1)})
	mixed := b.begin(4, 4, ledger.RefuseOverlap)
	mixed.send(ledger.Overdraft, pay(10, 20, 200))
	mixed.send(ledger.Overlap, pay(10, 20, 5))
	mixed.send(ledger.OK, pay(10, 20, 7))
	if p := ask[ledger.FileProgress](b, "ann", ledger.FileQuery(mixed.digest)); p.Done != 3 || p.Booked != 1 || p.Refused != 2 || p.Unseen {
		t.Errorf("a file with refusals: %+v", p)
	}
	b.has(10, 83, 0)

	waived := b.begin(3, 1, ledger.PayAgain)
	b.begin(3, 1, ledger.RefuseOverlap)
	waived.send(ledger.OK, pay(10, 20, 5))
}

func TestOnlyANoteMayStandPastAFilesEnd(t *testing.T) {
	for version, stored := range map[uint64]ledger.Code{2: ledger.OK, 3: ledger.Invalid} {
		b := newBankOf(t, version, nil)
		for i, c := range []struct {
			number  uint32
			command ledger.Command
			want    ledger.Code
		}{{2, pay(10, 20, 9000), ledger.Invalid}, {9, ref("A", pay(10, 20, 1)), ledger.Invalid}, {2, ledger.Note(""), ledger.OK}, {1, pay(10, 20, 1), ledger.OK}} {
			line := ledger.FileLine{File: b.begin(byte(i), 1, ledger.RefuseOverlap).digest, Round: 1, Number: c.number, Command: c.command}.Encode()
			raw := b.execute("ann", line)
			got, err := ledger.ResultOf(line, raw)
			if err != nil || got.Code != c.want || c.want == ledger.Invalid && ledger.Code(raw[1]) != stored {
				t.Errorf("version %d, %+v: %v from %x, %v", version, c, got.Code, raw, err)
			}
		}
		b.has(10, 99, 0)
	}
}

func TestALineOverlapsAnotherFilesWhateverItsPlaceOrTheOrderOfItsLegs(t *testing.T) {
	b := newBankOf(t, 3, nil)
	first := b.begin(1, 4, ledger.RefuseOverlap)
	first.send(ledger.Overdraft, pay(10, 20, 101))
	b.want(ledger.OK, issuer, pay(1, 10, 1000))
	first.send(ledger.OK, pay(10, 20, 101))
	first.send(ledger.OK, pay(10, 20, 101))
	first.send(ledger.OK, ledger.Legs{pay(10, 20, 7), pay(10, 30, 3)})
	mended := b.restored().begin(2, 2, ledger.RefuseOverlap)
	mended.send(ledger.Overlap, pay(10, 20, 101))
	mended.send(ledger.Overlap, ledger.Legs{pay(10, 30, 3), pay(10, 20, 7)})
}

func TestLinesOfVersion2StillOverlap(t *testing.T) {
	b := newBankOf(t, 2, nil)
	five, six, second := pay(10, 20, 5), pay(10, 20, 6), ledger.Digest{2}
	old := b.begin(1, 3, ledger.RefuseOverlap)
	old.sendAs(ledger.OK, ledger.ContentsOf(five), five)
	old.sendAs(ledger.OK, second, six)
	b.upgradeTo(3)
	next := b.begin(2, 3, ledger.RefuseOverlap)
	next.sendAs(ledger.Overlap, ledger.ContentsOf(five), five)
	next.send(ledger.Overlap, five)
	next.sendAs(ledger.Overlap, second, six)
	old.send(ledger.OK, five) // an equal line of its own
}

func TestALineIsNotBookedIfAnotherFileMayHaveBookedItUnseen(t *testing.T) {
	b := newBankOf(t, 3, nil)
	b.begin(9, 1, ledger.RefuseOverlap).send(ledger.OK, pay(10, 20, 1))
	b.pass(time.Hour)
	older, newer := b.begin(1, 3, ledger.RefuseOverlap), b.begin(2, 3, ledger.RefuseOverlap)
	older.send(ledger.OK, ledger.Note("first"))
	b.pass(ledger.Remembered)
	older.send(ledger.OK, pay(10, 20, 9)) // No other file has booked since it began.
	b.pass(ledger.Remembered)
	if p := ask[ledger.FileProgress](b, "ann", ledger.FileQuery(newer.digest)); !p.Unseen {
		t.Errorf("the newer file: %+v", p)
	}
	newer.send(ledger.TooOld, pay(10, 20, 9))
	b.begin(2, 3, ledger.PayAgain)
	newer.send(ledger.OK, pay(10, 20, 9))
}

func TestForgettingWhatWasBookedBeforeAFileBeganDoesNotStopIt(t *testing.T) {
	b := newBankOf(t, 3, nil)
	b.begin(9, 1, ledger.RefuseOverlap).send(ledger.OK, pay(10, 20, 1))
	for i := range 63 { // which fills the block
		b.want(ledger.OK, "ann", ref(fmt.Sprint(i), ledger.Note("")))
	}
	b.pass(ledger.Remembered - time.Hour)
	one, other := b.begin(1, 1, ledger.RefuseOverlap), b.begin(2, 1, ledger.RefuseOverlap)
	other.send(ledger.OK, pay(10, 20, 2))
	b.pass(time.Hour)
	if p := ask[ledger.FileProgress](b, "ann", ledger.FileQuery(one.digest)); p.Forgotten == 0 {
		t.Fatalf("nothing is forgotten: %+v", p)
	}
	one.send(ledger.OK, pay(10, 20, 3))
}

func TestTheSecondReleasesFilesAndTheLedgersAreKeptApart(t *testing.T) {
	const claim = 1 << 63
	b := newBankOf(t, 2, nil)
	b.want(ledger.OK, "house", ledger.Open{Account: claim})
	b.upgradeTo(3)
	b.step.AttachmentSize = claimMemoSize
	b.want(ledger.OK, "bob", ledger.Open{Account: claim + 1})
	for _, name := range []string{"house", "bob"} {
		if p := ask[ledger.FileProgress](b, name, ledger.FileQuery(ledger.Digest{})); p.Forgotten == 0 {
			t.Errorf("the lines of %s pass for known", name)
		}
	}
	b.begin(1, 1, ledger.RefuseOverlap)
	b.want(ledger.Denied, "ann", ledger.Open{Account: claim + 2})
	b.want(ledger.Exists, "ann", ledger.Open{Account: claim})
	b.want(ledger.OK, "ann", ledger.Open{Account: claim + 2, Owner: "ann"})
	b.want(ledger.OK, "ann", ledger.Open{Account: claim - 1})
	b.step.AttachmentSize = 0
	b.want(ledger.OK, "ann", ledger.Open{Account: claim + 3})
}

func TestTheSwitchStopsOnlyAFileThatAClaimMayHaveOverlapped(t *testing.T) {
	b := newBankOf(t, 2, nil)
	b.begin(9, 1, ledger.RefuseOverlap).send(ledger.OK, pay(10, 20, 9))
	b.pass(ledger.Remembered) // so that the name has a floor
	before := b.begin(1, 1, ledger.RefuseOverlap)
	b.want(ledger.OK, "ann", ledger.Open{Account: 1 << 63})
	after := b.begin(2, 3, ledger.RefuseOverlap)
	after.send(ledger.OK, pay(10, 20, 1))
	b.pass(time.Hour)
	b.upgradeTo(3)
	if p := ask[ledger.FileProgress](b, "ann", ledger.FileQuery(ledger.Digest{})); p.Forgotten != b.step.Time {
		t.Errorf("the claimed file's lines pass for known: %+v", p)
	}
	before.send(ledger.TooOld, pay(10, 20, 2))
	after.send(ledger.OK, pay(10, 20, 3))
	b.pass(ledger.Remembered)
	after.send(ledger.TooOld, pay(10, 20, 4))
}

func TestAFileGoesOnAcrossTheSwitchIfNothingIsForgotten(t *testing.T) {
	b := newBankOf(t, 2, nil)
	b.want(ledger.OK, "ann", ledger.Open{Account: 1 << 63})
	f := b.begin(1, 1, ledger.RefuseOverlap)
	b.upgradeTo(3)
	f.send(ledger.OK, pay(10, 20, 1))
}

func TestALineWithoutContentsIsNotCheckedAndIsRemembered(t *testing.T) {
	b := newBankOf(t, 3, nil)
	b.begin(1, 1, ledger.RefuseOverlap).sendAs(ledger.OK, ledger.Digest{}, pay(10, 20, 1))
	next := b.begin(2, 2, ledger.RefuseOverlap)
	next.send(ledger.Overlap, pay(10, 20, 1))
	next.sendAs(ledger.OK, ledger.Digest{}, pay(10, 20, 1))
}

func TestOnlyLinesThatTheLedgerHasBookedAreLost(t *testing.T) {
	b := newBankOf(t, 3, nil)
	b.step.AttachmentSize = claimMemoSize
	b.want(ledger.OK, "ann", ledger.Open{Account: 1 << 63})
	b.begin(1, 1, ledger.RefuseOverlap).send(ledger.OK, pay(10, 20, 1))
	lost := func(file byte) bool { return ask[bool](b, "ann", ledger.LostQuery(ledger.Digest{file})) }
	if lost(2) {
		t.Error("a claim passes for a forgotten line")
	}
	if b.pass(ledger.Remembered); lost(1) || !lost(2) {
		t.Errorf("for the file itself %t, and for another %t", lost(1), lost(2))
	}
}

// Both senders have made their checks before either has a line booked.
func TestALineWithAReferenceIsNotPaidBesideAnEqualOneWithout(t *testing.T) {
	b := newBankOf(t, 3, nil)
	plain, referenced, waived := b.begin(1, 2, ledger.RefuseOverlap), b.begin(2, 6, ledger.RefuseOverlap), b.begin(3, 1, ledger.PayAgain)
	b.want(ledger.OK, "ann", ref("paid", pay(10, 20, 5)))
	plain.send(ledger.OK, pay(10, 20, 5))
	referenced.send(ledger.Overlap, ref("rent", pay(10, 20, 5)))
	referenced.send(ledger.Duplicate, ref("paid", pay(10, 20, 5)))
	b.has(10, 90, 0)
	plain.send(ledger.OK, ref("twin", pay(10, 20, 5)))
	waived.send(ledger.OK, ref("further", pay(10, 20, 5)))
	referenced.sendAs(ledger.OK, ledger.Digest{}, ref("rent", pay(10, 20, 5)))
	referenced.send(ledger.OK, ref("one", pay(10, 20, 1)))
	referenced.send(ledger.OK, ref("another", pay(10, 20, 1)))
	b.has(10, 73, 0)
}
