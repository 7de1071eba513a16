package ledger_test

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"tally/internal/references"
	"tally/internal/references/runs"
	"tally/ledger"
	"tally/machine"
	"tally/verify"
)

const grace = references.GraceMS * time.Millisecond

// hostedBank is a bank with a naive voter, which keeps every run for ever.
type hostedBank struct {
	*bank
	side references.Ledger
	disk map[references.Prefix][]references.Found
}

func newHostedBank(t testing.TB, version uint64, bounds map[string]uint64) *hostedBank {
	b := newBankOf(t, version, bounds)
	h := &hostedBank{b, b.UseRuns(b.Ledger), map[references.Prefix][]references.Found{}}
	h.bound(bounds)
	return h
}

func (h *hostedBank) bound(bounds map[string]uint64) {
	h.terms.Bounds = bounds
	h.Begin(h.terms)
}

func (h *hostedBank) restart() {
	h.bank = h.restored()
	h.side = h.UseRuns(h.Ledger)
	h.Begin(h.terms)
}

// store has two seats write every sealed run.
func (h *hostedBank) store() {
	for _, run := range h.catalog().Runs {
		if run.Stored() {
			continue
		}
		for _, row := range runs.ReadRows(run, h.side.ReadRun) {
			h.disk[row.Prefix()] = append(h.disk[row.Prefix()], references.Found{Run: run.Number, Row: row})
		}
		for _, seat := range []string{"a", "b"} {
			h.side.TakeClaim(&h.step, seat, references.Claim{Number: run.Number, Root: verify.Hash{1}, Time: h.step.Time})
		}
	}
}

func (h *hostedBank) catalog() *references.Catalog {
	return cmp.Or(h.side.Catalog(), &references.Catalog{})
}

func (h *hostedBank) lookUp(prefixes []references.Prefix) *references.Search {
	c := h.catalog()
	slices.Sort(prefixes)
	s, newest := &references.Search{First: c.First, Next: c.First, Prefixes: slices.Compact(prefixes)}, map[references.Key]references.Found{}
	for s.Next < c.Next() && c.Runs[s.Next-c.First].Stored() {
		s.Next++
	}
	for _, p := range s.Prefixes {
		for _, f := range h.disk[p] {
			if f.Run >= s.First {
				newest[f.Row.Key()] = f
			}
		}
	}
	s.Found = slices.SortedFunc(maps.Values(newest), func(a, b references.Found) int { return bytes.Compare(a.Row[:], b.Row[:]) })
	s.Until = c.KeptUntil(s.Next, h.step.Time, h.step.Time)
	return s
}

func (h *hostedBank) search(submitter string, c ledger.Command) *references.Search {
	if keys := h.catalog().Keys; keys != nil && references.Concerns(c.Encode()) {
		return h.lookUp(keys.OfCommand(nil, submitter, c.Encode()))
	}
	return h.lookUp(nil)
}

// searched is want, after a search.
func (h *hostedBank) searched(code ledger.Code, submitter string, c ledger.Command) ledger.Result {
	h.t.Helper()
	h.side.TakeSearch(h.search(submitter, c).Append(nil))
	defer h.side.TakeSearch(nil)
	return h.want(code, submitter, c)
}

// flood pushes all of a name's references out of memory.
func (h *hostedBank) flood(submitter string) {
	h.t.Helper()
	for range 300 {
		h.searched(ledger.OK, submitter, ref(fmt.Sprint("flood ", h.step.Index), ledger.Note("")))
	}
	h.store()
	h.pass(grace)
}

var smallRuns = map[string]uint64{"recent_references": 128}

