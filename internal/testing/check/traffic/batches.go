package traffic

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"tally/internal/testing/check/spec"
)

// playedBatch is what a sender believes of a batch. A lost answer makes that wrong, which is one more case.
type playedBatch struct {
	name  string
	file  spec.Digest
	chain spec.Digest
	run   uint64
}

// player sends the operations of batches itself, with the mistakes that tally bulk never makes.
type player struct {
	*Traffic
	user    *User
	batches recent[*playedBatch]
	lines   recent[spec.Command]
}

func (t *Traffic) playBatches(ctx context.Context, user *User) {
	p := player{Traffic: t, user: user}
	for pause(ctx, 20*time.Millisecond) {
		b := p.batches.any()
		if b == nil || oneIn(2) {
			b = &playedBatch{name: fmt.Sprintf("batch %x", rand.Uint64()), file: anyFile()}
			p.batches.add(b, 20)
		}
		if !oneIn(12) {
			p.playRun(ctx, b)
		}
		if oneIn(2) {
			p.send(ctx, spec.Command{Op: spec.OpCloseBatch, Name: b.name})
		}
	}
}

func anyFile() spec.Digest { return spec.Digest{1, byte(rand.IntN(60))} }

// send reports whether the command is booked.
func (p *player) send(ctx context.Context, c spec.Command) bool {
	e := p.save(ctx, p.user, p.command(c.Encode(), 0)).Answer.Entry
	return e != nil && len(e.Result) > 1 && (spec.Code(e.Result[1]) == spec.OK || spec.Code(e.Result[1]) == spec.Duplicate)
}

func (p *player) playRun(ctx context.Context, b *playedBatch) {
	run := spec.Run{ID: rand.Uint64(), Paid: b.chain, File: anyOf(b.file, b.file, b.file, anyFile()), Lines: rand.Uint32N(6), Waived: anyOf(0, 0, p.saved.Load(), math.MaxUint64)}
	if !oneIn(3) {
		now := p.saved.Load()
		run.Compared, run.Asked = anyOf(0, now/2, now, math.MaxUint64), anyOf(0, now/2, now+1, math.MaxUint64)
	}
	switch rand.IntN(30) {
	case 0, 1:
		run.ID = p.batches.any().run
	case 2, 3:
		run.Paid[0]++
	case 4:
		run.Lines = math.MaxUint32
	case 5:
		run.ID = 0
	}
	if p.send(ctx, spec.Command{Op: spec.OpBeginRun, Name: b.name, Run: run}) {
		b.run = run.ID
	} else {
		run.Lines = 1
	}
	for turn := uint32(1); turn <= min(run.Lines, 6); turn++ {
		c := p.drawLine()
		c.Turn = &spec.Turn{Run: b.run, Number: turn, Place: rand.Uint32()}
		if oneIn(15) {
			c.Turn.Number += anyOf[uint32](1, math.MaxUint32)
		}
		if p.send(ctx, c) {
			b.chain = spec.Extend(b.chain, c)
			p.lines.add(c, 10)
		}
	}
}

// drawLine is any command, or one that repeats a line or a payment by hand under the same reference, another or none.
func (p *player) drawLine() spec.Command {
	user, c := p.drawCommand()
	for user != p.user || c.Op == spec.OpBeginFile {
		user, c = p.drawCommand()
	}
	p.mu.Lock()
	earlier := anyOf(p.lines.any(), p.lines.any(), p.referenced.any().Command, p.refused.any().Command)
	p.mu.Unlock()
	if earlier.Op != 0 && oneIn(2) {
		c = earlier
	}
	c.Plain, c.After, c.Approves = false, 0, nil
	if oneIn(2) {
		number := &spec.Reference{Text: fmt.Sprint(1 + rand.Uint32()), Date: spec.NoDate}
		padded := number
		if c.Under != nil {
			padded = &spec.Reference{Text: "0" + c.Under.Text, Date: c.Under.Date}
		}
		c.Under = anyOf(nil, number, padded)
	}
	if c.Under == nil && !oneIn(4) { // Version 6 takes no other line.
		c.Under = &spec.Reference{Text: fmt.Sprintf("line %x", rand.Uint64()), Date: spec.NoDate}
	}
	return c
}
