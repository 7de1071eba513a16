package bulk

import (
	"context"
	"encoding/binary"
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
	"tally/internal/testing/kit/logtest"
	"tally/ledger"
)

var (
	stories    = flag.Uint64("stories", 400, "how many stories TestACarelessClerkPaysEachBillOnce tells")
	firstStory = flag.Uint64("story", 0, "the seed of the first")
)

const (
	payer = 2
	batch = "february"
)

// bill is a line of the clerk's file. Each payee is owed one bill or two equal ones, so a payment too many shows in its count.
type bill struct {
	payee     uint64
	amount    int64
	reference string
	date      time.Time
}

func billOf(command ledger.Command) bill {
	plain, reference := ledger.Unwrap(command)
	return bill{plain.(ledger.Transfer).To, plain.(ledger.Transfer).Amount, reference.Text, reference.Date}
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
// outside its batch with another amount or under another reference.
type clerk struct {
	*world
	*rand.Rand
	monthly   bool // last month's file was the same, so the command has --repeats
	forgetful bool // the ledger has little room for payments by hand
	unnoted   bool // it paid bills under an earlier version
	upgrading bool // the story begins under version 4, which knows no post and no other date
	stays     bool // and it ends there
	deceived  bool // answers are false even where the ledger cannot check them, which is a known bug
	prologue  int  // the events that no successor loses

	file      []bill
	copies    [][]bill // every earlier version
	owed      map[uint64]int
	edited    map[uint64]bool
	elsewhere map[uint64]bool  // it was offered outside the batch
	late      []client.Command // commands of killed runs that are still on their way
}

// anyDate is now, or none.
func (c *clerk) anyDate() time.Time {
	if c.terms.Version > 3 && (c.upgrading || c.IntN(2) == 0) {
		return time.Time{}
	}
	return c.now.Add(time.Millisecond)
}

func (c *clerk) under(text string, command ledger.Command) ledger.Command {
	return ledger.Referenced{Reference: ledger.Reference{Text: text, Date: c.anyDate()}, Command: command}
}

func (c *clerk) addBill() {
	b := bill{payee: uint64(10 + len(c.owed)), amount: 1 + c.Int64N(9)}
	c.owed[b.payee] = 1
	switch c.IntN(4) {
	case 0:
		c.owed[b.payee] = 2
	case 1:
		b.reference = fmt.Sprintf("%06d", b.payee)
		b.date = c.anyDate()
	}
	for range c.owed[b.payee] {
		c.file = slices.Insert(c.file, c.IntN(len(c.file)+1), b)
	}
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
		f.send(batch, f.file) // from another machine
	}
	send()
	f.release()
	return nil
}

func (f *faulty) Query(ctx context.Context, query []byte, fresh client.Freshness) (client.Answer, error) {
	answer, err := f.world.Query(ctx, query, fresh)
	if f.lies && len(answer.Data) > 0 && f.IntN(3) == 0 {
		// Zeros hide what was paid, or what would stop the run.
		truth := answer.Data
		answer.Data = slices.Clone(truth)
		from := f.IntN(len(answer.Data)) * f.IntN(2)
		clear(answer.Data[from : from+1+f.IntN(len(answer.Data)-from)])
		f.keepUnchecked(query, truth, answer.Data)
	}
	return answer, err
}

// keepUnchecked puts back the parts of a false answer that the ledger takes on the sender's word, and that two voters must agree on:
// which notes it lacks, and whether a line equals one that it may forget or that the run waives.
func (f *faulty) keepUnchecked(query, truth, lie []byte) {
	overlaps, _ := ledger.OverlapQuery(batch, nil)
	switch kind := query[1]; {
	case f.deceived, !f.unnoted && !f.monthly && (!f.forgetful || f.stays):
	case kind == overlaps[1]:
		copy(lie, truth)
	case kind == ledger.StandingQuery(batch, ledger.Digest{})[1]:
		state := logtest.Must(ledger.ParseAnswer[ledger.BatchStanding](lie))
		state.Unnoted = logtest.Must(ledger.ParseAnswer[ledger.BatchStanding](truth)).Unnoted
		logtest.Must(binary.Encode(lie, binary.BigEndian, state))
	}
}

