package traffic

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"tally/internal/testing/check/record"
)

// clerk pays one file after another with tally bulk. It learns what is paid only from the command's exit.
type clerk struct {
	bills int               // so far, of which each has amounts of its own
	file  *file             // that is not finished
	paid  []record.FileLine // of the last that is
	usual time.Duration     // that a run takes
}

type file struct {
	name  string
	edits int // Each has a batch of its own.
	lines []record.FileLine
	// versions is of one more bill, which the clerk edits without knowing whether it is paid. So one of them always lets the file finish.
	versions []record.FileLine
	version  int
}

func (c *clerk) newBill() record.FileLine {
	c.bills++
	return record.FileLine{
		Bill: c.bills, From: ofClerk + rand.Uint64N(2), To: ofClerk + 2 + rand.Uint64N(2), Amount: 2 * int64(c.bills),
		Reference: fmt.Sprintf(anyOf("INV-%d", "%07d"), c.bills),
	}
}

func (c *clerk) newFile() *file {
	f := &file{name: fmt.Sprintf("bills-%d", c.bills)}
	for range 1 + rand.IntN(anyOf(10, 400)) {
		f.lines = append(f.lines, c.newBill())
	}
	edited := c.newBill()
	dearer, refused := edited, edited
	dearer.Amount++
	refused.To = ofClerk + 4
	f.versions, f.version = []record.FileLine{refused, edited, dearer}, anyOf(0, 1, 2)
	return f
}

func (f *file) batch() string { return fmt.Sprintf("%s.%d", f.name, f.edits) }

// edit mostly closes the file's batch first, as the docs ask.
func (t *Traffic) edit(ctx context.Context, f *file) {
	if !oneIn(4) {
		t.Record.Fault("file: closed")
		t.Nodes.CloseBatch(ctx, f.batch())
	}
	f.version, f.edits = (f.version+1)%len(f.versions), f.edits+1
}

func (f *file) contents() []record.FileLine {
	return append(slices.Clone(f.lines), f.versions[f.version])
}

// payFiles kills, edits and doubles files until ctx ends.
func (t *Traffic) payFiles(ctx context.Context) {
	for c := &t.clerk; pause(ctx, rand.N(600*time.Millisecond)); {
		if c.paid != nil && oneIn(2) {
			t.sendUnderAnotherName(ctx)
			continue
		}
		if c.file == nil {
			c.file = c.newFile()
		} else if oneIn(2) {
			t.Record.Fault("file: edited")
			t.edit(ctx, c.file)
			c.file.lines = append(c.file.lines, c.newBill())
		}
		lifetimes := []time.Duration{c.lifetime()}
		if oneIn(3) {
			t.Record.Fault("file: two senders")
			lifetimes = append(lifetimes, c.lifetime())
		}
		_ = t.sendFile(ctx, lifetimes...) // An unfinished file gets another turn.
	}
}

// lifetime is after how long a run is killed.
func (c *clerk) lifetime() time.Duration { return anyOf(time.Minute, c.usual/3+rand.N(c.usual+1)) }

// FinishFile demands that a healed cluster lets the clerk finish its file.
func (t *Traffic) FinishFile(ctx context.Context) error {
	if t.clerk.file == nil {
		t.clerk.file = t.clerk.newFile()
	}
	return Until(ctx, func() error { return t.sendFile(ctx, time.Minute) })
}

// sendFile starts a sender for each lifetime, and fails unless one of them finishes the file.
func (t *Traffic) sendFile(ctx context.Context, lifetimes ...time.Duration) error {
	c := &t.clerk
	runs := make([]record.FileRun, len(lifetimes))
	var senders sync.WaitGroup
	for i, lasts := range lifetimes {
		senders.Go(func() {
			runs[i] = t.send(ctx, lasts, c.file.batch(), c.file.contents())
		})
	}
	senders.Wait()
	if i := slices.IndexFunc(runs, record.FileRun.Finished); i >= 0 {
		c.file, c.paid, c.usual = nil, runs[i].Lines, min(time.Duration(runs[i].End-runs[i].Start), 2*c.usual+time.Second)
		return nil
	}
	if runs[0].Exit == record.ExitRefused || runs[0].Exit == record.ExitPaidBefore {
		t.edit(ctx, c.file)
	}
	return fmt.Errorf("%s is not finished: %s", runs[0].Batch, runs[0].Said)
}

// sendUnderAnotherName sends a paid file again: whole or in part, and perhaps as a spreadsheet or a clerk would spoil its references.
func (t *Traffic) sendUnderAnotherName(ctx context.Context) {
	t.Record.Fault("file: under another name")
	c := &t.clerk
	step, kept := anyOf(1, 3), c.paid[rand.IntN(len(c.paid))].Bill
	lines := slices.DeleteFunc(slices.Clone(c.paid), func(l record.FileLine) bool { return (l.Bill-kept)%step != 0 })
	spoil := anyOf(strings.Clone, func(text string) string { return strings.TrimLeft(text, "0") }, func(text string) string { return "'" + text }, func(string) string { return "" })
	for i := range lines {
		lines[i].Reference = spoil(lines[i].Reference)
	}
	t.send(ctx, time.Minute, fmt.Sprintf("copy-%x", rand.Uint64()), lines)
	c.paid = nil // Copies are batches too, and many would make the ledger forget the original.
}

// send sorts the file anew, and gives it new memos.
func (t *Traffic) send(ctx context.Context, lasts time.Duration, batch string, lines []record.FileLine) record.FileRun {
	contents, total := []byte("reference,from,to,amount,memo\n"), int64(0)
	for _, i := range rand.Perm(len(lines)) {
		l := lines[i]
		total += l.Amount
		contents = fmt.Appendf(contents, "%s,%d,%d,%d,\"memo %d\"\n", l.Reference, l.From, l.To, l.Amount, i+rand.IntN(2))
	}
	ctx, cancel := context.WithTimeout(ctx, lasts)
	defer cancel()
	run := record.FileRun{Batch: batch, Lines: lines, Start: record.Now()}
	run.Exit, run.Said = t.Nodes.Bulk(ctx, contents, "--batch", batch, "--total", fmt.Sprint(total), "--decimals", "0", "--timeout", "5s")
	if run.End = record.Now(); run.Exit < 0 {
		t.Record.Fault("file: sender killed")
	}
	t.Record.Update(func() { t.Record.FileRuns = append(t.Record.FileRuns, run) })
	return run
}
