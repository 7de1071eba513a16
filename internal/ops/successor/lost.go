package successor

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"tally/internal/storage/archive"
	"tally/verify"
)

// noteLost decides which entries may be inherited without their attachments. What a stalled successor gave up
// stays lost only if a full survivor has stored that, so that founding again can bring the attachments back.
func (e *recoveredLog) noteLost(l lineage, r Request) {
	e.lost = slices.Clone(l.continued.Genesis().Lost())
	for _, s := range r.Survivors {
		for _, lost := range s.Lost {
			if !slices.Contains(e.lost, lost) {
				e.lost = append(e.lost, lost)
			}
		}
	}
	e.takesThin = r.WithoutAttachments
}

// salvageFrom looks for attachments past the archive's damage and its last seal, where only a survivor's entries prove them.
func (e *recoveredLog) salvageFrom(ctx context.Context, r Request) func(uint64, verify.Entry) verify.Entry {
	open := sync.OnceValue(func() (all []*archive.Salvage) {
		var failures error
		for _, place := range r.archivePlaces() {
			if s, err := openSealed(ctx, place, e.trust.History().Genesis(), nil); err == nil {
				all = append(all, s.archive.Salvage())
			} else {
				failures = errors.Join(failures, fmt.Errorf("%s: %w", place, err))
			}
		}
		e.unsalvaged = failures
		return all
	})
	return func(index uint64, entry verify.Entry) verify.Entry {
		if r.WithoutArchive {
			return entry
		}
		for _, s := range open() {
			if e.unsalvaged == nil {
				entry, e.unsalvaged = s.Complete(ctx, index, entry)
			}
		}
		return entry
	}
}

// checkNoneLeftOut refuses to give up an attachment that a survivor may have in its log, before the part that is in its file.
func (e *recoveredLog) checkNoneLeftOut(survivors []Survivor) error {
	for _, entry := range slices.Concat(e.afterSnapshot, e.extra) {
		index := entry.index
		if entry.Withheld == nil || e.lost.Has(index) {
			continue
		}
		for _, s := range survivors {
			if s.Attached != nil && (verify.Lost{*s.Attached}).Has(index) && s.Stretch != nil && index < s.Stretch.First {
				return fmt.Errorf("%w, or their attachments: %w", ErrWouldDrop, (&held{Stretch: s.Stretch, name: s.Name}).startsLate(s.Size(), index))
			}
		}
	}
	return nil
}

// lacking explains why the recovered log ends before a stretch's entries do.
func (e *recoveredLog) lacking(h *held, size, index uint64) error {
	const advice = "fence a full learner or a backup that has it, or add --without-attachments to keep the entries without the attachments that nobody has"
	return errors.Join(fmt.Errorf("%s has %d entries, but no survivor has the attachment of entry %d; %s", h.name, size, index, advice), e.unsalvaged)
}

// allLost lists the recovered log's entries that lack their attachments. A range runs on over entries that never had one.
func (e *recoveredLog) allLost() (all verify.Lost) {
	size := e.frontier.Size()
	for _, r := range e.lost {
		if r.First < size {
			all = append(all, verify.Range{First: r.First, Last: min(r.Last, size-1)})
		}
	}
	inRange, entries := false, slices.Concat(e.afterSnapshot, e.extra)
	for i, entry := range entries {
		inRange = inRange && entries[i-1].index+1 == entry.index // The archive's entries have their attachments.
		switch index := entry.index; {
		case len(entry.Attachment) > 0:
			inRange = false
		case entry.Withheld == nil || e.lost.Has(index):
		case inRange:
			all[len(all)-1].Last = index
		default:
			all, inRange = append(all, verify.Range{First: index, Last: index}), true
		}
	}
	return all
}
