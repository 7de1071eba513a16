package ledger

// A gap is a longest range of numbers that no account has. Its row proves their absence, and shows only two neighbours where a list shows forty.
// But it costs as much as an account does, so from version 6 on only so many gaps have one.
const maxGaps = 1 << 16

// gapOf finds the row of the gap of a number that no account has, or gives noSlot.
func (b *book) gapOf(number uint64) slot {
	if at := floor(&b.gapsByFirst, number); at != noSlot && GapHas(b.gaps.Read(at), number) {
		return at
	}
	return noSlot
}

func (b *book) addGap(first, last uint64) {
	if b.version >= 6 && b.gaps.Used() >= maxGaps {
		return
	}
	at, bytes := b.gaps.Add()
	r := row(bytes)
	r.setU64(keyAt, first)
	r.setU64(changedAt, b.step.Index)
	r.setU64(gapLastAt, last)
	r[gapUsedAt] = 1
	b.gapsByFirst.Set(first, at)
}

// fillGap takes free numbers out of their gap.
func (b *book) fillGap(first, last uint64) {
	at := b.gapOf(first)
	if at == noSlot {
		return
	}
	r := row(b.gaps.Read(at))
	gapFirst, gapLast := r.u64(keyAt), r.u64(gapLastAt)
	b.gaps.Free(at)
	b.gapsByFirst.Delete(gapFirst)
	if gapFirst < first {
		b.addGap(gapFirst, first-1)
	}
	if last < gapLast {
		b.addGap(last+1, gapLast)
	}
}
