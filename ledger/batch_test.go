package ledger_test

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"tally/ledger"
	"tally/machine"
)

// run is one run of a batch, which sends its lines in turn.
type run struct {
	*bank
	owner string
	begin ledger.BeginRun
	done  uint32
}

func namesOf(lines []ledger.Command) (names []ledger.Digest) {
	for _, line := range lines {
		names = append(names, ledger.LineName(line))
	}
	return names
}

func (b *bank) query(owner string, query []byte) []byte {
	b.t.Helper()
	answer, err := b.Query(machine.Caller{Name: owner}, query)
	if err != nil {
		b.t.Fatal(err)
	}
	return answer
}

func (b *bank) batch(owner, name string) ledger.BatchState {
	return ask[ledger.BatchState](b, owner, ledger.BatchQuery(name, ledger.Digest{}))
}

func (b *bank) booked(owner, batch string, skip uint32) (all []ledger.BookedLine) {
	b.t.Helper()
	for {
		page, err := ledger.ParseBookedLines(b.query(owner, ledger.BookedLinesQuery(batch, skip+uint32(len(all)))))
		if err != nil {
			b.t.Fatal(err)
		}
		if all = append(all, page...); len(page) < ledger.MaxBookedLines {
			return all
		}
	}
}

func (b *bank) overlaps(owner, batch string, lines ...ledger.Command) []uint64 {
	b.t.Helper()
	query, taken := ledger.OverlapQuery(batch, lines)
	entries, err := ledger.ParseLines(b.query(owner, query), taken)
	if err != nil {
		b.t.Fatal(err)
	}
	return entries
}

// plan takes one line out of a file for each that is booked, as a sender does. The chain has only those that it finds.
func (b *bank) plan(owner, batch string, file ...ledger.Command) (_ *run, left []ledger.Command) {
	begin := ledger.BeginRun{Batch: batch, Run: b.step.Index, File: ledger.FileDigest(namesOf(file))}
	if b.terms.Version >= 5 { // It has found no equal payment from before its batch began.
		begin.Compared = cmp.Or(b.batch(owner, batch).Began, b.step.Index+1)
	}
	names, left := namesOf(file), slices.Clone(file)
	for _, line := range b.booked(owner, batch, 0) {
		if i := slices.Index(names, line.Name); i >= 0 {
			begin.Paid, names, left = ledger.Chain(begin.Paid, line.Name), slices.Delete(names, i, i+1), slices.Delete(left, i, i+1)
		}
	}
	begin.Lines = uint32(len(left))
	return &run{bank: b, owner: owner, begin: begin}, left
}

// start begins a run of ann's.
func (b *bank) start(want ledger.Code, batch string, waived uint64, file ...ledger.Command) *run {
	b.t.Helper()
	r, _ := b.plan("ann", batch, file...)
	if r.begin.Waived = waived; b.terms.Version >= 5 {
		r.begin.Compared = max(r.begin.Compared, waived)
	}
	b.want(want, "ann", r.begin)
	return r
}

func (r *run) next(c ledger.Command) ledger.RunLine {
	r.done++
	return ledger.RunLine{Run: r.begin.Run, Turn: r.done, Command: c}
}

func (r *run) send(want ledger.Code, lines ...ledger.Command) (last ledger.Result) {
	r.t.Helper()
	for _, c := range lines {
		if last = r.want(want, r.owner, r.next(c)); last.Done != r.done {
			r.t.Fatalf("line %d has left the run at %d", r.done, last.Done)
		}
	}
	return last
}

// richBank has a million more in ann's account 10 and bob's 20.
func richBank(t testing.TB, bounds map[string]uint64) *bank {
	return richBankOf(t, ledger.New(issuer).Version(), bounds)
}

func richBankOf(t testing.TB, version uint64, bounds map[string]uint64) *bank {
	b := newBankOf(t, 3, bounds)
	b.want(ledger.OK, issuer, ledger.Legs{pay(1, 10, 1e6), pay(1, 20, 1e6)})
	b.upgradeTo(version)
	return b
}

// bills are payments of ann's, with the amounts from first on.
func bills(first, count int64) (file []ledger.Command) {
	for amount := range count {
		file = append(file, pay(10, 20, first+amount))
	}
	return file
}

