package retention

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"tally/internal/consensus/position"
	"tally/internal/references"
	"tally/internal/storage/archive"
	"tally/internal/storage/disk"
	"tally/internal/storage/store"
	"tally/verify"
)

// packsPerCheck is how many packs one Check reads, side by side.
const packsPerCheck = 8

// NoVoters stands for the index from which voters hold a log, when too few do.
const NoVoters = math.MaxUint64

// ErrNoSuchCopy means that a question is not about what the node holds, or holds no longer.
var ErrNoSuchCopy = errors.New("the node has no such copy")

// Holder answers for a data folder: would anything be lost with it? Only it can know, and it deletes nothing.
type Holder struct {
	Log     *store.Store
	Archive *archive.Archive
	// NoArchive says why Archive is nil, if one is known.
	NoArchive error
	// NeedsArchive is false for a learner that only knows of the voters' archive, and need have no access to it.
	NeedsArchive bool
	// Runs gives the runs of old references in a running voter's ledger, if it has any. It fails while the voter has no state.
	Runs func() (*references.Catalog, error)
	// Places lists where the node has had its archive.
	Places func(disk.FS, string) ([]string, error)
	// Journal reads a voter's journal. It is nil on a node that has none.
	Journal func(*store.Store) (Journal, error)

	spoilt func(first uint64) // on a running node, hears of each pack that the archive does not give
}

// Holder answers for the keeper's node as it is now.
func (k *Keeper) Holder() Holder {
	use := k.archiveUse()
	return Holder{Log: k.log, Archive: use.Archive, NoArchive: use.unopened, NeedsArchive: use.Keep || k.options.Voter, spoilt: k.noteSpoilt}
}

// Copy is one run of entries in a data folder.
type Copy struct {
	Folder     string // within the data folder; "" for the log itself
	First, End uint64
	// Root is that of the first End entries.
	Root verify.Hash
	// Damaged says that the copy may go on past End, where nothing can be compared.
	Damaged bool
	// Unmoved says that some of its files still lie among the log's, so the folder alone does not have it.
	Unmoved bool
	// Lasting says that it would outlast a power cut.
	Lasting bool
	// Journal is what a voter holds after the end of its log.
	Journal Journal
}

// Journal is the entries that a voter may have signed and not applied. They may have receipts. Its zero value is none.
type Journal struct {
	// Last is the last slot that it tells of. A log that has passed that slot has them all.
	Last position.Position
	// End is an index before which they lie. The log may never get so far.
	End uint64
}

// AnyEnd is the End of a journal of which nothing more is known.
const AnyEnd = math.MaxInt64

// Wanted is what other voters must hold in the copy's place.
func (c Copy) Wanted() Wanted {
	return Wanted{From: c.First, Size: c.End, Root: &c.Root, Open: c.Damaged, Lasting: c.Lasting, Journal: c.Journal}
}

// Copies lists the log and all that is set aside. A quick list leaves out what was cut off for damage, which the log has copied again.
// Nor has it the journal, which the log is about to take.
func (h Holder) Copies(_ context.Context, quick bool) ([]Copy, error) {
	copies, err := h.copies(quick)
	lasting := !quick && disk.Lasts(h.Log.Options().FS, h.Log.Options().Dir)
	for i := range copies {
		copies[i].Lasting = lasting
	}
	return copies, err
}

func (h Holder) copies(quick bool) ([]Copy, error) {
	var journal Journal
	var unread error
	if h.Journal != nil && !quick { // First, since its entries pass to the log.
		journal, unread = h.Journal(h.Log)
	}
	// A log is noted as set aside before the start moves past it, so the start is read first.
	live := Copy{First: h.Log.First(), End: h.Log.Size(), Damaged: h.Log.Options().ReadOnly && h.Log.Damaged() || unread != nil, Journal: journal}
	end, err := h.Log.Anchor(live.End)
	if err != nil {
		return nil, err
	}
	live.Root = end.Entries.Root()
	skipped, err := h.Log.SkippedLogs()
	copies := []Copy{live}
	for _, old := range skipped {
		copies = append(copies, Copy{Folder: h.name(old.Dir), First: old.First, End: old.End.Size(), Root: old.End.Entries.Root(), Unmoved: !old.Moved})
	}
	if err != nil || quick {
		return copies, err
	}
	cut, err := h.Log.CutOff()
	for _, folder := range cut {
		copies = append(copies, Copy{Folder: h.name(folder.Dir), First: h.startOf(folder.Dir), End: live.End, Root: live.Root, Damaged: true})
	}
	files, listErr := h.Log.Options().FS.List(h.Log.Options().Dir)
	for _, f := range files {
		if strings.HasPrefix(f.Name, store.AbandonedPrefix) { // It is of another history, so no index of this log says anything of it.
			copies = append(copies, Copy{Folder: f.Name, First: live.End, End: live.End, Root: live.Root, Damaged: true})
		}
	}
	return copies, errors.Join(err, listErr)
}

