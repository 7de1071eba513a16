package client

import (
	"container/heap"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"tally/ledger"
)

const (
	backlogReads = 16
	// A movement takes about so much memory besides its command and memo, and its proofs so much more.
	movementBytes, proofBytes = 640, 1536
)

// backlogOptions say what a backlog keeps in memory.
type backlogOptions struct {
	bytes         int // about what the pages of all accounts take together, unless single movements take more
	proofs, memos bool
}

// backlog merges the past movements of accounts, oldest first, from pages of their histories.
// The more accounts it has, the shorter their pages are.
type backlog struct {
	backlogOptions
	accounts int
	ctx      context.Context //nolint:containedctx // It ends the reads ahead.
	cancel   context.CancelFunc
	reads    errgroup.Group
	queue    pastQueue
	failure  atomic.Pointer[error] // the first
	pages    atomic.Uint64         // read so far
	// The movements of those pages, and their bytes, by which later pages are sized.
	counted, weight atomic.Int64
	// opens has, by its index, the movement that an open of several accounts gives to each. One read so does for them all.
	opens sync.Map
}

// past is what is left to give of one account.
type past struct {
	account   uint64
	movements []Movement    // oldest first
	ahead     chan struct{} // closed once reader has read the next ones; nil until it begins
	reader    pastReader
}

// pastReader reads an account's movements in the span that it shows, a page at a time.
type pastReader struct {
	statementReader
	marks   []uint64 // where the remaining pages start, newest first. The first is proved, and the rest may be a node's word
	planned bool
	seeking bool   // the pages before the last mark are yet to be found
	balance *int64 // after the movements so far, if that is known

	passed      map[uint64]History // pages that it has read on its way back, by their starts
	passedBytes int

	movements []Movement
	err       error
}

// openBacklog takes the index of each account's newest entry, which is at least that of the span's start.
func (r *Reader) openBacklog(ctx context.Context, newest map[uint64]uint64, shown span, options backlogOptions) (*backlog, error) {
	b := &backlog{backlogOptions: options, accounts: len(newest)}
	b.ctx, b.cancel = context.WithCancel(ctx)
	b.reads.SetLimit(backlogReads)
	var all []*past
	for account, last := range newest {
		reader := statementReader{Reader: r, account: account, patience: r.patience, shown: shown, thin: !b.memos, sought: new(atomic.Bool)}
		p := &past{account: account, reader: pastReader{statementReader: reader, marks: []uint64{last}}}
		b.readAhead(p)
		all = append(all, p)
	}
	for _, p := range all {
		if err := b.refill(p); err != nil {
			b.close()
			return nil, err
		}
		if len(p.movements) > 0 {
			heap.Push(&b.queue, p)
		}
	}
	return b, nil
}

func (b *backlog) close() {
	b.cancel()
	_ = b.reads.Wait()
}

func (b *backlog) readAhead(p *past) {
	p.ahead = make(chan struct{})
	b.reads.Go(func() error {
		defer close(p.ahead)
		if p.reader.movements, p.reader.err = b.read(&p.reader); p.reader.err != nil {
			defer b.cancel() // or each of the other accounts would spend its patience too
			b.failure.CompareAndSwap(nil, &p.reader.err)
		}
		return nil
	})
}

// read loses patience only if no account got a page meanwhile. On a slow node or line, the reads wait behind each other.
func (b *backlog) read(p *pastReader) ([]Movement, error) {
	for {
		before := b.pages.Load()
		movements, err := p.next(b.ctx, b)
		if !passing(err) || b.pages.Load() == before || b.ctx.Err() != nil {
			return movements, err
		}
	}
}

// refill turns the page if it is used up, and begins to read the next once that will soon be needed.
func (b *backlog) refill(p *past) error {
	const lead = backlogReads * pageStride // movements of all accounts
	if len(p.movements) == 0 && p.ahead != nil {
		if <-p.ahead; p.reader.err != nil {
			return *b.failure.Load()
		}
		p.movements, p.reader.movements, p.ahead = p.reader.movements, nil, nil
	}
	if p.ahead == nil && len(p.reader.marks) > 0 && (len(p.movements)-1)*b.accounts < lead {
		b.readAhead(p)
	}
	return nil
}

// stride is how many movements fit in an account's share of the memory.
func (b *backlog) stride() uint32 {
	const guess = movementBytes + proofBytes + 1<<10
	each := (b.weight.Load() + guess) / (b.counted.Load() + 1)
	return uint32(min(max(int64(b.bytes/b.accounts)/each, 1), pageStride))
}

// note takes from a checked page what the backlog does not keep, and learns from it.
func (b *backlog) note(page []Movement) {
	b.weight.Add(int64(b.weigh(page)))
	b.counted.Add(int64(len(page)))
	for i := range page {
		m := &page[i]
		if !b.proofs {
			m.Record = Record{Entry: m.Entry, Receipt: Receipt{Index: m.Index, Result: m.Result}}
		}
		if openOf(*m).Count > 1 {
			b.opens.LoadOrStore(m.Index, *m)
		}
	}
}

