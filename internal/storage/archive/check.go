package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"

	"tally/internal/base/wire"
	"tally/internal/storage/archive/bucket"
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

// Check lists the group that holds an index, and gives a VanishedError unless each of its packs before size is there,
// or was given up and has not been found whole since.
func (a *Archive) Check(ctx context.Context, index, size uint64) error {
	first := index - index%GroupSize
	from, to := first/PackSize, min(first+GroupSize, size)/PackSize
	_, err := a.checkGroup(ctx, from, to, nil)
	if _, gone := errors.AsType[VanishedError](err); !gone {
		return err
	}
	given, listErr := a.givenUp(ctx)
	if listErr != nil || len(given) == 0 {
		return errors.Join(err, listErr)
	}
	unwatched, err := a.unwatched(ctx, given, from, to)
	if err == nil {
		_, err = a.checkGroup(ctx, from, to, runsOf(unwatched))
	}
	return err
}

// CheckListed is Check for the packs that hold the entries from one index up to another, within the first one's group, given up or not.
func (a *Archive) CheckListed(ctx context.Context, from, to uint64) error {
	to = min(to, from-from%GroupSize+GroupSize)
	_, err := a.checkGroup(ctx, from/PackSize, (to+PackSize-1)/PackSize, nil)
	return err
}

// CheckRange gives a VanishedError unless every object is there of the packs that hold the entries from one index up to another,
// given up or not. It is for a caller that is about to delete its copy, so it asks each pack's head for its parts.
func (a *Archive) CheckRange(ctx context.Context, from, to uint64) error {
	return a.checkRange(ctx, from, to, nil)
}

// CheckWanted is CheckRange but for the packs that were given up.
func (a *Archive) CheckWanted(ctx context.Context, from, to uint64) error {
	given, err := a.givenUp(ctx)
	if err != nil {
		return err
	}
	return a.checkRange(ctx, from, to, given)
}

func (a *Archive) checkRange(ctx context.Context, from, to uint64, except ranges) error {
	for from < to {
		end := min(to, from-from%GroupSize+GroupSize)
		first, last := from/PackSize, (end+PackSize-1)/PackSize
		names, err := a.checkGroup(ctx, first, last, except)
		if err == nil {
			err = eachPack(except.without(first, last), func(pack uint64) error { return a.checkParts(ctx, pack, names) })
		}
		if err != nil {
			return err
		}
		from = end
	}
	return nil
}

// Recheck is Check for some whole packs of one group that have been in doubt. It believes no listing, and asks for each object.
func (a *Archive) Recheck(ctx context.Context, from, to uint64) error {
	given, err := a.givenUp(ctx)
	if err != nil {
		return err
	}
	unwatched, err := a.unwatched(ctx, given, from/PackSize, to/PackSize)
	if err != nil {
		return err
	}
	ctx = bucket.FromMedium(ctx)
	return eachPack(runsOf(unwatched).without(from/PackSize, to/PackSize), func(pack uint64) error { return a.checkHead(ctx, pack, nil) })
}

// eachPack checks a few packs at a time, and gives the error of the first that fails.
func eachPack(packs []uint64, check func(pack uint64) error) error {
	for batch := range slices.Chunk(packs, uploads) {
		errs := make([]error, len(batch))
		var reading sync.WaitGroup
		for i, pack := range batch {
			reading.Go(func() { errs[i] = check(pack) })
		}
		reading.Wait()
		if err := cmp.Or(errs...); err != nil {
			return err
		}
	}
	return nil
}

// checkGroup checks some packs of one group, and returns its listing. That does not say how many parts a pack should have,
// and may show what is gone or cannot be read. So one pack in turn is asked for each object, and the others are compared with the last listing.
func (a *Archive) checkGroup(ctx context.Context, from, to uint64, except ranges) (names []string, err error) {
	packs := except.without(from, to)
	if len(packs) == 0 {
		return nil, nil
	}
	if names, err = a.objects.List(ctx, path.Dir(a.headName(from))); err != nil {
		return nil, err
	}
	if err := a.checkCounts(ctx, names, packs); err != nil {
		return nil, err
	}
	pack, failing := a.packInTurn(packs), a.failing.Load()
	if failing != nil && slices.Contains(packs, *failing) {
		pack = *failing
	}
	if err = a.checkHead(ctx, pack, nil); err != nil {
		a.failing.Store(&pack)
	} else if failing != nil && *failing == pack {
		a.failing.CompareAndSwap(failing, nil)
	}
	return names, err
}