// send makes one run, and checks whatever it calls paid.
func (c *clerk) send(name string, file []bill) {
	j := c.job(name, rowsOf(file))
	way := &faulty{clerk: c, lies: c.IntN(6) == 0, left: c.IntN(2 * len(file))}
	if j.Cluster = way; c.monthly {
		j.Repeats = "january"
	}
	s, err := j.Run(c.t.Context())
	way.release()
	if err != nil || way.lies {
		return
	}
	if s.Done != len(file) || s.Booked > len(c.paidBy(name)) {
		c.t.Errorf("it says %+v, and has paid %d", s, len(c.paidBy(name)))
	}
	for i, b := range file {
		refused := slices.ContainsFunc(append(s.Refused, s.Unknown...), func(r Refusal) bool { return r.Line == i+2 })
		if !refused && !slices.ContainsFunc(c.paid[b.payee], func(p booking) bool { return p.amount == b.amount }) {
			c.t.Errorf("%+v is called paid, and is not", b)
		}
	}
}

func (c *clerk) paidBy(name string) (bills []bill) {
	for payee := range uint64(len(c.owed)) {
		for _, p := range c.paid[10+payee] {
			if p.batch == name {
				bills = append(bills, billOf(p.Command))
			}
		}
	}
	return bills
}

func (c *clerk) deliver() {
	for n := c.IntN(6); n > 0 && len(c.late) > 0; n-- {
		i := c.IntN(min(3, len(c.late)))
		c.save(c.late[i])
		c.late = slices.Delete(c.late, i, i+1)
	}
}

// mayPayElsewhere leaves out what version 4 misses: it lets a new batch begin over a gap.
func (c *clerk) mayPayElsewhere(b bill) bool {
	begun := false
	for _, name := range c.batchOf {
		begun = begun || name == batch
	}
	return !c.edited[b.payee] && (begun || !c.forgetful || c.terms.Version != 4 || !c.upgrading)
}

// payByHand pays a bill that is still owed, and leaves it in the file.
func (c *clerk) payByHand() {
	b := c.file[c.IntN(len(c.file))]
	if !c.mayPayElsewhere(b) || len(c.paid[b.payee]) > 0 {
		return
	}
	var command ledger.Command = pay(payer, b.payee, b.amount)
	c.elsewhere[b.payee] = true
	switch choice := c.IntN(4); {
	case choice == 3 && b.reference == "" && (!c.upgrading || c.terms.Version > 4):
		c.postPart(b)
		return
	case choice == 0:
		command = ledger.Legs{pay(payer, b.payee, b.amount), pay(1, 3, 1)}
	case choice == 1 && b.reference != "":
		command = c.under(b.reference, command)
	case choice == 1:
		command = c.under(fmt.Sprint("urgent ", b.payee), command)
	}
	c.apply(command.Encode())
}

// postPart pays a bill out of a larger hold.
func (c *clerk) postPart(b bill) {
	text := fmt.Sprint("order ", c.Uint64())
	c.apply(c.under(text, ledger.Hold{From: payer, To: b.payee, Amount: b.amount + 10, Timeout: time.Hour}).Encode())
	c.apply(ledger.Post{Hold: ledger.HoldID{Reference: text}, Amount: b.amount}.Encode())
}

// resend pays a bill by hand under the reference that has paid it, which may be forgotten by now.
func (c *clerk) resend() {
	for _, p := range c.paid[c.file[c.IntN(len(c.file))].payee] {
		if plain, reference := ledger.Unwrap(p.Command); reference.Text != "" {
			c.apply(c.under(reference.Text, plain).Encode())
		}
	}
}

// sendAs sends bills under another name, perhaps as a spreadsheet saves them.
func (c *clerk) sendAs(name string, bills []bill) {
	part := slices.DeleteFunc(slices.Clone(bills), func(b bill) bool { return !c.mayPayElsewhere(b) })
	for i, b := range part {
		if c.elsewhere[b.payee] = true; b.reference != "" && c.IntN(2) == 0 {
			part[i].reference, part[i].date = strings.TrimLeft(b.reference, "0"), c.anyDate()
		}
	}
	if len(part) > 0 && (!c.forgetful || c.terms.Version > 4) { // Version 4 lets a new batch begin over a gap.
		c.send(name, part)
	}
}

// edit changes a line, whether or not it is paid.
func (c *clerk) edit() {
	b := &c.file[c.IntN(len(c.file))]
	if c.elsewhere[b.payee] {
		return
	}
	c.edited[b.payee] = true
	switch {
	case c.IntN(2) == 0:
		b.amount++
	case b.reference != "": // as a spreadsheet saves it
		b.reference = strings.TrimLeft(b.reference, "0")
	case c.owed[b.payee] == 1:
		b.reference = fmt.Sprint("invoice-", b.payee)
	}
}

