package bulk

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tally/client"
	"tally/internal/ops/bulkfile"
	"tally/ledger"
	"tally/machine"
	"tally/verify"
)

const user = "ann"

var newest = ledger.New(user).Version()

// world is the real ledger, with a log in place of a cluster. Its user is the issuer, and account 1 issues.
type world struct {
	t *testing.T

	receipts, memos sync.Map
	idsBehind       time.Duration // the log's time, or zero for ids that the ledger does not see

	mu      sync.Mutex
	ledger  *ledger.Ledger
	terms   machine.Terms
	log     [][]byte
	events  []event
	now     time.Time
	paid    map[uint64][]booking // to each account
	booked  []client.Movement
	history map[uint64][]int  // each account's places among those
	heldFor map[string]uint64 // each hold's credited account
	opened  map[uint64]bool
	results map[ledger.Code]int
	read    int               // bytes of answers
	batchOf map[uint64]string // each run's
}

// booking is a transfer that was booked, by a batch or else by hand.
type booking struct {
	ledger.Command
	amount int64
	batch  string
}

func emptyWorld(t *testing.T) *world {
	return &world{
		t: t, ledger: ledger.New(user), log: make([][]byte, 10), now: time.Date(2027, 1, 5, 0, 0, 0, 0, time.UTC), terms: machine.Terms{Version: 1},
		paid: map[uint64][]booking{}, opened: map[uint64]bool{}, results: map[ledger.Code]int{}, batchOf: map[uint64]string{},
		history: map[uint64][]int{}, heldFor: map[string]uint64{},
	}
}

func newWorld(t *testing.T, version uint64) *world {
	w := emptyWorld(t)
	w.begin(version, nil)
	w.must(ledger.Open{Account: 1, Issuing: true}, ledger.Open{Account: 2, Count: 200})
	return w
}

// event is what happened at an index.
type event struct {
	index  int
	replay func(*world)
}

func (w *world) record(replay func(*world)) { w.events = append(w.events, event{len(w.log), replay}) }

// successor has lost all but so many events, and gives their indexes to others.
func (w *world) successor(kept int) *world {
	next := emptyWorld(w.t)
	for _, e := range w.events[:kept] {
		next.log = append(next.log, make([][]byte, e.index-len(next.log))...)
		e.replay(next)
	}
	return next
}

// begin puts a version and bounds in force.
func (w *world) begin(version uint64, bounds map[string]uint64) {
	w.record(func(w *world) { w.begin(version, bounds) })
	w.terms = machine.Terms{Version: version, Previous: w.terms.Version, Index: uint64(len(w.log)), Time: w.now.UnixMilli(), Bounds: bounds}
	w.ledger.Begin(w.terms)
	w.log = append(w.log, nil)
}

func (w *world) pass(d time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.record(func(w *world) { w.pass(d) })
	w.now = w.now.Add(d)
	w.ledger.Tick(&machine.Step{Index: uint64(len(w.log)), Time: w.now.UnixMilli()})
	w.log = append(w.log, nil)
}

func (w *world) apply(data []byte) (client.Receipt, ledger.Code) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.record(func(w *world) { w.apply(data) })
	w.now = w.now.Add(time.Millisecond)
	step := machine.Step{Index: uint64(len(w.log)), Time: w.now.UnixMilli()}
	if w.idsBehind != 0 {
		step.IDTime = w.now.Add(-w.idsBehind).UnixMilli()
	}
	raw := append([]byte(nil), w.ledger.Execute(&step, user, data)...)
	w.log = append(w.log, data)
	result, _ := ledger.ParseResult(raw)
	if w.results[result.Code]++; result.Code == ledger.OK {
		command, _ := ledger.ParseCommand(data)
		w.note(command, "")
		m := client.Movement{Step: ledger.Step{Command: command}}
		m.Index, m.Entry = step.Index, verify.Entry{Submitter: user, Command: data}
		for _, line := range step.Lines {
			for account := line.Account; line.Covers(account); account++ {
				w.history[account] = append(w.history[account], len(w.booked))
			}
		}
		w.booked = append(w.booked, m)
	}
	return client.Receipt{Index: step.Index, Result: raw}, result.Code
}