func TestAReferenceOnDiskIsKnownOnlyByASearchWithoutAGap(t *testing.T) {
	t.Parallel()
	h := newHostedBank(t, 6, smallRuns)
	h.flood("ann")
	bill, early := ref("A", pay(10, 20, 5)), h.search("ann", ref("A", pay(10, 20, 5)))
	h.searched(ledger.OK, "ann", bill)
	first := h.step.Index
	h.flood("ann")
	h.side.TakeSearch(h.search("ann", bill).Append(nil))
	h.restart()
	if got := h.want(ledger.Duplicate, "ann", bill).Entry; got != first {
		t.Errorf("the repeat names entry %d, want %d", got, first)
	}
	h.searched(ledger.ReferenceReused, "ann", dated("A", time.Time{}, pay(10, 20, 5)))
	skipsTheFirst := h.search("ann", bill)
	skipsTheFirst.First, skipsTheFirst.Found = skipsTheFirst.First+1, nil
	for _, s := range [][]byte{nil, {1}, early.Append(nil), skipsTheFirst.Append(nil), h.search("ann", ref("B", pay(10, 20, 5))).Append(nil)} {
		h.side.TakeSearch(s)
		h.want(ledger.TooOld, "ann", bill)
	}
	h.searched(ledger.OK, "ann", ref("B", pay(10, 20, 5)))
	h.want(ledger.OK, "bob", ref("A", pay(20, 30, 1))) // He has nothing on disk.
	h.has(10, 90, 0)

	query := ledger.ReferenceQuery("ann", "A")
	if got := ask[ledger.ReferenceState](h.bank, "ann", query); got != (ledger.ReferenceState{Forgotten: ledger.AnyDate}) {
		t.Errorf("with no search, the answer is %+v", got)
	}
	if got := ask[ledger.ReferenceState](h.bank, "ann", h.searchedQuery(query)); got != (ledger.ReferenceState{Booked: true, Entry: first}) {
		t.Errorf("with a search, the answer is %+v", got)
	}
}

func (h *hostedBank) searchedQuery(query []byte) []byte {
	keys := h.catalog().Keys
	return keys.Searched(query, h.lookUp(keys.OfQuery(nil, machine.Caller{Name: "ann"}, query)))
}

func TestAQueryWhoseSearchWasOvertakenIsNotCalledBad(t *testing.T) {
	t.Parallel()
	h := newHostedBank(t, 6, smallRuns)
	h.flood("ann")
	query := h.searchedQuery(ledger.ReferenceQuery("ann", "A"))
	h.flood("ann")
	if _, err := h.Query(machine.Caller{Name: "ann"}, query); err == nil || errors.Is(err, machine.ErrBadQuery) {
		t.Errorf("the asker is told %v", err)
	}
}

func TestARunLeavesMemoryOnlyAfterTwoSeatsAgreeOnIt(t *testing.T) {
	t.Parallel()
	h := newHostedBank(t, 6, smallRuns)
	for n := range 130 {
		h.want(ledger.OK, "ann", ref(fmt.Sprint(n), ledger.Note("")))
	}
	claim := func(seat string, root byte) {
		h.side.TakeClaim(&h.step, seat, references.Claim{Number: 1, Root: verify.Hash{root}})
	}
	claim("a", 1)
	claim("a", 1)
	claim("b", 2)
	h.pass(time.Hour)
	h.restart()
	claim("c", 2)
	h.pass(grace - time.Millisecond)
	h.want(ledger.Duplicate, "ann", ref("0", ledger.Note("")))
	h.pass(time.Millisecond)
	h.want(ledger.TooOld, "ann", ref("0", ledger.Note("")))
	if root := h.catalog().Runs[0].Root; root != (verify.Hash{2}) {
		t.Errorf("the run's root is %v", root)
	}
}

