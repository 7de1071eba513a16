package bulk

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tally/client"
	"tally/ledger"
)

var (
	stories    = flag.Uint64("stories", 400, "how many stories TestACarelessClerkPaysEachBillOnce tells")
	firstStory = flag.Uint64("story", 0, "the seed of the first")
)

const payer = 2

// bill is a line of the clerk's file. Each has its own number as its reference, and a payee may be owed two that are otherwise equal.
type bill struct {
	payee     uint64
	amount    int64
	reference string
	date      time.Time
}

func rowsOf(file []bill) string {
	var rows strings.Builder
	for _, b := range file {
		fmt.Fprintf(&rows, "%d,%d,%d,%s", payer, b.payee, b.amount, b.reference)
		if !b.date.IsZero() {
			rows.WriteString(",," + b.date.Format(time.RFC3339Nano))
		}
		rows.WriteString(" ")
	}
	return rows.String()
}

// clerk does everything that a careless person could, except what no rule can tell from a further bill: to pay one
// under another reference or none.
type clerk struct {
	*world
	*rand.Rand
	prologue int // the events that no successor loses

	file   []bill
	copies [][]bill         // every earlier version
	names  int              // of batches so far
	late   []client.Command // commands of killed runs that are still on their way
}

func (c *clerk) batch() string { return fmt.Sprint("february-", c.names) }

// anyDate is now, or none.
func (c *clerk) anyDate() time.Time {
	if c.IntN(2) == 0 {
		return time.Time{}
	}
	return c.now.Add(time.Millisecond)
}

func (c *clerk) addBill() {
	b := bill{payee: uint64(10 + len(c.file)), amount: 1 + c.Int64N(9), date: c.anyDate()}
	for range 1 + c.IntN(4)/3 {
		b.reference = fmt.Sprintf([]string{"%06d", "INV-%d"}[c.IntN(2)], 10+len(c.file))
		c.file = slices.Insert(c.file, c.IntN(len(c.file)+1), b)
	}
}

// paymentsOf finds a bill's by their references, however those are spoilt.
func (c *clerk) paymentsOf(b bill) []booking {
	return slices.DeleteFunc(slices.Clone(c.paid[b.payee]), func(p booking) bool {
		_, reference := ledger.Unwrap(p.Command)
		return strings.TrimLeft(reference.Text, "'0") != strings.TrimLeft(b.reference, "'0")
	})
}

// faulty is one run's way to the ledger. Commands overtake each other, other things happen in between, and in the end it is killed.
type faulty struct {
	*clerk
	lies bool
	left int // commands until it is killed

	mu   sync.Mutex
	held func() // sends a command that is being overtaken
}

func (f *faulty) release() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.held != nil {
		f.held()
		f.held = nil
	}
}

func (f *faulty) SubmitAsync(ctx context.Context, command client.Command, done func(client.Receipt, error)) error {
	if f.left--; f.left < 0 {
		f.release()
		f.late = append(f.late, command)
		if f.IntN(2) == 0 {
			return context.Canceled
		}
		time.AfterFunc(time.Microsecond, func() { done(client.Receipt{}, client.ErrUnknown) })
		return nil
	}
	send := func() { _ = f.world.SubmitAsync(context.WithoutCancel(ctx), command, done) }
	switch f.IntN(24) {
	case 0, 1, 2:
		f.release()
		f.mu.Lock()
		defer f.mu.Unlock()
		f.held = send
		time.AfterFunc(time.Millisecond, f.release)
		return nil
	case 3:
		f.release()
		f.deliver()
	case 4:
		f.release()
		f.payByHand()
	case 5:
		f.release()
		f.send(f.batch(), f.file) // from another machine
	}
	send()
	f.release()
	return nil
}

func (f *faulty) Query(ctx context.Context, query []byte, fresh client.Freshness) (client.Answer, error) {
	answer, err := f.world.Query(ctx, query, fresh)
	if f.lies && len(answer.Data) > 0 && f.IntN(3) == 0 {
		// Zeros hide what was paid, or what would stop the run.
		answer.Data = slices.Clone(answer.Data)
		from := f.IntN(len(answer.Data)) * f.IntN(2)
		clear(answer.Data[from : from+1+f.IntN(len(answer.Data)-from)])
	}
	return answer, err
}

// send makes one run, and checks whatever it calls paid.
func (c *clerk) send(name string, file []bill) {
	j := c.job(name, rowsOf(file))
	way := &faulty{clerk: c, lies: c.IntN(6) == 0, left: c.IntN(2 * len(file))}
	s, err := through(way, j).Run(c.t.Context())
	way.release()
	if err != nil || way.lies {
		return
	}
	if s.Done != len(file) || s.Booked > c.paidBy(name) {
		c.t.Errorf("it says %+v, and has paid %d", s, c.paidBy(name))
	}
	for i, b := range file {
		refused := slices.ContainsFunc(append(s.Refused, s.Unknown...), func(r Refusal) bool { return r.Line == i+2 })
		if !refused && !slices.ContainsFunc(c.paymentsOf(b), func(p booking) bool { return p.amount == b.amount }) {
			c.t.Errorf("%+v is called paid, and is not", b)
		}
	}
}

func (c *clerk) paidBy(name string) (count int) {
	for _, bookings := range c.paid {
		for _, p := range bookings {
			if p.batch == name {
				count++
			}
		}
	}
	return count
}

func (c *clerk) deliver() {
	for n := c.IntN(6); n > 0 && len(c.late) > 0; n-- {
		i := c.IntN(min(3, len(c.late)))
		c.save(c.late[i])
		c.late = slices.Delete(c.late, i, i+1)
	}
}

