package archive

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
)

// A pack that was given up may be saved again, or may never have been lost. A mark says that it was found whole, and Check
// then misses it like any other. Nodes delete nothing, so a mark names the number of give-ups that covered its pack, and the next one ends it.

// marksAtOnce bounds the heads that one call of NoteRegained reads.
const marksAtOnce = 32

func (a *Archive) markName(given ranges, pack uint64) string {
	words := 0
	for i := range given {
		if given[i : i+1].holds(pack) {
			words++
		}
	}
	return fmt.Sprintf("%s.%d", a.name("regained", pack*PackSize), words)
}

// unwatched lists the packs from one up to another, within a group, that were given up and have no mark in force.
func (a *Archive) unwatched(ctx context.Context, given ranges, from, to uint64) (packs []uint64, _ error) {
	for pack := from; pack < to; pack++ {
		if given.holds(pack) {
			packs = append(packs, pack)
		}
	}
	if len(packs) == 0 {
		return nil, nil
	}
	marks, err := a.objects.List(ctx, path.Dir(a.markName(given, from)))
	return slices.DeleteFunc(packs, func(pack uint64) bool {
		_, marked := slices.BinarySearch(marks, path.Base(a.markName(given, pack)))
		return marked
	}), err
}

// runsOf joins packs that are in order.
func runsOf(packs []uint64) (runs ranges) {
	for _, pack := range packs {
		if last := len(runs) - 1; last >= 0 && runs[last][1] == pack {
			runs[last][1]++
		} else {
			runs = append(runs, [2]uint64{pack, pack + 1})
		}
	}
	return runs
}

// NoteRegained marks some of the packs between two indexes, within the first one's group, that were given up and are whole.
func (a *Archive) NoteRegained(ctx context.Context, from, to uint64) error {
	given, err := a.givenUp(ctx) // This comes first, so no mark outlasts a give-up that follows the look at its pack.
	if err != nil {
		return err
	}
	packs, err := a.unwatched(ctx, given, from/PackSize, min(to, from-from%GroupSize+GroupSize)/PackSize)
	if err != nil || len(packs) == 0 {
		return err
	}
	names, err := a.objects.List(ctx, path.Dir(a.headName(packs[0])))
	if err != nil {
		return err
	}
	packs = slices.DeleteFunc(packs, func(pack uint64) bool { return !a.listsHeadAndPart(names, pack) })
	rand.Shuffle(len(packs), func(i, j int) { packs[i], packs[j] = packs[j], packs[i] }) // So broken ones hold up no other.
	for _, pack := range packs[:min(len(packs), marksAtOnce)] {
		t, err := a.readHead(ctx, pack)
		if err == nil && len(a.unlisted(pack, t.parts, names)) == 0 {
			err = a.ensure(ctx, a.markName(given, pack), []byte("regained\n"), nil)
		}
		if err != nil && !unusable(err) {
			return err
		}
	}
	return nil
}

// listsHeadAndPart spares reading a head that is gone, or was put back alone. A pack's parts sort just before its head.
func (a *Archive) listsHeadAndPart(names []string, pack uint64) bool {
	head := path.Base(a.headName(pack))
	at, listed := slices.BinarySearch(names, head)
	return listed && at > 0 && strings.HasPrefix(names[at-1], strings.TrimSuffix(head, "head"))
}
