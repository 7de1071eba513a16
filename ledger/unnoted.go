package ledger

import "tally/internal/references"

const (
	// A ledger that had accounts before version 4 has one row with the entry that began it. No payment before that is noted.
	unnotedWidth = 16

	// Version 4 noted no post and no open. A ledger that had accounts under it has one row with the entry that
	// began version 5, and the numbers of names and of rows for holds by then.
	partlyNotedWidth   = 16
	partlyNotedNamesAt = 8
	partlyNotedHoldsAt = 12
)

// beginNotes is part of the switch to version 4.
func (b *book) beginNotes() {
	if b.accounts.Len() > 0 {
		_, r := b.unnoted.Append()
		row(r).setU64(0, b.step.Index)
	}
}

// notesBegan is the entry before which there may be payments that were never noted, or zero.
func (b *book) notesBegan() uint64 {
	if b.unnoted.Len() == 0 {
		return 0
	}
	return row(b.unnoted.Read(0)).u64(0)
}

// leaveVersion4 is part of the switch to version 5.
func (b *book) leaveVersion4() {
	if b.accounts.Len() > 0 {
		_, r := b.partlyNoted.Append()
		row(r).setU64(0, b.step.Index)
		row(r).setU32(partlyNotedNamesAt, uint32(b.names.Len()))
		row(r).setU32(partlyNotedHoldsAt, uint32(b.holds.Len())) // A table never shrinks.
	}
}

// partlyNotedUntil is the entry before which an owner may have posts or opens that were never noted, or zero.
func (b *book) partlyNotedUntil(owner string) uint64 {
	if b.partlyNoted.Len() == 0 {
		return 0
	}
	r := row(b.partlyNoted.Read(0))
	if owner == b.issuer {
		return r.u64(0)
	}
	n, own := b.namesByText[owner], b.nameRow(owner)
	if n == nil || uint32(n.at) >= r.u32(partlyNotedNamesAt) {
		return 0
	}
	// Only a hold from before version 4 can lack a reference.
	mayHaveHeld := b.notesBegan() != 0 || n.blockCount()+len(n.queues[queueUndated])+len(n.runs) > 0 || own.i64(nameFloorAt) != 0
	if mayHaveHeld && r.u32(partlyNotedHoldsAt) > 0 || own.u32(nameCountsAt+4*int(boundAccounts)) > 0 {
		return r.u64(0)
	}
	return 0
}

// unnotedSpelling gives the newest entry that booked a line's reference with other leading zeros, and may be a post without a note, or its hold.
// So a sender that can read no history still learns of every such post that a line with a reference could repeat.
func (b *book) unnotedSpelling(search *references.Search, n *name, line Command) (entry uint64) {
	if b.partlyNoted.Len() == 0 || row(b.partlyNoted.Read(0)).u32(partlyNotedHoldsAt) == 0 {
		return 0
	}
	plain, reference := b.asPaid(n.text, line)
	for _, s := range b.otherSpellings(search, n, reference, line) {
		if MayRepeat(plain) && s.entry < b.partlyNotedUntil(n.text) {
			entry = max(entry, s.entry)
		}
	}
	return b.unlessBooked(search, n, line, entry)
}