func (w *world) note(command ledger.Command, batch string) {
	switch c := command.(type) {
	case ledger.BeginRun:
		w.batchOf[c.Run] = c.Batch
	case ledger.RunLine:
		w.note(c.Command, w.batchOf[c.Run])
	case ledger.Open:
		w.opened[c.Account] = true
	case ledger.Legs:
		for _, leg := range c {
			w.note(leg, batch)
		}
	default:
		switch plain, reference := ledger.Unwrap(c); t := plain.(type) {
		case ledger.Transfer:
			w.paid[t.To] = append(w.paid[t.To], booking{c, t.Amount, batch})
		case ledger.Hold:
			w.heldFor[reference.Text] = t.To
		case ledger.Post:
			to := w.heldFor[t.Hold.Reference]
			w.paid[to] = append(w.paid[to], booking{c, t.Amount, batch})
		}
	}
}

func (w *world) must(commands ...ledger.Command) {
	w.t.Helper()
	for _, c := range commands {
		if _, code := w.apply(c.Encode()); code != ledger.OK {
			w.t.Fatalf("%s: %v", ledger.Describe(c), code)
		}
	}
}

// save applies a command once for each id.
func (w *world) save(c client.Command) client.Receipt {
	if receipt, saved := w.receipts.Load(c.ID); saved {
		return receipt.(client.Receipt)
	}
	receipt, _ := w.apply(c.Data)
	w.receipts.Store(c.ID, receipt)
	if len(c.Attachment) > 0 {
		w.memos.Store(receipt.Index, c.Attachment)
	}
	return receipt
}

func (w *world) Name() string { return user }

func (w *world) SubmitAsync(ctx context.Context, c client.Command, done func(client.Receipt, error)) error {
	if ctx.Err() == nil {
		done(w.save(c), nil)
		return nil
	}
	return ctx.Err()
}

// Barrier has nothing to wait for, since every read of the world is current.
func (*world) Barrier(context.Context) (client.Freshness, error) { return client.Freshness{}, nil }

func (w *world) Query(_ context.Context, query []byte, _ client.Freshness) (client.Answer, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(query) > 64<<10 {
		w.t.Errorf("no node takes a query of %d bytes", len(query))
	}
	data, err := w.ledger.Query(machine.Caller{Name: user}, query)
	if errors.Is(err, machine.ErrNotFound) {
		err = client.ErrNotFound
	} else if errors.Is(err, machine.ErrDenied) {
		err = client.ErrDenied
	} else if err != nil {
		err = fmt.Errorf("%w: %w", client.ErrInvalid, err)
	}
	w.read += len(data)
	w.log = append(w.log, nil) // a barrier
	return client.Answer{Data: data, Verified: client.Verified{Index: uint64(len(w.log))}}, err
}

func (w *world) Entry(_ context.Context, index uint64, _ client.Freshness) (found client.Found, _ error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if index >= uint64(len(w.log)) {
		return found, client.ErrNotFound
	}
	found.Entry = verify.Entry{Command: w.log[index]}
	if memo, has := w.memos.Load(index); has {
		found.Entry.Attachment = memo.([]byte)
	}
	w.read += len(w.log[index])
	return found, nil
}

// AwaitResult proves no time, since the world keeps none for its entries.
func (w *world) AwaitResult(ctx context.Context, index uint64) (client.Found, error) {
	return w.Entry(ctx, index, client.Freshness{})
}

func (w *world) Balance(_ context.Context, account uint64, _ client.Freshness) (b client.Balance, _ error) {
	if b.Owner = user; !w.opened[account] {
		return b, client.ErrNotFound
	}
	return b, nil
}

