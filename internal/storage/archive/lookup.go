package archive

import (
	"context"
	"hash/crc32"
	"math/bits"

	"tally/internal/base/wire"
	"tally/verify"
)

// idIndex is what a head says of its pack's ids. The fingerprints are its second section.
type idIndex struct {
	fingerprints wire.Writer
	span         span
}

func newIDIndex() idIndex { return idIndex{make(wire.Writer, 0, idsSize), noIDs} }

func (x *idIndex) add(e verify.Entry) {
	x.fingerprints.U32(fingerprint(e.ID))
	if time := e.ID.Time(); e.Kind.FromClient() {
		x.span = x.span.join(span{time, time})
	}
}

func fingerprint(id verify.ID) uint32 { return crc32.ChecksumIEEE(id[:]) }

// Lookup finds the command or opaque entry with an id, below the anchor. What it finds is
// verified. "Not found" is never final: the tree does not commit to the index of ids, so
// whoever can rewrite the archive can hide one.
//
// An id is logged close to its own timestamp, so the search passes over every subtree whose
// ids are all older or all newer, and usually opens one or two packs.
func (a *Archive) Lookup(ctx context.Context, anchor Anchor, id verify.ID) (index uint64, found bool, err error) {
	packs := (anchor.Size() + PackSize - 1) / PackSize
	for first := uint64(0); first < packs && !found && err == nil; {
		height := bits.Len64(packs-first) - 1
		index, found, err = a.search(ctx, anchor, id, height, first>>height)
		first += 1 << height
	}
	return index, found, err
}

func (a *Archive) search(ctx context.Context, anchor Anchor, id verify.ID, height int, n uint64) (uint64, bool, error) {
	subtree, err := a.claimedNode(ctx, height, n)
	if err != nil || !subtree.ids.holds(id.Time()) {
		return 0, false, err
	}
	if height == 0 {
		return a.searchPack(ctx, anchor, id, n)
	}
	if index, found, err := a.search(ctx, anchor, id, height-1, 2*n); found || err != nil {
		return index, found, err
	}
	return a.search(ctx, anchor, id, height-1, 2*n+1)
}

func (a *Archive) searchPack(ctx context.Context, anchor Anchor, id verify.ID, pack uint64) (uint64, bool, error) {
	raw, err := a.objects.Get(ctx, a.headName(pack), prefaceSize(pack), idsSize)
	if err != nil {
		return 0, false, err
	}
	r, want := openSection(raw), fingerprint(id)
	for index := pack * PackSize; index < min((pack+1)*PackSize, anchor.Size()); index++ {
		got := r.U32()
		if r.Err() != nil {
			return 0, false, damaged(a.headName(pack), r.Err())
		}
		if got != want {
			continue
		}
		records, err := a.Records(ctx, anchor, index, 1)
		if err != nil {
			return 0, false, err
		}
		if e := records[0].Entry; e.ID == id && e.Kind.FromClient() {
			return index, true, nil
		}
	}
	return 0, false, nil
}