// name is that of a folder which was set aside, within the data folder.
func (Holder) name(dir string) string { return path.Join(store.SetAsideDir, filepath.Base(dir)) }

// startOf is where a log that was cut off began, or zero if its checkpoints do not say.
func (h Holder) startOf(dir string) uint64 {
	old, err := h.Log.OpenSetAside(dir)
	if err != nil {
		return 0
	}
	defer func() { _ = old.Close() }() // It is only read.
	return old.First()
}

// Question asks whether the entries of a copy from an index on may go.
type Question struct {
	Copy
	From uint64
	// VotersFrom is the index from which EnoughVoters others have just shown that they hold the log, with the copy's root.
	VotersFrom uint64
	// Quick asks for a Warning.
	Quick bool
}

// Answer is the verdict on the entries from the question's index up to Next.
type Answer struct {
	Verdict Verdict
	Next    uint64
	// Done says that the copy has no entries after those.
	Done bool
	// Why is what the archive lacks, with the verdict Keep. GivenUp says that an operator has declared that lost.
	Why     string
	GivenUp bool
}

// Check answers for as many entries as take a few seconds. The log itself may be asked about entries before its start.
func (h Holder) Check(ctx context.Context, q Question) (Answer, error) {
	if q.From > math.MaxInt64 { // No log is so long, and the sums below would wrap.
		return Answer{}, ErrNoSuchCopy
	}
	e, end := Evidence{Purpose: Requested}, max(q.End, q.Journal.End)
	if q.Quick {
		e.Purpose = Warning
	}
	if q.Damaged {
		e.Kind, end = Damaged, NoVoters
	}
	if unique := h.checkUnique(ctx, q); errors.Is(unique, ErrNoSuchCopy) {
		return Answer{}, unique
	} else if e.Unique = unique != nil; e.Unique {
		return Answer{Verdict: Decide(e), Next: q.End, Why: unique.Error()}, nil
	}
	if q.From >= min(q.VotersFrom, end) {
		e.Voters = EnoughVoters // Or there is nothing left to hold.
		return Answer{Verdict: Decide(e), Next: max(q.From, q.End), Done: true}, nil
	}
	to := min(end, q.VotersFrom, packStart(q.From)+packsPerCheck*archive.PackSize)
	if q.Quick {
		to = min(end, q.VotersFrom, groupEnd(q.From))
	}
	if q.From < q.End {
		to = min(to, q.End)
	}
	anchor, err := h.anchor(q, to)
	if err != nil {
		return Answer{}, err
	}
	for _, found := range h.compare(ctx, q, anchor, to) {
		if e.Archive = found.match; Decide(e) == Keep {
			return Answer{Next: to, Why: found.err.Error(), GivenUp: found.match == GivenUp}, nil
		}
	}
	return Answer{Verdict: Decide(e), Next: to, Done: to == end}, nil
}

// checkUnique looks at the whole of a copy, with the first question about it.
func (h Holder) checkUnique(ctx context.Context, q Question) error {
	if q.Quick || q.From > q.First || len(h.Log.Options().Genesis.Lost()) == 0 {
		return nil
	} else if q.Folder == "" {
		return CheckUnique(ctx, h.Log, q.From, q.End, FromArchive(h.Archive))
	} else if q.Damaged { // It is never released.
		return nil
	}
	old, err := h.skipped(q.Copy)
	if err != nil {
		return err
	}
	return checkUniqueAside(ctx, h.Log, old.Dir, q.From, q.End, h.Archive)
}