func (w *world) History(_ context.Context, query client.HistoryQuery, _ client.Freshness) (page client.History, _ error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, place := range slices.Backward(w.history[query.Account]) {
		m := w.booked[place]
		if query.Start != nil && m.Index > *query.Start {
			continue
		} else if len(page.Movements) == min(query.Limit, 1000) {
			page.Next = &m.Index
			break
		}
		page.Movements, w.read = append(page.Movements, m), w.read+len(m.Entry.Command)
	}
	return page, nil
}

func (w *world) SeekHistory(_ context.Context, account, start, index uint64) (uint64, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, place := range w.history[account] {
		if w.booked[place].Index >= index {
			return w.booked[place].Index, nil
		}
	}
	return start, nil
}

func (*world) WithPatience(ctx context.Context, patience time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, patience)
}

// dying is a sender that is killed after so many commands.
type dying struct {
	*world
	left int
}

func (d *dying) SubmitAsync(ctx context.Context, c client.Command, done func(client.Receipt, error)) error {
	if _, resent := d.receipts.Load(c.ID); !resent {
		d.left--
	}
	if d.left < 0 {
		return context.Canceled
	}
	return d.world.SubmitAsync(ctx, c, done)
}

const header = "from,to,amount,reference,type,date,payee,memo\n"

// job takes its rows with spaces between them.
func (w *world) job(batch, rows string) *Job {
	w.t.Helper()
	return w.jobOf(batch, header+strings.Join(strings.Fields(rows), "\n")+"\n")
}

func (w *world) jobOf(batch, text string) *Job {
	w.t.Helper()
	if strings.HasPrefix(text, header) {
		text = strings.ReplaceAll(text, ",", ";") // so that no reference could be part of an amount
	}
	file, err := bulkfile.Read("pay.csv", strings.NewReader(text), bulkfile.Format{})
	if err != nil {
		w.t.Fatal(err)
	}
	return &Job{Cluster: w, File: file, Batch: batch, Patience: time.Minute}
}

func through(c Cluster, j *Job) *Job {
	j.Cluster = c
	return j
}

// flood makes payments by hand that equal no line.
func (w *world) flood(payments int) {
	for range payments {
		w.must(pay(1, 9, 1))
	}
}

// waiving gives a job the index that waives every payment so far.
func (w *world) waiving(j *Job) *Job {
	j.WaiveBefore = uint64(len(w.log))
	return j
}

// want runs a job, and checks its outcome in words.
func (w *world) want(j *Job, texts ...string) Summary {
	w.t.Helper()
	s, err := j.Run(w.t.Context())
	got := fmt.Sprintf("ok, %d booked, %d before, %d refused %v", s.Booked, s.BookedBefore, s.RefusedCount, s.Refused)
	if err != nil {
		got = fmt.Sprint(err, s.Overlaps, s.Uncompared)
	}
	for _, text := range texts {
		if !strings.Contains(got, text) {
			w.t.Fatalf("the batch %s: %.900s\nwant %q", j.Batch, got, text)
		}
	}
	return s
}

// interrupt runs a job up to so many lines.
func (w *world) interrupt(j *Job, lines int) {
	w.t.Helper()
	j.Cluster = &dying{w, 1 + lines}
	w.want(j, context.Canceled.Error())
}

func (w *world) wantPaid(account uint64, want int64) {
	w.t.Helper()
	var got int64
	for _, p := range w.paid[account] {
		got += p.amount
	}
	if got != want {
		w.t.Fatalf("account %d was paid %d, want %d", account, got, want)
	}
}

func pay(from, to uint64, amount int64) ledger.Transfer {
	return ledger.Transfer{From: from, To: to, Amount: amount}
}

func referenced(text string, c ledger.Command) ledger.Command {
	return ledger.Referenced{Reference: ledger.Reference{Text: text}, Command: c}
}
