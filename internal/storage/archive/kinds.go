package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"tally/internal/references/runs"
	"tally/internal/storage/archive/bucket"
	"tally/internal/storage/roots"
)

// kind is one folder of objects.
type kind struct {
	name    string
	grouped bool
	// check reads one object. It gives ErrDamaged if that is false, and errForeign if the name is none of this kind.
	check func(a *Archive, ctx context.Context, name string) error
}

// kinds are all that a move takes along and an audit checks, in the order in which they are moved: a seal is checked against the packs.
// A move touches nothing else, so it cannot lose what a later release or a person has put there. An audit names it.
var kinds = []kind{
	{"given-up", false, (*Archive).checkGiveUp},
	{"packs", true, (*Archive).checkIndexed},
	{"regained", true, (*Archive).checkIndexed},
	{"roots", true, (*Archive).checkRoots},
	{"runs", false, (*Archive).checkRun},
	{"seals", true, (*Archive).checkIndexed},
}

// marks lie beside the kinds and the label, and say nothing of the log.
var marks = []string{"moved", "finders", "arrivals"}

var errForeign = errors.New("it is no object that this build knows")

func (a *Archive) topOf(k kind) string { return a.origin.String() + "/" + k.name }

// foldersOf lists the folders that hold a kind's objects, and whatever lies beside them.
func (a *Archive) foldersOf(ctx context.Context, k kind) (folders, others []string, _ error) {
	if !k.grouped {
		return []string{a.topOf(k)}, nil, nil
	}
	groups, err := a.objects.List(ctx, a.topOf(k))
	for _, group := range groups {
		if name := path.Join(a.topOf(k), group); strings.Trim(group, "0123456789") == "" {
			folders = append(folders, name)
		} else {
			others = append(others, name)
		}
	}
	return folders, others, err
}

// Empty reports that a place has no folder of any kind, as after a move.
func (a *Archive) Empty(ctx context.Context) (bool, error) {
	names, err := a.objects.List(ctx, a.origin.String())
	return !slices.ContainsFunc(kinds, func(k kind) bool { return slices.Contains(names, k.name) }), err
}

// Stock is what TakeStock has found. Its lists are in order.
type Stock struct {
	// Damaged are the objects that are false, and Foreign the names that cannot be checked.
	Damaged, Foreign []string
	// Rootless are the packs that lack their object of roots, and were not given up.
	Rootless []uint64
}

// TakeStock goes through every object of every kind. It follows Seals and Inspect, which have read the seals and the packs before a size.
func (a *Archive) TakeStock(ctx context.Context, size uint64) (s Stock, _ error) {
	ctx = bucket.FromMedium(ctx)
	top, err := a.objects.List(ctx, a.origin.String())
	if err != nil {
		return s, err
	}
	for _, name := range top {
		name = a.origin.String() + "/" + name
		if name != a.labelName() && !slices.Contains(marks, path.Base(name)) && !slices.ContainsFunc(kinds, func(k kind) bool { return a.topOf(k) == name }) {
			s.Foreign = append(s.Foreign, name)
		}
	}
	for _, k := range kinds {
		folders, others, err := a.foldersOf(ctx, k)
		if s.Foreign = append(s.Foreign, others...); err != nil {
			return s, err
		}
		for _, folder := range folders {
			if err := a.checkFolder(ctx, k, folder, &s); err != nil {
				return s, err
			}
		}
	}
	slices.Sort(s.Damaged)
	slices.Sort(s.Foreign)
	s.Rootless, err = a.rootless(ctx, size)
	return s, err
}

func (a *Archive) checkFolder(ctx context.Context, k kind, folder string, s *Stock) error {
	names, err := a.objects.List(ctx, folder)
	if err != nil {
		return err
	}
	var mu sync.Mutex
	checking, ctx := errgroup.WithContext(ctx)
	checking.SetLimit(uploads)
	for _, name := range names {
		checking.Go(func() error {
			name := folder + "/" + name
			err := k.check(a, ctx, name)
			mu.Lock()
			defer mu.Unlock()
			switch {
			case errors.Is(err, errForeign):
				s.Foreign = append(s.Foreign, name)
			case errors.Is(err, ErrDamaged):
				s.Damaged = append(s.Damaged, name)
			default:
				return err
			}
			return nil
		})
	}
	return checking.Wait()
}

// rootless asks for each object that a listing lacks, since a server's may lag.
func (a *Archive) rootless(ctx context.Context, size uint64) (packs []uint64, _ error) {
	given, err := a.givenUp(ctx)
	for first := uint64(0); first < size && err == nil; first += GroupSize {
		var names []string
		names, err = a.objects.List(ctx, path.Dir(a.rootsName(first/PackSize)))
		for _, pack := range given.without(first/PackSize, min(first+GroupSize, size)/PackSize) {
			if _, there := slices.BinarySearch(names, path.Base(a.rootsName(pack))); !there && err == nil {
				if there, err = a.exists(ctx, a.rootsName(pack)); !there {
					packs = append(packs, pack)
				}
			}
		}
	}
	return packs, err
}

// packOf gives the pack with whose first index an object's name begins.
func packOf(name string) (uint64, error) {
	digits, _, _ := strings.Cut(path.Base(name), ".")
	index, err := strconv.ParseUint(digits, 10, 64)
	if err != nil || index%PackSize != 0 {
		return 0, errForeign
	}
	return index / PackSize, nil
}

// checkIndexed is for the objects that Seals and Inspect read, and for marks that say all by their names.
func (*Archive) checkIndexed(_ context.Context, name string) error {
	_, err := packOf(name)
	return err
}

func (*Archive) checkGiveUp(_ context.Context, name string) error {
	if _, valid := parseGiveUp(path.Base(name)); !valid {
		return errForeign
	}
	return nil
}

// checkRoots compares an object of roots with the heads. Where those are lost, only its checksums are left.
func (a *Archive) checkRoots(ctx context.Context, name string) error {
	pack, err := packOf(name)
	if err != nil || name != a.rootsName(pack) {
		return errForeign
	}
	subtrees := endingWith(pack)
	stored, err := a.objects.Get(ctx, name, 0, int64(len(subtrees)*roots.RecordSize)+1)
	if err != nil {
		return err
	}
	var want []byte
	for _, s := range subtrees {
		n, err := a.fromHeads(ctx, s)
		if unusable(err) {
			n, _ = roots.ParseRecord(s, stored[min(len(stored), len(want)):]) // One that is not sound differs from what is made of it.
		} else if err != nil {
			return err
		}
		want = appendRoots(want, s, n)
	}
	if !bytes.Equal(stored, want) {
		return ErrDamaged
	}
	return nil
}

func (a *Archive) checkRun(ctx context.Context, name string) error {
	id, isRun := runs.ParseID(path.Base(name))
	if !isRun {
		return errForeign
	}
	data, err := a.Run(ctx, path.Base(name), runs.MaxSize)
	if err != nil {
		return err
	} else if err := runs.Check(id, data); err != nil {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return nil
}