// anchor returns trees that vouch for a copy's entries before an index, as far as any do.
func (h Holder) anchor(q Question, to uint64) (archive.Anchor, error) {
	if q.Folder == "" || q.Damaged {
		if to = min(to, q.End); to > h.Log.Size() {
			return archive.Anchor{}, ErrNoSuchCopy
		} else if base := h.Log.Base(); to <= base.Size() {
			return base, nil
		}
		return h.Log.Anchor(to)
	}
	old, err := h.skipped(q.Copy)
	return old.End, err
}

func (h Holder) skipped(held Copy) (store.Skipped, error) {
	skipped, err := h.Log.SkippedLogs()
	i := slices.IndexFunc(skipped, func(old store.Skipped) bool { return h.name(old.Dir) == held.Folder && old.End.Size() == held.End })
	if i < 0 {
		return store.Skipped{}, cmp.Or(err, ErrNoSuchCopy)
	}
	return skipped[i], nil
}

// finding is the match of some entries, with the reason if it is below Listed.
type finding struct {
	match Match
	err   error
}

// compare looks in the archive for the entries from the question's index up to another. It gives at least one finding.
func (h Holder) compare(ctx context.Context, q Question, anchor archive.Anchor, to uint64) []finding {
	found := func(from uint64, passed Match, err error) finding {
		if gone, ok := errors.AsType[archive.VanishedError](err); ok {
			from = gone.First
		}
		match, err := matched(ctx, h.Archive, from, passed, err)
		return finding{match, err}
	}
	if err := h.identifyArchive(ctx); err != nil {
		return []finding{{Unseen, err}}
	}
	switch {
	case q.From >= q.End && !q.Damaged: // No tree of this node reaches into its journal.
		return []finding{found(q.From, Bytes, h.Archive.ReadBackSealed(ctx, q.From, to))}
	case q.From >= q.End: // No tree reaches this far.
		return []finding{found(q.From, Listed, h.Archive.CheckRange(ctx, q.From, to))}
	case q.Quick:
		return []finding{found(q.From, Listed, h.list(ctx, q, anchor, to))}
	}
	findings := make([]finding, (packEnd(to)-packStart(q.From))/archive.PackSize)
	var reading sync.WaitGroup
	for i := range findings {
		start := packStart(q.From) + uint64(i)*archive.PackSize
		reading.Go(func() {
			f := &findings[i]
			if f.match, f.err = readBack(ctx, h.Archive, anchor, max(start, q.From), min(start+archive.PackSize, to)); f.err != nil {
				f.err = fmt.Errorf("the archive does not give the pack at index %d: %w", start, f.err)
			}
			if isLoss(f.err) && h.spoilt != nil {
				h.spoilt(start)
			}
		})
	}
	reading.Wait()
	return findings
}

// identifyArchive fails unless the node has an archive that can stand in for its data folder.
func (h Holder) identifyArchive(ctx context.Context) error {
	if h.Archive == nil {
		return cmp.Or(h.NoArchive, errors.New("it knows of no archive"))
	}
	return h.Archive.Backs(ctx, h.Log.Options().FS, h.Log.Options().Dir)
}

// list checks some entries of one group with a few requests.
func (h Holder) list(ctx context.Context, q Question, anchor archive.Anchor, to uint64) error {
	from := q.From
	if err := h.Archive.CheckListed(ctx, from, to); err != nil {
		return err
	}
	gaps, err := h.Archive.Gaps(ctx)
	for _, gap := range gaps { // A listing may not show a lost part. Packs are saved again in order, so the last one tells.
		if end := min(gap.End, to); err == nil && end > max(gap.First, from) {
			err = h.Archive.CheckRange(ctx, end-1, end)
		}
	}
	// A head's roots cover all entries before its end, so one shows that the archive is of this history.
	if end := packStart(to); err == nil && q.Folder == "" && end > max(from, h.Log.First()) {
		var own archive.Anchor
		if own, err = h.Log.Anchor(end); err == nil {
			err = h.Archive.CompareRoots(ctx, own)
		}
	}
	if err != nil {
		return err
	}
	return h.Archive.ReadBack(ctx, anchor, to-1, to)
}