func TestABatchIsFinishedAfterAnEditOfItsUnpaidLinesYearsLater(t *testing.T) {
	t.Parallel()
	b := newBank(t, map[string]uint64{"references": 64, "closed_lines": 64})
	five, seven, huge := pay(10, 20, 5), pay(10, 30, 7), pay(10, 20, 500)
	first := b.start(ledger.OK, "feb", 0, five, huge, five, five, seven)
	first.send(ledger.OK, five)
	first.send(ledger.Overdraft, huge)
	first.send(ledger.OK, five)
	b.pass(1000 * 24 * time.Hour)
	b = b.restored()
	first.bank = b

	b.start(ledger.BatchChanged, "feb", 0, five, seven, pay(10, 20, 6)) // one of the paid lines is changed
	b.start(ledger.BatchChanged, "feb", 0)
	mended := []ledger.Command{seven, five, pay(10, 20, 50), ledger.Transfer{From: 10, To: 20, Amount: 5, Payee: "bob"}, five}
	second, left := b.plan("ann", "feb", mended...)
	b.want(ledger.OK, "ann", second.begin)
	b.want(ledger.Displaced, "ann", first.next(five))
	second.send(ledger.OK, left...)
	b.has(10, 100-15-7-50, 0)
	if state := b.batch("ann", "feb"); state.Open || state.Booked != 5 {
		t.Errorf("the finished batch: %+v", state)
	}

	longer, left := b.plan("ann", "feb", append(mended, five)...)
	b.want(ledger.OK, "ann", longer.begin)
	longer.send(ledger.OK, left...)
	b.has(10, 100-20-7-50, 0)
}

func TestALineTakesItsTurnOnce(t *testing.T) {
	t.Parallel()
	b, file := newBank(t, nil), bills(1, 2)
	r := b.start(ledger.OK, "feb", 0, file...)
	one, two := r.next(file[0]), r.next(file[1])
	b.want(ledger.OutOfTurn, "ann", two)
	b.want(ledger.Displaced, "bob", one)
	b.want(ledger.OK, "ann", one)
	if again := b.want(ledger.OK, "ann", r.begin); again.Done != 1 {
		t.Errorf("a BeginRun that is sent twice has set the run back to %d", again.Done)
	}
	b.want(ledger.Invalid, "ann", ledger.BeginRun{Batch: "mar", Run: r.begin.Run, Lines: 1})
	b.want(ledger.OutOfTurn, "ann", one)
	b.want(ledger.OK, "ann", two)
	b.want(ledger.OutOfTurn, "ann", two)
	b.want(ledger.OutOfTurn, "ann", r.next(pay(10, 20, 9)))
	b.has(10, 97, 0)

	// A BeginRun that was held up cannot bring its lines back.
	b.start(ledger.OK, "feb", 0, file...)
	b.want(ledger.BatchChanged, "ann", r.begin)
}

func TestAnEqualPaymentStopsALineUnlessBothHaveReferences(t *testing.T) {
	t.Parallel()
	bill := pay(10, 20, 7)
	hold := ledger.Hold{From: 10, To: 20, Amount: 7, Timeout: time.Hour}
	for name, c := range map[string]struct {
		earlier, line ledger.Command
		want          ledger.Code
	}{
		"neither has one":        {bill, bill, ledger.Overlap},
		"only the line has one":  {bill, ref("A", bill), ledger.Overlap},
		"only the other has one": {ref("A", bill), bill, ledger.Overlap},
		"they have two":          {ref("A", bill), ref("B", bill), ledger.OK},
		"they share one":         {ref("A", bill), ref("A", bill), ledger.Duplicate},
		"it has lost its zeros":  {ref("000417", bill), ref("417", bill), ledger.Overlap},
		"it has its zeros back":  {ref("417", bill), ref("000417", bill), ledger.Overlap},
		"it has fewer zeros":     {ref("000", bill), ref("00", bill), ledger.Overlap},
		"another padded number":  {ref("000417", bill), ref("000418", bill), ledger.OK},
		"zeros before a letter":  {ref("0A", bill), ref("A", bill), ledger.OK},
		"zeros, and another sum": {ref("0417", pay(10, 20, 8)), ref("417", bill), ledger.OK},
		"a payee":                {ledger.Transfer{From: 10, To: 20, Amount: 7, Payee: "bob"}, bill, ledger.Overlap},
		"an earlier leg":         {ledger.Legs{pay(10, 30, 1), bill}, bill, ledger.Overlap},
		"a leg of the line":      {bill, ledger.Legs{pay(10, 30, 1), bill}, ledger.Overlap},
		"a hold":                 {ref("A", hold), bill, ledger.Overlap},
		"another amount":         {pay(10, 20, 8), bill, ledger.OK},
		"another payee":          {pay(10, 30, 7), bill, ledger.OK},
	} {
		for _, way := range []string{"by hand before", "by hand since", "by a batch before", "by a batch since"} {
			t.Run(name+", "+way, func(t *testing.T) {
				b := newBank(t, nil)
				var r *run
				if way == "by hand since" || way == "by a batch since" {
					r = b.start(ledger.OK, "feb", ^uint64(0), c.line, ledger.Note("end"))
				}
				if way == "by hand before" || way == "by hand since" {
					b.want(ledger.OK, "ann", c.earlier)
				} else {
					b.start(ledger.OK, "other", 0, c.earlier).send(ledger.OK, c.earlier)
				}
				paid := b.step.Index
				if r == nil {
					r = b.start(ledger.OK, "feb", paid, c.line, ledger.Note("end"))
				}
				r.bank = b.restored()
				foreseen := r.overlaps("ann", "feb", c.line)[0]
				if got := r.send(c.want, c.line).Entry; c.want != ledger.OK && got != paid || (foreseen == paid) != (c.want == ledger.Overlap) {
					t.Errorf("entry %d paid it, the query names %d, and the result %d", paid, foreseen, got)
				}
				if c.want == ledger.Overlap {
					r.start(ledger.OK, "feb", paid+1, c.line).send(ledger.OK, c.line)
				}
			})
		}
	}
}

