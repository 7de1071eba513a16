package archive

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
)

// ranges are runs of packs, each from its first up to its end.
type ranges [][2]uint64

func (r ranges) holds(pack uint64) bool {
	return slices.ContainsFunc(r, func(run [2]uint64) bool { return run[0] <= pack && pack < run[1] })
}

// without lists the packs from one up to another that r does not hold.
func (r ranges) without(from, to uint64) (packs []uint64) {
	for pack := from; pack < to; pack++ {
		if !r.holds(pack) {
			packs = append(packs, pack)
		}
	}
	return packs
}

func (a *Archive) givenUpFolder() string { return a.origin.String() + "/given-up" }

// GiveUp records an operator's word that the entries from one index up to another are lost for good, so that their
// absence no longer stops saving and pruning. It deletes nothing.
// The word is kept in the archive and not in the log, since full disks may have stopped the log.
func (a *Archive) GiveUp(ctx context.Context, from, to uint64) error {
	return a.giveUp(ctx, from, to, "")
}

// neverRestored ends the name of a give-up that comes with the operator's word that no voter went back to a snapshot of its memory.
const neverRestored = ".never-restored"

// GiveUpUnforked is GiveUp with that word. Nothing else can show any more that the log did not fork among those entries.
func (a *Archive) GiveUpUnforked(ctx context.Context, from, to uint64) error {
	return a.giveUp(ctx, from, to, neverRestored)
}

// Unforked reports whether GiveUpUnforked has named the pack of an index.
func (a *Archive) Unforked(ctx context.Context, index uint64) (bool, error) {
	given, err := a.givenUpWith(ctx, neverRestored)
	return given.holds(index / PackSize), err
}

func (a *Archive) giveUp(ctx context.Context, from, to uint64, suffix string) error {
	if from >= to || from%PackSize != 0 || to%PackSize != 0 {
		return fmt.Errorf("%d up to %d is not a range of whole packs: both must be multiples of %d, the first less than the second", from, to, PackSize)
	}
	if err := a.Identify(ctx); err != nil {
		return err
	}
	given, err := a.givenUp(ctx)
	if err != nil {
		return err
	}
	name := fmt.Sprintf("%s/%020d-%020d", a.givenUpFolder(), from, to)
	if slices.Contains(given, [2]uint64{from / PackSize, to / PackSize}) { // Each word counts, since it ends the watch on what was saved again.
		name += "." + rand.Text()
	}
	return a.ensure(ctx, name+suffix, []byte("given up\n"), nil)
}

func (a *Archive) givenUp(ctx context.Context) (ranges, error) { return a.givenUpWith(ctx, "") }

func (a *Archive) givenUpWith(ctx context.Context, suffix string) (given ranges, _ error) {
	names, err := a.objects.List(ctx, a.givenUpFolder())
	for _, name := range names {
		if packs, valid := parseGiveUp(name); valid && strings.HasSuffix(name, suffix) {
			given = append(given, packs)
		}
	}
	return given, err
}

func parseGiveUp(name string) (packs [2]uint64, valid bool) {
	var from, to uint64
	_, err := fmt.Sscanf(name, "%d-%d", &from, &to)
	return [2]uint64{from / PackSize, to / PackSize}, err == nil
}

// Gap is the entries from First up to End, which were given up. A node may have saved some of them again.
type Gap struct{ First, End uint64 }

// Gaps lists what was given up, in order of First.
func (a *Archive) Gaps(ctx context.Context) (gaps []Gap, _ error) {
	given, err := a.givenUp(ctx)
	for _, run := range given {
		gaps = append(gaps, Gap{run[0] * PackSize, run[1] * PackSize})
	}
	return slices.Compact(gaps), err
}

// GivenUpTo returns the end of what was given up from the pack that holds an index on, or zero if that pack was not.
func (a *Archive) GivenUpTo(ctx context.Context, index uint64) (end uint64, _ error) {
	given, err := a.givenUp(ctx)
	slices.SortFunc(given, func(a, b [2]uint64) int { return cmp.Compare(a[0], b[0]) })
	for _, run := range given {
		if pack := max(index, end) / PackSize; run[0] <= pack && pack < run[1] {
			end = run[1] * PackSize
		}
	}
	return end, err
}

// AnchorAt returns both trees at the start of a pack, verified by a later anchor. It can do without the packs before.
func (a *Archive) AnchorAt(ctx context.Context, later Anchor, size uint64) (Anchor, error) {
	p, err := a.readPreface(ctx, size/PackSize)
	if err != nil || size == 0 {
		return Anchor{}, err
	}
	anchor := p.previous.anchor(size/PackSize - 1)
	return anchor, a.Extends(ctx, later, anchor)
}
