package ledger

import "encoding/binary"

// A bulk file's row is its name's slot, its digest, and then its FileProgress. It is never freed.
const (
	fileWidth      = 128
	fileNameAt     = 0
	fileDigestAt   = 4
	fileRoundAt    = 20
	fileLinesAt    = 24
	fileDoneAt     = 28
	fileBookedAt   = 32
	fileRepeatedAt = 36
	fileRefusedAt  = 40
	fileOrdinalAt  = 44 // how many rounds the name had begun with this one
	fileBeganAt    = 48
	fileRefusalAt  = 56
	fileFloorAt    = 64 // the name's floor for lines when the round began
	fileOverlapAt  = 72
)

type fileKey struct {
	name   slot
	digest Digest
}

// FileProgress is how far the newest round of a bulk file has got. Round is zero for a file that was never begun.
type FileProgress struct {
	Round, Lines, Done uint32
	// Of the lines up to Done, those that are none of these three were left out by the sender.
	// Repeated ones were booked before, under their reference or from another file.
	Booked, Repeated, Refused uint32
	// Began is the entry that began the round, and Refusal that of its newest refused line, or zero.
	Began, Refusal uint64
	Overlap        OverlapChoice
	// Forgotten is the time in Unix milliseconds up to which the submitter's booked lines are forgotten, or zero.
	Forgotten int64
	// Unseen says that the rest of the round could repeat a forgotten line which was not checked when it began.
	Unseen bool
}

func (b *book) findFile(submitter string, digest Digest) (slot, bool) {
	n := b.namesByText[submitter]
	if n == nil {
		return 0, false
	}
	at, begun := b.fileSlots[fileKey{n.at, digest}]
	return at, begun
}

func (b *book) progress(submitter string, digest Digest) FileProgress {
	n := b.nameRow(submitter)
	forgotten := n.i64(nameLinesFloorAt)
	at, begun := b.findFile(submitter, digest)
	if !begun {
		return FileProgress{Forgotten: forgotten}
	}
	r := row(b.files.Read(at))
	overlap := OverlapChoice(r[fileOverlapAt])
	// A round that began with no overlap, and is still its name's newest, can have forgotten only its own lines or harmless ones.
	exposed := overlap == SkipOverlap || r.u32(fileOrdinalAt) != n.u32(nameRoundsAt)
	return FileProgress{
		Round: r.u32(fileRoundAt), Lines: r.u32(fileLinesAt), Done: r.u32(fileDoneAt),
		Booked: r.u32(fileBookedAt), Repeated: r.u32(fileRepeatedAt), Refused: r.u32(fileRefusedAt),
		Began: r.u64(fileBeganAt), Refusal: r.u64(fileRefusalAt), Overlap: overlap,
		Forgotten: forgotten, Unseen: exposed && forgotten != r.i64(fileFloorAt),
	}
}

func (b *book) beginFile(submitter string, c BeginFile) Result {
	at, begun := b.findFile(submitter, c.File)
	switch p := b.progress(submitter, c.File); {
	case begun && c.Lines != p.Lines:
		return Result{Code: Invalid}
	case c.Round == p.Round:
		// The round goes on, with another choice for the lines that are left.
		b.files.Write(at)[fileOverlapAt] = byte(c.Overlap)
		return Result{Done: p.Done}
	case c.Round != p.Round+1 || p.Done < p.Lines:
		return Result{Code: OutOfTurn, Done: p.Done}
	case !begun && b.atBound(submitter, boundFiles):
		return Result{Code: Full}
	}
	n := b.name(submitter)
	if !begun {
		at, _ = b.files.Append()
		b.fileSlots[fileKey{n.at, c.File}] = at
		b.count(n, boundFiles, 1)
	}
	r, own := row(b.files.Write(at)), row(b.names.Write(n.at))
	own.increment(nameRoundsAt)
	clear(r)
	r.setSlot(fileNameAt, n.at)
	copy(r[fileDigestAt:], c.File[:])
	r.setU32(fileRoundAt, c.Round)
	r.setU32(fileLinesAt, c.Lines)
	r.setU32(fileOrdinalAt, own.u32(nameRoundsAt))
	r.setU64(fileBeganAt, b.step.Index)
	r.setI64(fileFloorAt, own.i64(nameLinesFloorAt))
	r[fileOverlapAt] = byte(c.Overlap)
	return Result{}
}

func (r row) increment(at int) { binary.BigEndian.PutUint32(r[at:], r.u32(at)+1) }

func (b *book) takeLine(submitter string, l FileLine) Result {
	at, begun := b.findFile(submitter, l.File)
	if !begun || row(b.files.Read(at)).u32(fileRoundAt) != l.Round {
		return Result{Code: OutOfTurn}
	}
	r := row(b.files.Read(at))
	done, lines := r.u32(fileDoneAt), r.u32(fileLinesAt)
	if done < l.After || done >= min(l.Number, lines) {
		return Result{Code: OutOfTurn, Done: done}
	}
	r = b.files.Write(at)
	r.setU32(fileDoneAt, min(l.Number, lines))
	if l.Number > lines {
		return Result{Done: lines} // This only ends a round whose last lines are left out.
	}
	overlap := OverlapChoice(r[fileOverlapAt])
	result := b.bookLine(submitter, l, overlap)
	result.Done = l.Number
	switch {
	case result.Code == OK:
		r.increment(fileBookedAt)
	case result.Code == Duplicate, result.Code == Overlap && overlap == SkipOverlap:
		r.increment(fileRepeatedAt)
	default:
		r.increment(fileRefusedAt)
		result.Refusal = r.u64(fileRefusalAt)
		r.setU64(fileRefusalAt, b.step.Index)
	}
	return result
}

func (b *book) bookLine(submitter string, l FileLine, overlap OverlapChoice) Result {
	if _, referenced := l.Command.(Referenced); referenced || l.Contents == (Digest{}) {
		return b.run(submitter, l.Command)
	}
	key := b.lineKey(submitter, l.Contents)
	earlier, known := b.referenceSlots.find(key)
	if known && overlap != PayAgain {
		return Result{Code: Overlap, Entry: row(b.references.Read(earlier)).u64(referenceEntryAt)}
	}
	result := b.run(submitter, l.Command)
	if result.Code == OK {
		if known {
			b.erase(earlier)
		}
		b.remember(b.name(submitter), key, 0, blockLineAt, b.step.Time)
	}
	return result
}
