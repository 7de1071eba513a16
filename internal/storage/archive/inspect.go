package archive

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"

	"tally/verify"
)

// Sealed is a prefix of the archive that a seal proves from the genesis.
type Sealed struct {
	Anchor      Anchor // its Results are only the archive's claim, until they are replayed
	Certificate verify.Certificate
	History     *verify.History
}

// Seals yields every sealed prefix, shortest first. It is how a reader that has only the
// genesis gets anchors. After an error it ends.
func (a *Archive) Seals(ctx context.Context) iter.Seq2[Sealed, error] {
	return func(yield func(Sealed, error) bool) {
		root, known := a.origin.String()+"/seals", a.history
		folders, err := a.objects.List(ctx, root)
		if err == nil && len(folders) == 0 {
			err = a.explainEmpty(ctx)
		}
		for ; err == nil && len(folders) > 0; folders = folders[1:] {
			var names []string
			for names, err = a.objects.List(ctx, root+"/"+folders[0]); err == nil && len(names) > 0; names = names[1:] {
				var sealed Sealed
				if sealed, err = a.unseal(ctx, known, names[0]); errors.Is(err, errAbandoned) || errors.Is(err, errGivenUp) {
					err = nil
				} else if known = sealed.History; err == nil && !yield(sealed, nil) {
					return
				}
			}
		}
		if err != nil {
			yield(Sealed{}, err)
		}
	}
}

// MostUnsealed is how many entries a writer may have put in packs that it has yet to seal.
const MostUnsealed = packsPerSeal * PackSize

// Packed is where the last pack with a head ends, by its name alone.
func (a *Archive) Packed(ctx context.Context) (uint64, error) {
	root := a.origin.String() + "/packs"
	groups, err := a.objects.List(ctx, root)
	if err != nil {
		return 0, err
	}
	for _, group := range slices.Backward(groups) {
		if _, stray := strconv.ParseUint(group, 10, 64); stray != nil {
			continue
		}
		names, err := a.objects.List(ctx, root+"/"+group)
		if err != nil {
			return 0, err
		}
		for _, name := range slices.Backward(names) {
			if first, err := strconv.ParseUint(strings.TrimSuffix(name, ".head"), 10, 64); err == nil {
				return first + PackSize, nil
			}
		}
	}
	return 0, nil
}

func (a *Archive) explainEmpty(ctx context.Context) error {
	names, err := a.objects.List(ctx, "")
	if err != nil {
		return err
	}
	for _, name := range names {
		var other verify.ClusterID
		if other.UnmarshalText([]byte(name)) == nil && !slices.Contains(names, a.origin.String()) {
			return fmt.Errorf("%w: the archive is of cluster %v, not %v", verify.ErrCluster, other, a.origin)
		}
	}
	return fmt.Errorf("nothing of cluster %v has been archived here", a.origin)
}

// errGivenUp is a seal that ends in lost packs. A later one covers those that are left.
var errGivenUp = errors.New("its last pack was given up")

func (a *Archive) unseal(ctx context.Context, known *verify.History, name string) (Sealed, error) {
	size, err := strconv.ParseUint(name, 10, 64)
	if err != nil || size == 0 || size%PackSize != 0 {
		return Sealed{}, fmt.Errorf("the archive's seals include %q, which is not one; move it away", name)
	}
	pack := size/PackSize - 1
	s, err := a.summary(ctx, pack)
	if lost(err) {
		if end, listErr := a.GivenUpTo(ctx, size-1); listErr != nil {
			return Sealed{}, listErr
		} else if end > 0 {
			return Sealed{}, fmt.Errorf("%w: %w", errGivenUp, err)
		}
	}
	if err != nil {
		return Sealed{}, a.excuse(ctx, size, err)
	}
	anchor := s.anchor(pack)
	seal, history, err := a.readSeal(ctx, known, anchor.Entries)
	return Sealed{anchor, seal.Certificate, history}, a.excuse(ctx, size, err)
}

// Inspect passes on one pack's verified records, and then checks that its head is exactly
// the one that they yield. That also covers the index of ids, which reads take on trust.
func (a *Archive) Inspect(ctx context.Context, anchor Anchor, pack uint64, yield func([]Record) error) error {
	ids := newIDIndex()
	err := a.scan(ctx, anchor, pack*PackSize, (pack+1)*PackSize, func(records []Record) error {
		for _, r := range records {
			ids.add(r.Entry)
		}
		return yield(records)
	})
	if err != nil {
		return err
	}
	t, err := a.table(ctx, pack)
	if err != nil {
		return err
	}
	var previous summary
	if pack > 0 {
		if previous, err = a.summary(ctx, pack-1); err != nil {
			return err
		}
	}
	_, head := encodeHead(pack, previous, ids, t)
	stored, err := a.objects.Get(ctx, a.headName(pack), 0, int64(len(head))+1)
	if err == nil && !slices.Equal(stored, head) && pack > 0 {
		previous, err = a.builtOn(ctx, pack, previous)
		_, head = encodeHead(pack, previous, ids, t)
	}
	if err == nil && !slices.Equal(stored, head) {
		return damaged(a.headName(pack), errors.New("it is not the head of its records"))
	}
	return err
}
