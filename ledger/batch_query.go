package ledger

import (
	"tally/internal/base/wire"
)

// BatchState answers a BatchQuery. Began is zero for a batch that was never begun.
type BatchState struct {
	// Began is the entry that began its first run.
	Began uint64
	// Paid is the [Chain] of its booked lines, and Booked their number. Of those, Repeated were [Duplicate].
	Paid             Digest
	Booked, Repeated uint32
	// Unlisted is how many of the first booked lines are no longer listed. It rises only while the batch is closed.
	Unlisted uint32
	// Open says that it has a run with lines left or refused, and has not been closed since.
	Open bool
	// These are of its newest run. Run is zero after a [CloseBatch]. Of the Done lines, Refused are not booked.
	Run                  uint64
	File                 Digest
	Lines, Done, Refused uint32
	Waived               uint64
	// Forgotten is the newest entry among the owner's payments that the ledger can no longer compare with a line, or zero.
	// In a ledger that had accounts before version 4, it is at least the entry that began that.
	// Before version 6, unless this is below Waived or [BeginRun.Compared], a run is [Displaced], and one that would begin with lines is [TooOld].
	Forgotten uint64
	// Twin is the entry that began the newest other batch which has booked lines of the file that was asked about, or zero.
	// A run with lines is an [Overlap] unless this is zero or below Waived.
	Twin uint64
}

// BatchQuery asks for the BatchState of one of the caller's batches, to which it would send a file with this [FileDigest].
func BatchQuery(batch string, file Digest) []byte { return batchQuery(queryBatch, batch, file) }

func batchQuery(kind uint16, batch string, file Digest) []byte {
	w := newQuery(kind)
	w.Text(batch)
	w.Raw(file[:])
	return w
}

// BatchStanding answers a StandingQuery.
type BatchStanding struct {
	BatchState
	// Compared is that of its newest run.
	Compared uint64
	// Decided is the highest [BeginRun.Asked] that can no longer open the batch again, or change its file.
	Decided uint64
	// Unnoted is the entry up to which a sender must look in histories, or zero. It is Forgotten, or the entry that began
	// version 5 if that is later and the owner may have posted a hold or funded a new account before it.
	Unnoted uint64
	// Ageing says that the owner's payments by hand since Compared have filled a third of the room that they have.
	// A sender that compares its lines again and begins another run now needs no history.
	Ageing bool
	// Upgraded is the entry that ended version 4 in a ledger with accounts, or zero. Before it, a line took the note of an equal one in another batch.
	Upgraded uint64
	// Issuer says that the caller may have funded new accounts of other owners.
	Issuer bool
}

// StandingQuery is a [BatchQuery] with a longer answer. It needs version 5.
func StandingQuery(batch string, file Digest) []byte { return batchQuery(queryStanding, batch, file) }

// WaitedQuery asks whether a line of one of the caller's batches has ever been [Waiting]. The answer is a bool. It needs version 6.
// The approval of such a line books its reference, and the batch counts it only when a later run meets it.
func WaitedQuery(batch string) []byte {
	w := newQuery(queryWaited)
	w.Text(batch)
	return w
}

// BookedLine is a line that a batch has booked: its [LineName], and the entry that holds its [RunLine].
type BookedLine struct {
	Name  Digest
	Entry uint64
}

// MaxBookedLines is the most lines in one answer to a BookedLinesQuery.
const MaxBookedLines = 8192

// BookedLinesQuery asks for the lines that one of the caller's batches has booked, in the order of booking, after the first
// skip of them. The answer has [MaxBookedLines] unless fewer are left, and none if skip is below [BatchState.Unlisted].
func BookedLinesQuery(batch string, skip uint32) []byte {
	w := newQuery(queryBookedLines)
	w.Text(batch)
	w.U32(skip)
	return w
}

// ParseBookedLines decodes the answer to a BookedLinesQuery.
func ParseBookedLines(answer []byte) ([]BookedLine, error) {
	r := wire.NewReader(answer)
	lines := make([]BookedLine, len(answer)/(len(Digest{})+8))
	for i := range lines {
		lines[i] = BookedLine{Name: readDigest(r), Entry: r.U64()}
	}
	return lines, r.Done()
}

// OverlapQuery asks which of some lines would be an [Overlap] in one of the caller's batches, begun or not, if nothing were waived.
// It takes as many of the lines as fit in one query, at least one, and says how many. [ParseLines] reads the answer:
// for each line the newest entry that booked an equal payment outside the batch, or zero.
// Under version 5 it may instead be one that booked the line's reference with other leading zeros before that version, if the ledger had holds by then.
// A node takes no query over 64 KiB, so ask about more than a few hundred legs in parts: the highest answer is the line's.
func OverlapQuery(batch string, lines []Command) (query []byte, taken int) {
	w := newQuery(queryOverlap)
	w.Text(batch)
	start := len(w)
	for taken < min(len(lines), MaxLinesQuery) && len(w)-start < maxOverlapQuery {
		lines[taken].write(&w)
		taken++
	}
	return w, taken
}

// maxOverlapQuery is the size at which an OverlapQuery takes no further line.
const maxOverlapQuery = 32 << 10

// OpenBatch is one of the batches that an OpenBatchesQuery lists.
type OpenBatch struct {
	Name   string
	Began  uint64
	Booked uint32
}

// MaxOpenBatches is the most batches in one answer to an OpenBatchesQuery.
const MaxOpenBatches = 256

// OpenBatchesQuery asks for the caller's open batches that began after an entry, oldest first.
func OpenBatchesQuery(after uint64) []byte {
	w := newQuery(queryOpenBatches)
	w.U64(after)
	return w
}

// NewestBatchesQuery asks for the caller's last [MaxOpenBatches] batches, open or not, oldest first. It needs version 5.
func NewestBatchesQuery() []byte { return newQuery(queryNewestBatches) }

// EditedBatchesQuery is like an [OpenBatchesQuery], for the batches that began under version 4 and booked lines before their newest run.
// Those may have had files that the ledger does not know. It needs version 5.
func EditedBatchesQuery(after uint64) []byte {
	w := newQuery(queryEditedBatches)
	w.U64(after)
	return w
}

// PastRunsQuery asks for the runs of one of the caller's batches that booked lines and have ended, up to the last [MaxBookedLines].
// It leaves out [BatchState.Run]. The answer has 8 bytes for each, which [ParseLines] reads. It needs version 5.
func PastRunsQuery(batch string) []byte {
	w := newQuery(queryPastRuns)
	w.Text(batch)
	return w
}

// ParseOpenBatches decodes the answer to an OpenBatchesQuery, an EditedBatchesQuery or a NewestBatchesQuery.
func ParseOpenBatches(answer []byte) ([]OpenBatch, error) {
	r := wire.NewReader(answer)
	batches := make([]OpenBatch, r.Count(4+8+4))
	for i := range batches {
		batches[i] = OpenBatch{Name: r.Text(), Began: r.U64(), Booked: r.U32()}
	}
	return batches, r.Done()
}

// BoundFileQuery asks whether the caller tied a batch's name to a file under version 2 or 3, whatever that name was.
// The digest is that of the file's commands, under which a [FileQuery] finds it if it was sent without a name. The answer is a bool.
func BoundFileQuery(file Digest) []byte { return append(newQuery(queryBoundFile), file[:]...) }