func TestFloorsAndReturnsOutliveTheUpgradeAndTheRuns(t *testing.T) {
	t.Parallel()
	h, yesterday := newHostedBank(t, 3, map[string]uint64{"references": 128}), today.AddDate(0, 0, -1)
	for n := range 129 {
		h.want(ledger.OK, "ann", dated(fmt.Sprint(n), yesterday, ledger.Note("")))
	}
	bill := ref("A", pay(10, 20, 5))
	back := func(amount int64) ledger.Return {
		return ledger.Return{Payment: ledger.Payment{Submitter: "ann", Reference: bill.Reference, From: 10, To: 20, Amount: 5}, Amount: amount}
	}
	h.want(ledger.OK, "ann", bill)
	h.want(ledger.OK, "bob", back(2))
	h.upgrade()
	h.want(ledger.OK, issuer, ledger.Spend{Owner: "ann", Last: true}) // With no text spent, only the floor stops a repeat.
	h.bound(smallRuns)
	h.flood("ann")
	h.searched(ledger.TooOld, "ann", dated("0", yesterday, ledger.Note("")))
	h.searched(ledger.Duplicate, "ann", dated("100", yesterday, ledger.Note("")))
	h.want(ledger.TooOld, "bob", back(2))
	h.searched(ledger.OK, "bob", back(2))
	h.flood("ann")
	h.searched(ledger.OverLimit, "bob", back(2))

	h.bound(map[string]uint64{"recent_references": 128, "dated": 0})
	h.pass(ledger.Remembered - time.Minute)
	h.searched(ledger.Duplicate, "ann", bill)
	for range 3 {
		h.pass(time.Minute)
	}
	h.searched(ledger.TooOld, "ann", bill)
	h.searched(ledger.NoPayment, "bob", back(1))
	if due, any := h.Due(); any || len(h.catalog().Runs) > 0 {
		t.Errorf("after 90 days, %d runs are left, and work is due at %d", len(h.catalog().Runs), due)
	}
}

func TestALineIsStoppedByAnotherSpellingOnDisk(t *testing.T) {
	t.Parallel()
	h := newHostedBank(t, 6, smallRuns)
	h.want(ledger.OK, "ann", ref("000417", pay(10, 20, 5)))
	paid, line := h.step.Index, ref("417", pay(10, 20, 5))
	h.flood("ann")
	query, _ := ledger.OverlapQuery("june", []ledger.Command{line})
	answer, err := h.Query(machine.Caller{Name: "ann"}, h.searchedQuery(query))
	if got, _ := ledger.ParseLines(answer, 1); err != nil || got[0] != paid {
		t.Errorf("the query names entry %d, want %d: %v", got[0], paid, err)
	}
	h.want(ledger.OK, "ann", ledger.BeginRun{Batch: "june", Run: 1, Lines: 1})
	h.searched(ledger.Overlap, "ann", ledger.RunLine{Run: 1, Turn: 1, Place: 1, Command: line})
}

func TestALedgerInsideAnotherMachineKeepsNoRuns(t *testing.T) {
	t.Parallel()
	b := newBankOf(t, 6, smallRuns)
	if b.UseRuns(b) != nil {
		t.Fatal("it offers runs")
	}
	b.Begin(b.terms)
	for _, code := range []ledger.Code{ledger.OK, ledger.Duplicate} {
		for n := range 500 {
			b.want(code, "ann", ref(fmt.Sprint(n), ledger.Note("")))
		}
	}
}

// TestRandomSearchesNeverBookTwice delays and reorders commands with their searches, some far past their time. Odd seeds have bounds
// that forget. With the others, every search that has not expired must give the result of a ledger that has all in memory.
// The last seeds also send undated references and texts under other dates, and forget only now and then.
func TestRandomSearchesNeverBookTwice(t *testing.T) {
	t.Parallel()
	seen := map[ledger.Code]int{}
	for seed := range uint64(20) {
		(&searchStory{random: rand.New(rand.NewPCG(seed, 0)), forgets: seed%2 == 1, mixed: seed >= 12, seen: seen, left: map[ledger.Payment]int64{}}).tell(t)
	}
	for _, code := range []ledger.Code{ledger.OK, ledger.Duplicate, ledger.TooOld, ledger.OverLimit, ledger.NoPayment} {
		if seen[code] < 100 {
			t.Errorf("only %d results were %v", seen[code], code)
		}
	}
}

type searchStory struct {
	random  *rand.Rand
	forgets bool
	mixed   bool
	seen    map[ledger.Code]int
	paid    []ledger.Payment
	left    map[ledger.Payment]int64 // to return
}

type searchedCommand struct {
	submitter string
	command   ledger.Command
	payment   ledger.Payment
	search    *references.Search
}

