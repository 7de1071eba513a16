package archive

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"tally/internal/base/wire"
	"tally/internal/storage/roots"
	"tally/verify"
)

// A head follows from its pack's parts. So a node reads and proves across a head that is lost, while those are there.
// What it makes of them is a claim like any other. A check, an audit or a deletion still demands the head.

// readTable is readHead, or what the parts give in its place.
func (a *Archive) readTable(ctx context.Context, pack uint64) (*table, error) {
	t, err := a.readHead(ctx, pack)
	if !unusable(err) || a.elsewhere.Load() == nil {
		return t, err
	}
	if askAgain, _ := a.partless.Get(pack); time.Now().Before(askAgain) {
		return nil, err
	}
	t, unbuilt := a.tableOfParts(ctx, pack)
	if unbuilt != nil {
		a.partless.Add(pack, time.Now().Add(unknownFor))
		return nil, err
	}
	if report := a.report.Load(); report != nil {
		(*report)(err)
	}
	return t, nil
}

// ReportTo names who hears of each head that a read has done without.
func (a *Archive) ReportTo(report func(error)) { a.report.Store(&report) }

// hashedPart is a part with the rows that a head has of its records.
type hashedPart struct {
	part
	leaves [][trees]verify.Hash
	sizes  []uint32
	times  [2]int64 // of its first record and its last
	rank   int      // 1 if it is short, as only a pack's last is
}

func (a *Archive) tableOfParts(ctx context.Context, pack uint64) (*table, error) {
	folder, head := path.Split(a.headName(pack))
	names, err := a.objects.List(ctx, path.Clean(folder))
	if err != nil {
		return nil, err
	}
	var parts []hashedPart
	count := 0
	for _, name := range names {
		if name == head || !strings.HasPrefix(name, strings.TrimSuffix(head, "head")) {
			continue
		}
		raw, err := a.objects.Get(ctx, folder+name, 0, partSize+maxRecord)
		if err != nil {
			return nil, err
		}
		if p, err := hashPart(raw); err == nil && folder+name == a.partName(pack, p.digest) {
			parts, count = append(parts, p), count+p.records
		}
	}
	if count != PackSize {
		return nil, fmt.Errorf("the sound parts hold %d records: %w", count, ErrMissing)
	}
	slices.SortFunc(parts, func(p, q hashedPart) int {
		return cmp.Or(p.rank-q.rank, slices.Compare(p.times[:], q.times[:]))
	})
	t, i := new(table), 0
	for _, p := range parts {
		t.parts = append(t.parts, p.part)
		for j, leaves := range p.leaves {
			t.sizes[i], t.hashes[EntryTree][PackSize+i], t.hashes[ResultTree][PackSize+i] = p.sizes[j], leaves[EntryTree], leaves[ResultTree]
			i++
		}
	}
	t.grow()
	return t, nil
}

func hashPart(raw []byte) (hashedPart, error) {
	p := hashedPart{part: part{digest: sha256.Sum256(raw)}}
	if len(raw) < partSize {
		p.rank = 1
	}
	for ; len(raw) > 0 && p.records <= PackSize; p.records++ {
		r := wire.NewReader(raw)
		ReadOutcome(r)
		entry := r.Rest()
		size, err := verify.EntrySize(entry)
		if err != nil {
			return p, err
		}
		size += len(raw) - len(entry)
		record, err := parseRecord(raw[:size], true)
		if err != nil {
			return p, err
		}
		p.times[1] = cmp.Or(verify.ParseOutcome(record.Result).Time, record.Entry.ID.Time(), p.times[1]) // Rules 1 stamp no time.
		p.times[0] = cmp.Or(p.times[0], p.times[1])
		p.leaves, p.sizes, raw = append(p.leaves, record.leaves()), append(p.sizes, uint32(size)), raw[size:]
	}
	return p, nil
}

// fromParts sums up a subtree from the heads and roots that are left, and the parts of the others.
func (a *Archive) fromParts(ctx context.Context, s roots.Subtree) (node, error) {
	if n, err := a.fromObjects(ctx, s); !unusable(err) {
		return n, err
	} else if s.Height == 0 {
		t, err := a.table(ctx, s.N)
		if err != nil {
			return node{}, err
		}
		return node{Hashes: [trees]verify.Hash{t.hash(EntryTree, packLevel, 0), t.hash(ResultTree, packLevel, 0)}, IDs: roots.AnyIDs}, nil
	}
	right, err := a.fromParts(ctx, s.Below(1).After(1)) // That has the loss, so it fails first.
	if err != nil {
		return node{}, err
	}
	left, err := a.fromParts(ctx, s.Below(1))
	return roots.Parent(left, right), err
}