func TestALinesOwnNoteHidesNoOtherPayment(t *testing.T) {
	t.Parallel()
	b, bill := newBank(t, nil), pay(10, 20, 7)
	b.want(ledger.OK, "ann", ref("by hand", bill))
	r := b.start(ledger.OK, "feb", 0, ref("A", bill), ref("B", bill), bill)
	r.send(ledger.OK, ref("A", bill), ref("B", bill))
	r.send(ledger.Overlap, bill)
}

func TestAnotherOwnersPaymentStopsNothing(t *testing.T) {
	t.Parallel()
	b, bill := newBank(t, nil), pay(10, 20, 7)
	b.want(ledger.OK, "ann", ledger.Mandate{Account: 10, Name: "bob", Limit: 7})
	b.want(ledger.OK, "bob", bill)
	b.start(ledger.OK, "feb", 0, bill).send(ledger.OK, bill)
	if state := b.batch("bob", "feb"); state.Began != 0 || b.booked("bob", "feb", 0) != nil {
		t.Errorf("bob sees ann's batch: %+v", state)
	}
}

func TestAFileUnderAnotherNameNeedsAWaiverForGood(t *testing.T) {
	t.Parallel()
	b, file := richBankOf(t, 5, map[string]uint64{"closed_lines": 64}), bills(1, 3)
	b.start(ledger.OK, "never sent", 0, file...)
	b.start(ledger.OK, "feb", 0, file...).send(ledger.OK, file...)
	began := b.batch("ann", "feb").Began
	b.start(ledger.OK, "filler", 0, bills(10, 200)...).send(ledger.OK, bills(10, 200)...)
	b = b.restored()
	if state := b.batch("ann", "feb"); state.Unlisted != 3 || b.overlaps("ann", "february", file[0])[0] != 0 {
		t.Fatalf("its lines are still known: %+v", state)
	}
	slices.Reverse(file)
	if twin := ask[ledger.BatchState](b, "ann", ledger.BatchQuery("february", ledger.FileDigest(namesOf(file)))).Twin; twin != began {
		t.Errorf("its twin began at %d, want %d", twin, began)
	}
	b.start(ledger.Overlap, "february", began, file...)
	b.start(ledger.Overlap, "never sent", 0, file...)
	b.start(ledger.BatchChanged, "feb", 0, file...)
	b.start(ledger.OK, "march", began+1, file...).send(ledger.OK, file...)
}

func TestABatchDoesNotGoOnBlindlyOncePaymentsSinceAreForgotten(t *testing.T) {
	t.Parallel()
	b, file := richBankOf(t, 5, map[string]uint64{"payments": 256}), bills(1, 2)
	b.start(ledger.OK, "feb", 0, file...).send(ledger.OK, file[0])
	b.want(ledger.OK, "ann", file[1])
	for amount := range int64(1000) {
		b.want(ledger.OK, "bob", pay(20, 30, 1+amount))
	}
	b.start(ledger.OK, "feb", 0, file...).send(ledger.Overlap, file[1]) // Another's flood costs ann nothing.
	for _, c := range bills(10, 300) {
		b.want(ledger.OK, "ann", c)
	}
	forgotten := b.batch("ann", "feb").Forgotten
	b.start(ledger.TooOld, "feb", forgotten, file...)
	b.start(ledger.OK, "feb", forgotten+1, file...).send(ledger.OK, file[1])
}