// packInTurn gives each of some packs once before it gives any again.
func (a *Archive) packInTurn(packs []uint64) uint64 {
	key := [3]uint64{packs[0], packs[len(packs)-1], uint64(len(packs))} // With and without a gap, a range has turns of its own.
	last, known := a.turns.Get(key)
	if !known {
		last = rand.IntN(len(packs)) //nolint:gosec // Nodes that often restart should still reach every head.
	}
	turn := (last + 1) % len(packs)
	a.turns.Add(key, turn)
	return packs[turn]
}

// checkParts is checkHead, but reads only the end of the head if all is well.
func (a *Archive) checkParts(ctx context.Context, pack uint64, names []string) error {
	raw, err := a.objects.Get(ctx, a.headName(pack), prefaceSize(pack)+idsSize+int64(leafRowsSize), int64(maxTableSize-leafRowsSize))
	if err != nil && !unusable(err) {
		return err
	}
	if parts, err := parseParts(wire.NewReader(raw)); err == nil && len(a.unlisted(pack, parts, names)) == 0 {
		return nil
	}
	return a.checkHead(ctx, pack, names)
}

// checkHead checks that a pack's head is sound, and that all the parts that it names are there.
// A listing may lag, so it only spares the request for an object that it has.
func (a *Archive) checkHead(ctx context.Context, pack uint64, names []string) error {
	t, err := a.readHead(ctx, pack)
	if errors.Is(err, ErrMissing) {
		return vanished(pack, a.headName(pack))
	} else if lost(err) || unusable(err) && !a.objects.Remote() { // A server's errors are no ground to give a pack up.
		a.failing.Store(&pack)
		return vanished(pack, a.headName(pack))
	} else if err != nil {
		return err
	}
	a.partCounts.Remove(pack) // A listing may have counted files that are no part of it.
	a.noteParts(pack, len(t.parts))
	for _, name := range a.unlisted(pack, t.parts, names) {
		if there, err := a.exists(ctx, name); err != nil {
			return err
		} else if !there {
			return vanished(pack, name)
		}
	}
	return nil
}

// unlisted names those of a pack's parts that a listing lacks.
func (a *Archive) unlisted(pack uint64, parts []part, names []string) (lacking []string) {
	for _, p := range parts {
		name := a.partName(pack, p.digest)
		if _, listed := slices.BinarySearch(names, path.Base(name)); !listed {
			lacking = append(lacking, name)
		}
	}
	return lacking
}

// checkCounts names the first run of packs that lack an object.
func (a *Archive) checkCounts(ctx context.Context, names []string, packs []uint64) error {
	heads, parts := map[uint64]bool{}, map[uint64]int{}
	for _, name := range names {
		digits, kind, _ := strings.Cut(name, ".")
		if first, err := strconv.ParseUint(digits, 10, 64); err == nil && kind == "head" {
			heads[first/PackSize] = true
		} else if err == nil {
			parts[first/PackSize]++
		}
	}
	suspect := func(pack uint64) bool {
		before, _ := a.partCounts.Get(pack)
		return !heads[pack] || parts[pack] < max(before, 1)
	}
	for _, pack := range packs {
		if !suspect(pack) {
			a.noteParts(pack, parts[pack])
			a.foundGone.Remove(pack)
			continue
		}
		err := a.checkHead(ctx, pack, names)
		if gone, ok := errors.AsType[VanishedError](err); ok {
			end := pack + 1
			for end <= packs[len(packs)-1] && suspect(end) {
				end++
			}
			gone.End = a.goneUpTo(ctx, names, pack+1, end) * PackSize
			return gone
		} else if err != nil {
			return err
		}
		a.foundGone.Remove(pack)
	}
	return nil
}

// goneUpTo returns the first of some packs that is not shown to lack an object, or their end. An operator may give up those before it.
// Each is asked for once, since a loss of thousands is checked every few seconds until it is mended.
func (a *Archive) goneUpTo(ctx context.Context, names []string, from, end uint64) uint64 {
	for batch := range slices.Chunk(ranges{}.without(from, end), probes) {
		var asking sync.WaitGroup
		for _, pack := range batch {
			if !a.foundGone.Contains(pack) {
				asking.Go(func() {
					if errors.Is(a.checkHead(ctx, pack, names), ErrMissing) {
						a.foundGone.Add(pack, struct{}{})
					}
				})
			}
		}
		asking.Wait()
		if i := slices.IndexFunc(batch, func(pack uint64) bool { return !a.foundGone.Contains(pack) }); i >= 0 {
			return batch[i]
		}
	}
	return end
}

func (a *Archive) noteParts(pack uint64, count int) {
	if count > 1 {
		a.partCounts.Add(pack, count)
	}
}
