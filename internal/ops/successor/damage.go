package successor

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"tally/internal/storage/store"
	"tally/verify"
)

// exactDamage is for how many unreadable entries in a row each is tried. Past that the steps grow, so a range may end late.
const exactDamage = 256

// readLog gives each entry that can be read, and notes the others in the survivor's file.
func (n *stopped) readLog(ctx context.Context, s *Survivor, each func(uint64, store.Record)) {
	next, size := s.First, n.store.Size()
	read := func(to uint64) error {
		return n.store.Records(next, to, func(index uint64, r store.Record) error {
			each(index, r)
			next++
			return ctx.Err()
		})
	}
	for next < size && read(size) != nil && ctx.Err() == nil {
		if !n.store.HasArchive() {
			_ = n.useArchive() // The store mends itself from that, if there is one.
		}
		err := read(next + 1) // One entry fails all that are read with it.
		if err == nil {
			continue
		}
		if s.Unreadable = cmp.Or(s.Unreadable, err.Error()); len(s.Damaged) == 0 || s.Damaged[len(s.Damaged)-1].Last+1 < next {
			s.Damaged = append(s.Damaged, verify.Range{First: next})
		}
		run := &s.Damaged[len(s.Damaged)-1]
		next = min(size, next+1+(next-run.First)/exactDamage)
		run.Last = next - 1
	}
}

// damage lists the entries that the node cannot read. A file that does not say which they are leaves all in doubt.
func (s Survivor) damage() []verify.Range {
	if s.Unreadable != "" && len(s.Damaged) == 0 {
		return []verify.Range{{First: s.First, Last: s.Size() - 1}}
	}
	return s.Damaged
}

// soundTo is the end of the whole entries that the node can give from an index on, or that index.
func (s Survivor) soundTo(index uint64) uint64 {
	if s.Thin || index < s.First {
		return index
	}
	end := s.Size()
	for _, r := range s.damage() {
		if r.Last >= index {
			end = min(end, r.First)
		}
	}
	return max(index, end)
}

func (s Survivor) isWhole() bool { return !s.Thin && s.Unreadable == "" && s.Missing == "" }

// checkWhole refuses a source whose log the new voters could never get. It returns the nodes to copy from:
// the source, and survivors that have what it cannot give.
func checkWhole(source Survivor, survivors []Survivor) (peers []string, _ error) {
	const advice = "Fence another node that has them, put them back and fence it again, or restore a backup into a survivor. " +
		"If you leave its file out, all that only it holds is lost, receipts included"
	peers = []string{source.Address}
	cover := func(from, to uint64) bool {
		for from < to {
			best := slices.MaxFunc(survivors, func(a, b Survivor) int { return cmp.Compare(a.soundTo(from), b.soundTo(from)) })
			if best.soundTo(from) == from {
				return false
			}
			if from = best.soundTo(from); !slices.Contains(peers, best.Address) {
				peers = append(peers, best.Address)
			}
		}
		return true
	}
	for _, r := range source.damage() {
		if !cover(r.First, r.Last+1) {
			return nil, fmt.Errorf("%s has the longest log, and no survivor can read all of its entries %v: %s. %s", source.Name, r, source.Unreadable, advice)
		}
	}
	if source.Missing != "" && !cover(0, source.First) {
		return nil, fmt.Errorf("%s has the longest log, but nothing gives the %d entries that it has pruned: %s. %s", source.Name, source.First, source.Missing, advice)
	}
	return peers, nil
}