func TestOpenLinesAreBoundedUntilABatchIsClosed(t *testing.T) {
	t.Parallel()
	b, file := richBankOf(t, 5, map[string]uint64{"open_lines": 512, "closed_lines": 64, "files": 3}), bills(1, 256)
	b.start(ledger.Full, "feb", 0, bills(1, 257)...)
	b.start(ledger.OK, "feb", 0, file...).send(ledger.OK, file[:255]...)
	b = b.restored()
	b.start(ledger.Full, "mar", 0, bills(1000, 1)...)
	b.want(ledger.OK, "bob", ledger.BeginRun{Batch: "his own", Run: 1, Lines: 128, Compared: b.step.Index})
	legs := ledger.Legs{pay(10, 30, 1), pay(10, 30, 2)}
	r := b.start(ledger.OK, "feb", 0, append(file[:255:255], legs)...)
	r.send(ledger.Full, legs)

	open, err := ledger.ParseOpenBatches(b.query("ann", ledger.OpenBatchesQuery(0)))
	if want := []ledger.OpenBatch{{Name: "feb", Began: b.batch("ann", "feb").Began, Booked: 255}}; err != nil || !slices.Equal(open, want) {
		t.Errorf("the open batches are %v, want %v (%v)", open, want, err)
	}
	b.want(ledger.NoBatch, "bob", ledger.CloseBatch{Batch: "feb"})
	b.want(ledger.OK, "ann", ledger.CloseBatch{Batch: "feb"})
	b.want(ledger.Displaced, "ann", r.next(legs))
	b.start(ledger.OK, "mar", 0, bills(1000, 256)...).send(ledger.OK, bills(1000, 256)...)
	b.start(ledger.BatchChanged, "feb", 0, file...) // Its list is forgotten, and its chain is not.
	b.start(ledger.OK, "apr", 0)
	b.start(ledger.Full, "may", 0)
}

func TestBookedLinesAreListedInPagesWhateverTheirLegs(t *testing.T) {
	t.Parallel()
	listInPages(t, richBankOf(t, 5, nil))
	listInPages(t, richBankOf(t, 6, nil))
}

func listInPages(t *testing.T, b *bank) {
	file := slices.Repeat([]ledger.Command{pay(10, 20, 1)}, ledger.MaxBookedLines+70)
	file[3], file[64], file[65] = slices.Repeat(ledger.Legs{pay(10, 30, 1)}, 200), ledger.Note("part two"), ledger.Legs{pay(10, 30, 1), pay(10, 30, 2)}
	if b.terms.Version >= 6 { // A note takes no reference, and so is no line.
		file[64] = pay(10, 20, 2)
		file = invoices("A", file)
	}
	b.start(ledger.OK, "feb", 0, file...).send(ledger.OK, file...)
	first, names := b.step.Index+1-uint64(len(file)), namesOf(file)
	for _, skip := range []int{0, 3, 4, 65, 71, len(file) - 1, len(file), len(file) + 1} {
		lines := b.booked("ann", "feb", uint32(skip))
		if len(lines) != max(0, len(file)-skip) {
			t.Fatalf("%d lines after %d", len(lines), skip)
		}
		for i, line := range lines {
			if line != (ledger.BookedLine{Name: names[skip+i], Entry: first + uint64(skip+i)}) {
				t.Fatalf("line %d after %d is %+v", i, skip, line)
			}
		}
	}
}