// payByHand pays a bill under its reference, which may be booked or forgotten by now, and leaves it in the file.
func (c *clerk) payByHand() {
	b := c.file[c.IntN(len(c.file))]
	if c.IntN(2) == 0 {
		b.date = c.anyDate()
	}
	for _, p := range c.paymentsOf(b) { // By hand, another spelling is another reference.
		_, booked := ledger.Unwrap(p.Command)
		b.reference = booked.Text
	}
	c.apply(ledger.Referenced{Reference: ledger.Reference{Text: b.reference, Date: b.date}, Command: pay(payer, b.payee, b.amount)}.Encode())
}

// resave sends bills, paid or not, as a spreadsheet or an export spoils their references.
func (c *clerk) resave(bills []bill) {
	bills = slices.Clone(bills)
	spoil := []func(string) string{
		func(text string) string { return strings.TrimLeft(text, "0") },
		func(text string) string { return "'" + text },
		func(string) string { return "" },
	}[c.IntN(3)]
	for i, b := range bills {
		if c.IntN(4) > 0 {
			bills[i].reference, bills[i].date = spoil(b.reference), c.anyDate()
		}
	}
	c.send(fmt.Sprint("resaved-", c.IntN(3)), bills)
}

func (c *clerk) act() {
	c.copies, c.file = append(c.copies, c.file), slices.Clone(c.file)
	switch c.IntN(16) {
	case 0, 1:
		c.send(c.batch(), c.file)
	case 2:
		c.send(fmt.Sprint("february-", c.IntN(c.names+1)), c.copies[c.IntN(len(c.copies))])
	case 3:
		c.send(fmt.Sprint("other-", c.IntN(2)), c.file[c.IntN(len(c.file))*c.IntN(2):])
	case 4:
		c.deliver()
	case 5:
		c.Shuffle(len(c.file), func(i, j int) { c.file[i], c.file[j] = c.file[j], c.file[i] })
	case 6:
		c.addBill()
	case 7: // It may be paid.
		c.file[c.IntN(len(c.file))].amount++
	case 8:
		c.payByHand()
	case 9:
		c.must(pay(1, payer, 1+c.Int64N(20)))
	case 10:
		c.pass(time.Duration(c.IntN(120)) * 24 * time.Hour)
		for i := range 200 * c.IntN(2) {
			c.apply(ledger.Referenced{Reference: ledger.Reference{Text: fmt.Sprint(len(c.log), "-", i), Date: c.now}, Command: pay(1, 3, 1)}.Encode())
			c.must(pay(1, 3, 2))
		}
	case 11:
		c.close()
	case 12:
		c.names++
	case 13:
		c.resave(c.file)
	case 14:
		c.listUnpaid()
	case 15:
		if c.IntN(3) == 0 {
			c.world, c.late = c.successor(c.prologue+c.IntN(1+len(c.events)-c.prologue)), nil
		}
	}
}

// close checks that neither a late command nor another run pays under the name again.
func (c *clerk) close() {
	name := c.batch()
	c.must(ledger.CloseBatch{Batch: name})
	before := c.paidBy(name)
	c.deliver()
	if c.send(name, c.file); c.paidBy(name) != before {
		c.t.Errorf("%s has paid after its close", name)
	}
	c.names++
}

func (c *clerk) listUnpaid() {
	left, err := c.job(c.batch(), rowsOf(c.file)).Unpaid(c.t.Context())
	for place, b := range c.file {
		paid, listed := c.paymentsOf(b), slices.Contains(left.Places, uint32(place))
		if err == nil && (!listed && len(paid) == 0 || listed && len(paid) > 0 && paid[0].batch == c.batch()) {
			c.t.Errorf("%+v is listed as unpaid: %t, and was paid as %+v", b, listed, paid)
		}
	}
}

// finish funds the account, and sends the whole file under a new name. The dates may be too old by now, so they are renewed.
func (c *clerk) finish() {
	for len(c.late) > 0 {
		c.deliver()
	}
	c.must(pay(1, payer, 10_000))
	for i, b := range c.file {
		if !b.date.IsZero() {
			c.file[i].date = c.now.Add(time.Millisecond)
		}
	}
	last := c.job("last", rowsOf(c.file))
	for _, name := range c.batchOf { // Its references are right.
		last.NotCorrecting = append(last.NotCorrecting, name)
	}
	_, _ = last.Run(c.t.Context()) // What it has paid says more.
}

// tell plays a story. A third begin with a batch of version 5, and half have little room for notes, lists and recent references.
func tell(t *testing.T, seed uint64) {
	c := &clerk{world: newWorld(t, []uint64{newest, newest, 5}[seed%3]), Rand: rand.New(rand.NewPCG(seed, 0))}
	for range 6 {
		c.addBill()
	}
	c.must(pay(1, payer, 1+c.Int64N(60)))
	if c.terms.Version < newest {
		c.sendAsBefore(c.job(c.batch(), rowsOf(c.file)), c.IntN(len(c.file)))
	}
	c.begin(newest, []map[string]uint64{nil, {"payments": 64, "closed_lines": 64, "recent_references": 128}}[seed%2])
	c.prologue = len(c.events)
	for range 38 {
		c.act()
	}
	c.finish()
	for _, b := range c.file {
		if paid := c.paymentsOf(b); len(paid) != 1 {
			t.Errorf("%+v was paid as %+v", b, paid)
		}
	}
}

func TestACarelessClerkPaysEachBillOnce(t *testing.T) {
	t.Parallel()
	for seed := *firstStory; seed < *firstStory+*stories; seed++ {
		if synctest.Test(t, func(t *testing.T) {
			defer func() {
				if t.Failed() {
					t.Logf("replay it with -story %d -stories 1", seed)
				}
			}()
			tell(t, seed)
		}); t.Failed() {
			return
		}
	}
}