func (s *searchStory) tell(t *testing.T) {
	nodes, plain := []*hostedBank{newHostedBank(t, 6, smallRuns), newHostedBank(t, 6, smallRuns)}, newBankOf(t, 6, nil)
	for _, b := range []*bank{nodes[0].bank, nodes[1].bank, plain} {
		b.want(ledger.OK, issuer, ledger.Legs{pay(1, 10, 1e9), pay(1, 20, 1e9)})
	}
	var late []searchedCommand
	for range 8000 {
		next := s.draw(nodes[0])
		if s.random.IntN(5) == 0 {
			if late = append(late, next); len(late) < 30 {
				continue
			}
			i := s.random.IntN(len(late))
			next, late = late[i], slices.Delete(slices.Clone(late), i, i+1)
		}
		s.apply(t, nodes, plain, next)
		event, pause := s.random.IntN(1000), time.Duration(s.random.Int64N(int64(grace)))
		bounds := map[string]uint64{"recent_references": 128 << s.random.IntN(3)}
		if s.forgets {
			bounds["references"], bounds["dated"] = 64<<s.random.IntN(6), 0
		}
		if s.mixed && s.random.IntN(2) == 0 {
			bounds["dated"], bounds["undated"] = 64, 64
		}
		for i, h := range nodes {
			switch {
			case event < 30:
				h.store()
			case event < 60:
				h.pass(pause)
			case event < 62:
				h.bound(bounds)
			case event < 64 && s.forgets:
				h.pass(ledger.Remembered / 2)
			case event > 995 && i == 1:
				h.restart()
			}
			h.step.Time++
		}
	}
	if !bytes.Equal(stateOf(t, nodes[0].Ledger), stateOf(t, nodes[1].Ledger)) {
		t.Error("a node that has started from snapshots has another state")
	}
}

func (s *searchStory) draw(h *hostedBank) (c searchedCommand) {
	p := ledger.Payment{Submitter: "ann", From: 10, To: 30, Amount: 5}
	if s.random.IntN(4) == 0 {
		p.Submitter, p.From = "bob", 20
	}
	p.Reference = ledger.Reference{Text: fmt.Sprint(s.random.Uint64()), Date: time.UnixMilli(h.step.Time + 100_000*int64(s.random.IntN(30)/29)).UTC()}
	if s.mixed && s.random.IntN(3) == 0 {
		p.Reference.Date = time.Time{}
	}
	kind := s.random.IntN(4)
	if n := len(s.paid); kind >= 2 && n > 0 {
		p = s.paid[(n-1-s.random.IntN(min(n, 800)))/16*16]
	}
	if s.mixed && !s.forgets && kind == 2 && s.random.IntN(4) == 0 {
		p.Reference.Date = time.UnixMilli(h.step.Time).UTC()
	}
	c = searchedCommand{submitter: p.Submitter, command: ledger.Referenced{Reference: p.Reference, Command: pay(p.From, p.To, p.Amount)}, payment: p}
	if kind == 3 {
		c.submitter, c.command = "house", ledger.Return{Payment: p, Amount: 1 + 4*int64(min(1, s.random.IntN(5)))*min(1, 5-s.left[p])}
	}
	c.search = h.search(c.submitter, c.command)
	return c
}

func (s *searchStory) apply(t *testing.T, nodes []*hostedBank, plain *bank, c searchedCommand) {
	var raw []byte
	for _, h := range nodes {
		h.side.TakeSearch(c.search.Append(nil))
		raw = h.execute(c.submitter, c.command.Encode())
	}
	got, _ := ledger.ParseResult(raw)
	s.seen[got.Code]++
	if !s.forgets && (got.Code != ledger.TooOld || nodes[0].step.Time < c.search.Until) {
		plain.step.Index, plain.step.Time = nodes[0].step.Index-1, nodes[0].step.Time
		if want := plain.execute(c.submitter, c.command.Encode()); !bytes.Equal(raw, want) {
			t.Fatalf("%s is %x, and %x with all in memory", ledger.Describe(c.command), raw, want)
		}
	}
	left, booked := s.left[c.payment]
	switch back, isReturn := c.command.(ledger.Return); {
	case got.Code != ledger.OK:
	case isReturn && back.Amount > left, !isReturn && booked:
		t.Fatalf("%s has moved money twice", ledger.Describe(c.command))
	case isReturn:
		s.left[c.payment] -= back.Amount
	default:
		s.left[c.payment], s.paid = c.payment.Amount, append(s.paid, c.payment)
	}
}