func TestVersion4EndsTheFilesOfVersion3AndKnowsTheirLines(t *testing.T) {
	t.Parallel()
	b, digest := newBankOf(t, 3, nil), ledger.Digest(sha256.New().Sum(nil))
	for _, c := range []ledger.Command{
		ledger.BeginRun{Batch: "feb", Run: 1}, ledger.RunLine{Command: pay(10, 20, 1)}, ledger.CloseBatch{Batch: "feb"},
		ledger.Void{Hold: ledger.HoldID{Reference: "H", Placer: "ann"}}, ref("R", ledger.Post{Hold: ledger.HoldID{Reference: "H", Placer: "ann"}}),
	} {
		if result := b.execute("ann", c.Encode()); !slices.Equal(result, ledger.Result{Code: ledger.Malformed}.Encode()) {
			t.Errorf("version 3 answers %s with %x", ledger.Describe(c), result)
		}
	}
	b.want(ledger.Invalid, "ann", dated("R", time.Time{}, pay(10, 20, 1)))
	if _, err := b.Query(machine.Caller{Name: "ann"}, ledger.BatchQuery("feb", digest)); !errors.Is(err, machine.ErrBadQuery) {
		t.Errorf("version 3 answers a BatchQuery with %v", err)
	}
	b.begin(9, binary.BigEndian.Uint32(digest[:])|1, ledger.RefuseOverlap)
	old := b.begin(1, 2, ledger.PayAgain)
	old.send(ledger.OK, pay(10, 20, 1))

	b.upgradeTo(5)
	b = b.restored()
	old.bank = b
	old.send(ledger.Denied, pay(10, 20, 2))
	b.want(ledger.Denied, "ann", ledger.BeginFile{File: digest, Round: 1, Lines: 1})
	if done := ask[ledger.FileProgress](b, "ann", ledger.FileQuery(old.digest)).Done; done != 1 {
		t.Errorf("the old file is at line %d", done)
	}
	if !ask[bool](b, "ann", ledger.BoundFileQuery(digest)) || ask[bool](b, "bob", ledger.BoundFileQuery(digest)) || ask[bool](b, "ann", ledger.BoundFileQuery(ledger.Digest{7})) {
		t.Error("the file that had a name is not the only one that is found")
	}
	r := b.start(ledger.OK, "the same", 0, bills(1, 2)...)
	r.send(ledger.Overlap, pay(10, 20, 1))
	r.send(ledger.OK, pay(10, 20, 2))
}

func TestAnOpenIsNotDeniedForTheLengthOfItsMemo(t *testing.T) {
	t.Parallel()
	b := newBankOf(t, 3, nil)
	b.begin(1, 1, ledger.RefuseOverlap)
	b.step.AttachmentSize = claimMemoSize
	b.want(ledger.Denied, "ann", ledger.Open{Account: 1 << 63})
	b.upgrade()
	b.want(ledger.OK, "ann", ledger.Open{Account: 1 << 63})
}

func TestAnUndatedReferenceIsNeverForgottenWithinItsBound(t *testing.T) {
	t.Parallel()
	b := richBank(t, map[string]uint64{"references": 64, "undated": 256})
	undated := func(i int) ledger.Referenced { return dated(fmt.Sprint("U", i), time.Time{}, pay(10, 20, 2)) }
	for i := range 64 {
		b.want(ledger.OK, "ann", undated(i))
		b.want(ledger.OK, "ann", ref(fmt.Sprint(i), pay(10, 20, 1)))
	}
	b.want(ledger.OK, "ann", dated("later", today.Add(time.Second), pay(10, 20, 1)))
	b.want(ledger.TooOld, "ann", ref("0", pay(10, 20, 1)))
	for i := range 64 {
		b.want(ledger.OK, "ann", undated(64+i))
	}
	b.pass(10 * ledger.Remembered)
	b = b.restored()
	b.want(ledger.Full, "ann", undated(128))
	b.want(ledger.OK, "bob", dated("U0", time.Time{}, pay(20, 10, 1)))
	b.want(ledger.Duplicate, "ann", undated(0))
	b.want(ledger.ReferenceReused, "ann", dated("U1", time.Time{}, pay(10, 20, 3)))
	b.want(ledger.OK, "bob", ledger.Return{Payment: ledger.Payment{Submitter: "ann", Reference: undated(2).Reference, From: 10, To: 20, Amount: 2}, Amount: 2})
}

// The first of them builds the index of payments by hand, which the race detector watches.
func TestManyQueriesCompareLinesAtOnce(t *testing.T) {
	t.Parallel()
	b, file := richBank(t, nil), bills(1, 300)
	for _, c := range file {
		b.want(ledger.OK, "ann", c)
	}
	var asking sync.WaitGroup
	for range 8 {
		asking.Go(func() {
			if entries := b.overlaps("ann", "feb", file...); slices.Contains(entries, 0) || entries[len(file)-1] != b.step.Index {
				t.Errorf("the payments are in the entries %v", entries)
			}
		})
	}
	asking.Wait()
}
