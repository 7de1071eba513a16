package archive

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"strconv"
	"strings"
)

// GroupSize is the number of entries whose objects share a folder, and which one Check covers.
const GroupSize = 1 << folderLevel

// VanishedError is ErrMissing for a pack that the archive had.
type VanishedError struct {
	First  uint64 // the index of the pack's first entry
	Object string
}

func (e VanishedError) Error() string {
	return fmt.Sprintf("the archive no longer holds the entries from index %d: %s is gone", e.First, e.Object)
}

func (VanishedError) Unwrap() error { return ErrMissing }

// Check lists the group that holds an index, and gives a VanishedError unless each of its packs before size is there.
// A listing does not say how many parts a pack should have. So one pack, drawn at random, is compared with its head,
// and the others with the last listing.
func (a *Archive) Check(ctx context.Context, index, size uint64) error {
	first := index - index%GroupSize
	from, to := first/PackSize, min(first+GroupSize, size)/PackSize
	if from >= to {
		return nil
	}
	names, err := a.objects.List(ctx, path.Dir(a.headName(from)))
	if err != nil {
		return err
	}
	if err := a.checkCounts(names, from, to); err != nil {
		return err
	}
	pack := from + rand.Uint64N(to-from) //nolint:gosec // It only spreads the checks.
	t, err := a.readHead(ctx, pack)
	if errors.Is(err, ErrDamaged) {
		return nil // Reads report that, and a node that holds the pack mends it.
	} else if err != nil {
		return err
	}
	for _, p := range t.parts {
		if name := a.partName(pack, p.digest); !slices.Contains(names, path.Base(name)) {
			a.noteParts(pack, len(t.parts))
			return VanishedError{pack * PackSize, name}
		}
	}
	return nil
}

func (a *Archive) checkCounts(names []string, from, to uint64) error {
	heads, parts := map[uint64]bool{}, map[uint64]int{}
	for _, name := range names {
		digits, kind, _ := strings.Cut(name, ".")
		if first, err := strconv.ParseUint(digits, 10, 64); err == nil && kind == "head" {
			heads[first/PackSize] = true
		} else if err == nil {
			parts[first/PackSize]++
		}
	}
	for pack := from; pack < to; pack++ {
		if !heads[pack] {
			return VanishedError{pack * PackSize, a.headName(pack)}
		}
		if before, _ := a.partCounts.Get(pack); parts[pack] < max(before, 1) {
			return VanishedError{pack * PackSize, "a part of " + a.name("packs", pack*PackSize)}
		}
		a.noteParts(pack, parts[pack])
	}
	return nil
}

func (a *Archive) noteParts(pack uint64, count int) {
	if count > 1 {
		a.partCounts.Add(pack, count)
	}
}

// IDsFrom returns the first index of the oldest pack below the anchor that may hold an id with a timestamp
// after ms, by the archive's own word. With none, it is the start of the pack that the anchor ends in.
func (a *Archive) IDsFrom(ctx context.Context, anchor Anchor, ms int64) (uint64, error) {
	from, to := uint64(0), anchor.Size()/PackSize
	for from < to {
		middle := (from + to) / 2
		s, err := a.summary(ctx, middle)
		if err != nil {
			return 0, err
		}
		if slices.ContainsFunc(s, func(n node) bool { return n.ids.newest > ms }) {
			to = middle
		} else {
			from = middle + 1
		}
	}
	return from * PackSize, nil
}
