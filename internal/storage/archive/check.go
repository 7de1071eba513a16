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

// VanishedError is ErrMissing for packs that the archive had.
type VanishedError struct {
	First, End uint64 // the packs hold the entries from First up to End
	Object     string // of the first pack
}

func vanished(pack uint64, object string) VanishedError {
	return VanishedError{pack * PackSize, (pack + 1) * PackSize, object}
}

func (e VanishedError) Error() string {
	return fmt.Sprintf("the archive no longer holds the entries from index %d up to %d: %s is gone or damaged", e.First, e.End, e.Object)
}

func (VanishedError) Unwrap() error { return ErrMissing }

// Check lists the group that holds an index, and gives a VanishedError unless each of its packs before size is there, or was given up.
func (a *Archive) Check(ctx context.Context, index, size uint64) error {
	first := index - index%GroupSize
	from, to := first/PackSize, min(first+GroupSize, size)/PackSize
	err := a.checkGroup(ctx, from, to, nil)
	if _, gone := errors.AsType[VanishedError](err); !gone {
		return err
	}
	given, listErr := a.givenUp(ctx)
	if listErr != nil || len(given) == 0 {
		return errors.Join(err, listErr)
	}
	return a.checkGroup(ctx, from, to, given)
}

// CheckRange is Check for the packs that hold the entries from one index up to another, given up or not.
func (a *Archive) CheckRange(ctx context.Context, from, to uint64) error {
	for from < to {
		end := min(to, from-from%GroupSize+GroupSize)
		if err := a.checkGroup(ctx, from/PackSize, (end+PackSize-1)/PackSize, nil); err != nil {
			return err
		}
		from = end
	}
	return nil
}

// checkGroup checks some packs of one group. A listing does not say how many parts a pack should have.
// So one pack, drawn at random, is compared with its head, and the others with the last listing.
func (a *Archive) checkGroup(ctx context.Context, from, to uint64, except ranges) error {
	var packs []uint64
	for pack := from; pack < to; pack++ {
		if !except.holds(pack) {
			packs = append(packs, pack)
		}
	}
	if len(packs) == 0 {
		return nil
	}
	names, err := a.objects.List(ctx, path.Dir(a.headName(from)))
	if err != nil {
		return err
	}
	if err := a.checkCounts(names, packs); err != nil {
		return err
	}
	pack, spoilt := packs[rand.IntN(len(packs))], a.spoiltHead.Load() //nolint:gosec // It only spreads the checks.
	if spoilt != nil && slices.Contains(packs, *spoilt) {
		pack = *spoilt
	}
	t, err := a.readHead(ctx, pack)
	if unusable(err) {
		a.spoiltHead.Store(&pack)
		return vanished(pack, a.headName(pack))
	} else if err != nil {
		return err
	}
	if spoilt != nil && *spoilt == pack {
		a.spoiltHead.Store(nil)
	}
	for _, p := range t.parts {
		if name := a.partName(pack, p.digest); !slices.Contains(names, path.Base(name)) {
			a.noteParts(pack, len(t.parts))
			return vanished(pack, name)
		}
	}
	return nil
}

// checkCounts names the first run of packs that lack an object.
func (a *Archive) checkCounts(names []string, packs []uint64) error {
	heads, parts := map[uint64]bool{}, map[uint64]int{}
	for _, name := range names {
		digits, kind, _ := strings.Cut(name, ".")
		if first, err := strconv.ParseUint(digits, 10, 64); err == nil && kind == "head" {
			heads[first/PackSize] = true
		} else if err == nil {
			parts[first/PackSize]++
		}
	}
	lacks := func(pack uint64) bool {
		before, _ := a.partCounts.Get(pack)
		return !heads[pack] || parts[pack] < max(before, 1)
	}
	for _, pack := range packs {
		if !lacks(pack) {
			a.noteParts(pack, parts[pack])
			continue
		}
		gone := vanished(pack, a.headName(pack))
		if heads[pack] {
			gone.Object = "a part of " + a.name("packs", pack*PackSize)
		}
		for next := pack + 1; next <= packs[len(packs)-1] && lacks(next); next++ {
			gone.End += PackSize
		}
		return gone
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
