package ledger

// From version 7 on a command that waits belongs to the last batch that had it as a line, and that batch's close refuses it.

// tieWait follows a line that has begun or met the wait in an entry.
func (b *book) tieWait(x *batch, entry uint64) {
	if w, waits := b.waitsByEntry.Get(entry); waits && b.version >= 7 {
		b.waitsOfBatches.Delete(b.batchOfWait(w))
		row(b.waits.Write(w.at)).setSlot(waitBatchAt, x.lines.batch+1)
		b.waitsOfBatches.Set(b.batchOfWait(w))
	}
}

// batchOfWait orders the waits by their batches, and then by their entries.
func (b *book) batchOfWait(w *wait) deadline {
	return deadline{int64(row(b.waits.Read(w.at)).slot(waitBatchAt)), w.deadline.of}
}

func (b *book) refuseWaitsOf(x *batch) {
	var ended []*wait
	first := deadline{time: int64(x.lines.batch) + 1}
	b.waitsOfBatches.Ascend(first, func(next deadline) bool {
		if w, _ := b.waitsByEntry.Get(next.of); next.time == first.time {
			ended = append(ended, w)
		}
		return next.time == first.time
	})
	for _, w := range ended {
		b.keepRefusal(w.sender, w.key)
	}
}