// BenchmarkRuns books references at the default bounds, once runs come and go, and tells the memory that they take.
func BenchmarkRuns(b *testing.B) {
	for name, version := range map[string]uint64{"version 3": 3, "version 6": 6} {
		b.Run(name, func(b *testing.B) {
			before, h := heap(), newHostedBank(b, version, nil)
			var took time.Duration
			const perRound = 1 << 20
			rounds := map[uint64]int{3: 18, 6: 8}[version] // The last is timed.
			for round := range rounds {
				commands := make([][]byte, perRound)
				for i := range commands {
					n := round*perRound + i
					commands[i] = dated(strconv.Itoa(n), today.Add(time.Duration(n)*time.Millisecond), pay(1, 10, 1)).Encode()
				}
				began := time.Now()
				for i, command := range commands {
					if c := h.side.Catalog(); c != nil && i%8 == 0 {
						paused, s := time.Now(), references.Search{Next: c.Next()}
						for _, command := range commands[i : i+8] {
							s.Prefixes = c.Keys.OfCommand(s.Prefixes, issuer, command)
						}
						slices.Sort(s.Prefixes)
						began = began.Add(time.Since(paused)) // That is one voter's work.
						h.side.TakeSearch(s.Append(nil))
						h.side.TakeClaim(&h.step, strconv.Itoa(i%16), references.Claim{Number: c.Next() - 1, Root: verify.Hash{1}})
					}
					if result := h.execute(issuer, command); result[1] != byte(ledger.OK) {
						b.Fatalf("a result is %x", result)
					} else if i%40_000 == 0 {
						h.pass(time.Second)
					}
				}
				took = time.Since(began)
			}
			b.ReportMetric(float64(took)/perRound, "ns/op")
			b.ReportMetric(float64(heap()-before)/1e6, "MB")
			h.has(10, 100+int64(rounds)*perRound, 0)
		})
	}
}

// A payment can be in an old run, and again in the window with its returns. The second must never be forgotten while the first counts.
func TestNoSearchReturnsAPaymentWhoseReturnsAreForgotten(t *testing.T) {
	t.Parallel()
	for _, runsGoFirst := range []bool{false, true} {
		h, bill := newHostedBank(t, 6, smallRuns), ref("A", pay(10, 20, 5))
		back := ledger.Return{Payment: ledger.Payment{Submitter: "ann", Reference: bill.Reference, From: 10, To: 20, Amount: 5}, Amount: 5}
		h.flood("ann")
		h.searched(ledger.OK, "ann", bill)
		h.flood("ann")
		early := h.search("bob", back)
		h.searched(ledger.OK, "bob", back)
		if h.bound(map[string]uint64{"references": 64, "dated": 0}); runsGoFirst {
			h.pass(time.Millisecond)
		}
		for _, name := range []string{"bob", "house"} { // Each takes one of ann's blocks.
			h.want(ledger.OK, name, ref("B", ledger.Note("")))
		}
		early.Next = h.catalog().Next()
		h.side.TakeSearch(early.Append(nil))
		if result, _ := ledger.ParseResult(h.execute("bob", back.Encode())); result.Code == ledger.OK {
			t.Errorf("with the runs forgotten first (%v), the payment was returned twice", runsGoFirst)
		}
	}
}

func TestAReturnThatHasWaitedForApprovalFindsItsPaymentOnDisk(t *testing.T) {
	t.Parallel()
	h, bill := newHostedBank(t, 6, smallRuns), ref("A", pay(10, 20, 5))
	h.step.IDTime = h.step.Time
	h.want(ledger.OK, "bob", ledger.Approver{Account: 20, Name: "ann", Threshold: 1, Timeout: 24 * time.Hour})
	h.want(ledger.OK, "ann", bill)
	h.flood("ann")
	back := ref("B", ledger.Return{Payment: ledger.Payment{Submitter: "ann", Reference: bill.Reference, From: 10, To: 20, Amount: 5}, Amount: 5})
	entry := h.searched(ledger.Waiting, "bob", back).Entry
	h.searched(ledger.OK, "ann", ledger.Approve{Entry: entry, Submitter: "bob", Command: back})
}