func (b *backlog) weigh(page []Movement) (bytes int) {
	for i := range page {
		if bytes += movementBytes + len(page[i].Entry.Command) + len(page[i].Entry.Attachment); b.proofs {
			bytes += proofBytes
		}
	}
	return bytes
}

// pass keeps a page whose turn has not come, if half of the account's share of the memory has room. Any other is read twice.
func (b *backlog) pass(p *pastReader, start uint64, page History) {
	if bytes := p.passedBytes + b.weigh(page.Movements); bytes <= b.bytes/b.accounts/2 {
		if p.passed == nil {
			p.passed = map[uint64]History{}
		}
		p.passed[start], p.passedBytes = page, bytes
	}
}

// openOf is zero unless the movement opened its account.
func openOf(m Movement) (open ledger.Open) {
	if plain, _ := ledger.Unwrap(m.Step.Command); m.Step.Opened {
		open, _ = plain.(ledger.Open)
	}
	return open
}

// page reads an account's history from an entry back.
func (b *backlog) page(ctx context.Context, p *pastReader, start uint64) (History, error) {
	known, _ := b.opens.Load(start)
	if m, _ := known.(Movement); p.account-openOf(m).Account < uint64(openOf(m).Count) {
		return History{Movements: []Movement{m}}, nil
	}
	if page, kept := p.passed[start]; kept {
		delete(p.passed, start)
		p.passedBytes -= b.weigh(page.Movements)
		return page, nil
	}
	if !p.planned {
		p.stride = b.stride()
	}
	page, err := p.page(ctx, start, p.shown.since)
	b.note(page.Movements)
	return page.History, err
}

// oldest is the index of the next movement.
func (b *backlog) oldest() (index uint64, any bool) {
	if len(b.queue) == 0 {
		return 0, false
	}
	return b.queue[0].movements[0].Index, true
}

// fill moves the movements of a posting's entry into it.
func (b *backlog) fill(posting Posting) error {
	for index, any := b.oldest(); any && index == posting.Index; index, any = b.oldest() {
		p := heap.Pop(&b.queue).(*past)
		posting.Movements[p.account], p.movements[0] = p.movements[0], Movement{}
		p.movements = p.movements[1:]
		if err := b.refill(p); err != nil {
			return err
		}
		if len(p.movements) > 0 {
			heap.Push(&b.queue, p)
		}
	}
	return nil
}

// next gives no movements only at the end. It counts each page and each seek, and may be called again after an error.
func (p *pastReader) next(ctx context.Context, b *backlog) (movements []Movement, _ error) {
	for here := p.arrive(); len(p.marks) > 0 && len(movements) == 0; {
		start := p.marks[len(p.marks)-1]
		if p.seeking {
			found, err := p.seek(ctx, start, p.shown.since, p.stride)
			if err != nil {
				return nil, err
			}
			p.marks, p.planned, p.seeking = append(p.marks, found.GetMarks()...), true, false
			b.pages.Add(1)
			continue
		}
		page, err := b.page(ctx, p, start)
		switch {
		case errors.Is(err, ErrInvalid) && p.sought.Load() && !p.guided: // A node has misled it.
			p.marks, p.planned, p.guided, err = p.marks[:1], false, true, nil
		case err != nil:
		case page.Next == nil || *page.Next < p.shown.since:
			if movements, err = p.take(ctx, page.Movements); err == nil {
				p.marks = p.marks[:max(0, len(p.marks)-1)]
			}
		default: // If the page was planned, the node has cut it short.
			b.pass(p, start, page)
			p.marks, p.seeking = append(p.marks, *page.Next), !p.planned
			if p.planned && p.overstays(here) { // A learner could cut each page to one movement.
				here = p.moveOn(here)
			}
		}
		if err != nil {
			return nil, err
		}
		b.pages.Add(1)
	}
	return movements, nil
}

// take turns a page round, and moves the span's start past it.
func (p *pastReader) take(ctx context.Context, page []Movement) ([]Movement, error) {
	slices.Reverse(page)
	movements := page[:0]
	for _, m := range page {
		if m.Index >= p.shown.until {
			p.marks = nil
			break
		} else if m.Index < p.shown.since {
			continue
		}
		if !m.Lined && !m.Step.Opened && p.balance == nil { // An entry from before the switch holds no balance.
			before, err := p.BalanceAt(ctx, p.account, Point{Index: m.Index})
			if err != nil {
				return nil, err
			}
			p.balance = &before.Balance
		}
		if !m.Lined {
			if m.Balance = m.Step.Change; !m.Step.Opened {
				m.Balance += *p.balance
			}
		}
		movements, p.balance, p.shown.since = append(movements, m), new(m.Balance), m.Index+1
	}
	return movements, nil
}

// pastQueue is a heap by the index of the next movement.
type pastQueue []*past

func (q *pastQueue) Len() int { return len(*q) }
func (q *pastQueue) Less(i, j int) bool {
	return (*q)[i].movements[0].Index < (*q)[j].movements[0].Index
}
func (q *pastQueue) Swap(i, j int) { (*q)[i], (*q)[j] = (*q)[j], (*q)[i] }
func (q *pastQueue) Push(p any)    { *q = append(*q, p.(*past)) }

func (q *pastQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}