func (c *clerk) act() {
	c.copies, c.file = append(c.copies, c.file), slices.Clone(c.file)
	switch c.IntN(15) {
	case 0, 1:
		c.send(batch, c.file)
	case 2:
		c.send(batch, c.copies[c.IntN(len(c.copies))])
	case 3:
		c.sendAs(fmt.Sprint("other-", c.IntN(2)), c.file[c.IntN(len(c.file))*c.IntN(2):])
	case 4:
		c.deliver()
	case 5:
		c.Shuffle(len(c.file), func(i, j int) { c.file[i], c.file[j] = c.file[j], c.file[i] })
	case 6:
		c.addBill()
	case 7:
		c.edit()
	case 8:
		c.payByHand()
	case 9:
		c.must(pay(1, payer, 1+c.Int64N(20)))
	case 10:
		c.pass(time.Duration(c.IntN(120)) * 24 * time.Hour)
		for i := int64(1); c.forgetful && i < 200; i++ {
			c.must(pay(1, 3, i))
		}
	case 11:
		if c.IntN(4) == 0 {
			c.apply(ledger.CloseBatch{Batch: batch}.Encode())
		}
	case 12:
		c.resend()
	case 13:
		c.sendAs("Febuary", c.file)
	case 14:
		if c.terms.Version < newest && !c.stays {
			c.begin(newest, c.terms.Bounds)
		} else if c.IntN(3) == 0 {
			c.world, c.late = c.successor(c.prologue+c.IntN(1+len(c.events)-c.prologue)), nil
		}
	}
}

// finish does what the messages say: it funds the account, puts paid lines back, takes out what was paid in another way,
// and only then gives the flag that is asked for.
func (c *clerk) finish() {
	for len(c.late) > 0 {
		c.deliver()
	}
	c.must(pay(1, payer, 10_000))
	raw, _ := c.Query(c.t.Context(), ledger.BookedLinesQuery(batch, 0), client.Freshness{})
	booked, _ := ledger.ParseBookedLines(raw.Data)
	var file []bill
	for _, line := range booked {
		command, _ := ledger.ParseCommand(c.log[line.Entry])
		file = append(file, billOf(command))
	}
	offered := map[uint64]int{}
	for _, b := range c.file {
		if offered[b.payee]++; offered[b.payee] > len(c.paid[b.payee]) {
			if b.reference != "" { // Its date may be too old by now.
				b.date = c.anyDate()
			}
			file = append(file, b)
		}
	}
	if len(file) > len(booked) {
		c.Shuffle(len(file), func(i, j int) { file[i], file[j] = file[j], file[i] })
		j := c.job(batch, rowsOf(file))
		for range 4 { // for an equal file, equal lines and forgotten payments, and then the run
			followAdvice(c.t, j)
		}
	}
}

func (w *world) newMonth() {
	w.record((*world).newMonth)
	clear(w.paid)
}

// tell plays a story, and gives the accounts that were not paid what they are owed.
func tell(t *testing.T, seed uint64, deceived bool) (wrong []string) {
	version := [...]uint64{newest, newest, 3, 4, 4, 4, 4}[seed%7]
	c := &clerk{world: newWorld(t, version), Rand: rand.New(rand.NewPCG(seed, 0)), owed: map[uint64]int{}, edited: map[uint64]bool{}, elsewhere: map[uint64]bool{}}
	c.upgrading, c.stays, c.unnoted = seed%7 >= 4, seed%7 >= 5, seed%7 == 2 || seed%7 == 3
	c.deceived = deceived
	for range 6 {
		c.addBill()
	}
	if c.forgetful = seed%4 == 1; c.forgetful {
		c.begin(version, map[string]uint64{"payments": 64})
	}
	if c.monthly = seed%3 == 0; c.unnoted {
		c.must(pay(1, payer, 40))
		if !c.monthly { // February's bills are not paid before January's.
			c.payByHand()
			c.payByHand()
		}
		c.begin(newest, c.terms.Bounds)
	}
	if c.monthly {
		c.must(pay(1, payer, 10_000))
		last := slices.DeleteFunc(slices.Clone(c.file), func(b bill) bool { return b.reference != "" })
		c.want(c.job("january", rowsOf(last)+"1,4,1"), "0 refused")
		c.newMonth()
	}
	c.must(pay(1, payer, 1+c.Int64N(60)))
	c.prologue = len(c.events)
	for range 38 {
		c.act()
	}
	c.finish()
	for payee, owed := range c.owed {
		if paid := c.paid[payee]; len(paid) != owed {
			wrong = append(wrong, fmt.Sprintf("account %d is owed %d bills, and was paid %+v", payee, owed, paid))
		}
	}
	return wrong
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
			for _, wrong := range tell(t, seed, false) {
				t.Error(wrong)
			}
		}); t.Failed() {
			return
		}
	}
}
