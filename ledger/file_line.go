package ledger

import (
	"crypto/sha256"
	"encoding/binary"
)

// ContentsOf is what a bulk line without a reference is known by. It leaves out what does not change the payment:
// the payees that it expects, and the order of legs.
func ContentsOf(c Command) Digest {
	var room [64]byte
	sum := sha256.Sum256(AppendContents(room[:0], sortLegs(c)))
	// Senders under version 2 put a count of equal lines here, so this is also their name for the first.
	sum = sha256.Sum256(binary.BigEndian.AppendUint32(sum[:len(Digest{})], 0))
	return Digest(sum[:])
}

// bookLine carries out the command of a line whose turn it is. Its contents may refuse it, and never pass for having paid it.
func (b *book) bookLine(submitter string, l FileLine, at slot, file row) Result {
	r, referenced := l.Command.(Referenced)
	_, isNote := l.Command.(Note)
	unchecked := l.Contents == Digest{}
	if referenced && !unchecked && b.version >= 3 && OverlapChoice(file[fileOverlapAt]) != PayAgain && b.valid(r) {
		if entry, found := b.paidWithout(submitter, r, at, file); found {
			return Result{Code: Overlap, Entry: entry}
		}
	}
	if referenced || unchecked && (isNote || b.version < 3) {
		return b.run(submitter, l.Command)
	}
	given := b.lineKey(submitter, l.Contents)
	key, own := given, uint64(0)
	if b.version >= 3 {
		key, own = b.lineKey(submitter, ContentsOf(l.Command)), uint64(at)+1
	}
	if !unchecked && OverlapChoice(file[fileOverlapAt]) != PayAgain {
		if entry, found := b.overlap(key, given, own, file); found {
			return Result{Code: Overlap, Entry: entry}
		}
		if b.version >= 3 && unseen(file, b.nameRow(submitter)) {
			return Result{Code: TooOld}
		}
	}
	result := b.run(submitter, l.Command)
	if result.Code != OK {
		return result
	}
	if earlier, known := b.referenceSlots.find(key); known {
		b.erase(earlier)
	}
	n := b.name(submitter)
	b.remember(n, key, own, blockLineAt, b.step.Time)
	if b.version >= 3 {
		counts := row(b.names.Write(n.at))
		counts.setU64(nameLinesAt, counts.u64(nameLinesAt)+1)
		file.setU64(fileSeenAt, file.u64(fileSeenAt)+1)
	}
	return result
}

// paidWithout gives the entry at which another file booked a line's command without a reference, unless the reference decides the line.
func (b *book) paidWithout(submitter string, r Referenced, at slot, file row) (entry uint64, found bool) {
	entry, from, known := b.booking(b.lineKey(submitter, ContentsOf(r.Command)))
	if !known || from == uint64(at)+1 || from == 0 && entry > file.u64(fileBeganAt) {
		return 0, false
	}
	_, _, used := b.booking(b.referenceKey(submitter, r.Reference.Text))
	return entry, !used && r.Reference.Date.UnixMilli() > b.nameRow(submitter).i64(nameFloorAt)
}

// overlap gives the entry that booked a line's contents from another file than own. Version 2 kept a line under
// the key that its sender gave, and without its file, so one that it booked since this file began may be an equal line of this file.
func (b *book) overlap(key, given Digest, own uint64, file row) (entry uint64, found bool) {
	entry, from, known := b.booking(key)
	if known && (from != 0 && from != own || from == 0 && (key == given || entry < file.u64(fileBeganAt))) {
		return entry, true
	}
	if key == given {
		return 0, false
	}
	entry, from, known = b.booking(given)
	return entry, known && from != own
}
