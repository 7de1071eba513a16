package archive

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strconv"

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
		known, after := a.history, uint64(0)
		// offer reports whether to go on.
		offer := func(name string, err error) bool {
			var sealed Sealed
			if err == nil {
				sealed, err = a.unseal(ctx, known, name)
				after, _ = strconv.ParseUint(name, 10, 64)
			}
			if errors.Is(err, errAbandoned) || errors.Is(err, errGivenUp) {
				return true
			}
			known = sealed.History
			return yield(sealed, err) && err == nil
		}
		for name, err := range a.listed(ctx, "seals", slices.All) {
			if !offer(name, err) {
				return
			}
		}
		if name, err := a.unlistedSeal(ctx, after); name != "" || err != nil {
			offer(name, err)
		} else if after == 0 {
			offer("", a.explainEmpty(ctx))
		}
	}
}

// MostUnsealed is how many entries a writer may have put in packs that it has yet to seal.
const MostUnsealed = packsPerSeal * PackSize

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
