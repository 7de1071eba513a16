package ledger

// From version 5 on a batch has a row of marks, in the slot of its own row. [BatchStanding] explains them.
const (
	markWidth      = 16
	markComparedAt = 0
	markDecidedAt  = 8
)

var noMarks = make(row, markWidth)

func (t *batchTable) marksOf(x *batch) row {
	if x == nil || x.lines.batch >= t.marks.Len() {
		return noMarks
	}
	return t.marks.Read(x.lines.batch)
}

func (b *book) setMark(x *batch, at int, index uint64) {
	if b.version < 5 {
		return
	}
	for b.batches.marks.Len() <= x.lines.batch {
		b.batches.marks.Append()
	}
	row(b.batches.marks.Write(x.lines.batch)).setU64(at, index)
}

// inForce gives a run's indexes as they count. None covers what is still to come, and none outlives its file.
func (b *book) inForce(x *batch, c BeginRun) BeginRun {
	now := b.step.Index
	if c.Asked == 0 {
		c.Asked = now
	}
	c.Waived, c.Compared, c.Asked = min(c.Waived, now), min(c.Compared, now), min(c.Asked, now)
	if r := b.batches.row(x); b.version < 5 || c.File == Digest(r[batchFileAt:]) {
		c.Waived, c.Compared = max(c.Waived, r.u64(batchWaivedAt)), max(c.Compared, b.batches.marksOf(x).u64(markComparedAt))
	}
	return c
}

// overruled says that a batch was stopped, or given another file, after a run was asked for. From version 6 on a stop is final.
func (b *book) overruled(x *batch, c BeginRun) bool {
	if b.version >= 6 {
		return x != nil && b.batches.row(x).u64(batchRunAt) == 0
	}
	return !b.batches.runsFile(x, c.File) && c.Asked <= b.batches.marksOf(x).u64(markDecidedAt)
}

// haltRun ends a run of another file, so that the chain stands still for a later sender. The batch stays open.
func (b *book) haltRun(x *batch, c BeginRun) Result {
	switch {
	case x == nil:
		return Result{Code: NoBatch}
	case !b.batches.runsFile(x, c.File):
		b.endRun(x, c.Asked-1)
	}
	return Result{}
}

// endRun also overrules every run that was asked for up to an index.
func (b *book) endRun(x *batch, decided uint64) {
	b.keepRun(x)
	b.batches.change(x, func(r row) { r.setU64(batchRunAt, 0) })
	b.setMark(x, markDecidedAt, decided)
}

// gap gives the newest entry that may hold a payment which should stop a batch's equal line, and which neither the
// ledger nor the sender compares, or zero. The batch is nil if it is new. From version 6 on a line's reference stops it.
func (b *book) gap(n *name, x *batch, waived, compared uint64) uint64 {
	if b.version >= 6 {
		return 0
	}
	unnoted := b.forgotten(n)
	if b.version >= 5 {
		unnoted = max(unnoted, b.notesBegan())
	} else if x == nil || unnoted <= b.batches.row(x).u64(batchBeganAt) {
		return 0
	}
	if unnoted < max(waived, compared) {
		return 0
	}
	return unnoted
}
