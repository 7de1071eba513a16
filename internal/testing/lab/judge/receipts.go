package judge

import (
	"cmp"
	"slices"
	"time"

	"tally/internal/testing/lab/record"
	"tally/verify"
)

// receipts judges the commands: P1, P7, real-time order and the results on receipts.
type receipts struct {
	*record.Findings
	rec     *record.Record
	resends map[uint64][]record.Answer
	// logged and honoured say, for each command, that its id is in the log, and that its receipt is true.
	logged, honoured []bool
	// funding holds the ids of the entries from before the load.
	funding map[verify.ID]bool
	// latest is the command sent last among those in the log so far.
	latest struct {
		sent  time.Duration
		index uint64
	}
}

func newReceipts(f *record.Findings, rec *record.Record) receipts {
	r := receipts{
		Findings: f, rec: rec, resends: map[uint64][]record.Answer{}, funding: map[verify.ID]bool{},
		logged: make([]bool, rec.Before+uint64(len(rec.Commands))+rec.After), honoured: make([]bool, len(rec.Commands)),
	}
	for _, resend := range rec.Resends {
		r.resends[resend.Number] = append(r.resends[resend.Number], resend.Answer)
	}
	return r
}

// entry judges a command in the log, given the result that the reference ledger has for it.
func (r *receipts) entry(index uint64, id verify.ID, leaf record.Digest, result []byte) {
	if !r.rec.Driver {
		return
	}
	number := record.Number(id)
	r.Count(record.Once, 1)
	switch {
	case r.funding[id], index >= r.rec.Funded && number < uint64(len(r.logged)) && r.logged[number]:
		r.Fail(record.Once, "command %s is in the log again at index %d", id, index)
	case index < r.rec.Funded:
		r.funding[id] = true
	case number >= uint64(len(r.logged)):
		r.Fail(record.OneHistory, "entry %d is command %s, which no client sent", index, id)
	default:
		r.logged[number] = true
		if own := number - r.rec.Before; number >= r.rec.Before && own < uint64(len(r.rec.Commands)) {
			r.command(own, record.Answer{Index: index, Leaf: leaf, Result: record.DigestOf(result), Saved: true})
		}
	}
}

// command compares the receipts of one command with what the log says of it.
func (r *receipts) command(number uint64, truth record.Answer) {
	c := &r.rec.Commands[number]
	if c.Saved && c.Index == truth.Index && c.Leaf == truth.Leaf {
		r.honoured[number] = true
		r.checkResult(c.Answer, truth)
		r.checkOrder(c.Answer)
	}
	r.checkRefusals(c.Answer, r.resends[number], truth.Index)
	for _, again := range r.resends[number] {
		if !again.Saved {
			continue
		}
		r.Count(record.Once, 1)
		if again.Index != truth.Index || again.Leaf != truth.Leaf {
			r.Fail(record.Once, "the command at index %d was resent and got another receipt, for index %d", truth.Index, again.Index)
			continue
		}
		r.checkResult(again, truth)
		r.checkOrder(again)
	}
	if c.Sent > r.latest.sent {
		r.latest.sent, r.latest.index = c.Sent, truth.Index
	}
}

// checkRefusals demands that some try may have saved a command of the log. A caller who is told otherwise pays again.
func (r *receipts) checkRefusals(first record.Answer, resends []record.Answer, index uint64) {
	refused, expired := first.Refused(), first.Failure == record.Expired
	for _, again := range resends {
		refused, expired = refused && again.Refused(), expired || again.Failure == record.Expired
	}
	if refused || expired {
		r.Fail(record.Once, "the command at index %d was reported as not saved", index)
	}
}

func (r *receipts) checkResult(receipt, truth record.Answer) {
	r.Count(record.Ledger, 1)
	if receipt.Result != truth.Result {
		r.Fail(record.Ledger, "a receipt for index %d has another result than the reference ledger", truth.Index)
	}
}

// checkOrder demands that nothing earlier in the log was first sent after this receipt came.
func (r *receipts) checkOrder(receipt record.Answer) {
	r.Count(record.RealTime, 1)
	if receipt.Ended < r.latest.sent {
		r.Fail(record.RealTime, "entry %d had its receipt at %v, yet follows entry %d, which was first sent at %v",
			receipt.Index, receipt.Ended, r.latest.index, r.latest.sent)
	}
}

// finish is P1: each receipt for an index below some limit is still true of the log that is left after all faults.
func (r *receipts) finish(size, below uint64) {
	for number := range r.rec.Commands {
		c := &r.rec.Commands[number]
		if !c.Saved || c.Index >= below {
			continue
		}
		r.Count(record.Saved, 1)
		if !r.honoured[number] {
			r.Fail(record.Saved, "a command got a receipt for index %d at %v, but the log (size %d) does not hold it there", c.Index, c.Ended, size)
		}
	}
}

func (r *receipts) summarise() *record.Driver {
	d := &record.Driver{Timing: record.Time(r.rec.Commands, r.rec.Warmup), Receipted: r.rec.Funded}
	for i := range r.rec.Commands {
		if c := &r.rec.Commands[i]; c.Saved {
			d.Receipted = max(d.Receipted, c.Index+1)
			if c.Index%r.rec.Stride == 0 {
				d.Probes = append(d.Probes, record.Probe{Index: c.Index, At: c.Ended})
			}
		}
	}
	slices.SortFunc(d.Probes, func(x, y record.Probe) int { return cmp.Compare(x.Index, y.Index) })
	return d
}
