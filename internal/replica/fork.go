package replica

import (
	"golang.org/x/mod/sumdb/tlog"

	"tally/internal/storage/store"
	"tally/verify"
)

// fork is the tree of the stored log up to first, and of another history's leaves from there.
type fork struct {
	store  *store.Store
	first  int64
	hashes []tlog.Hash // those that the other leaves add
}

// ReadHashes implements tlog.HashReader.
func (f *fork) ReadHashes(indexes []int64) ([]tlog.Hash, error) {
	hashes, stored := make([]tlog.Hash, len(indexes)), tlog.StoredHashCount(f.first)
	for i, index := range indexes {
		if index >= stored {
			hashes[i] = f.hashes[index-stored]
			continue
		}
		level, n := tlog.SplitStoredHashIndex(index)
		root, err := f.store.Root(store.EntryTree, uint64(n<<level), uint64((n+1)<<level))
		if err != nil {
			return nil, err
		}
		hashes[i] = tlog.Hash(root)
	}
	return hashes, nil
}

// prove adds a block that starts at first. It returns the root at a size, and the consistency proof from there to the block's end.
func (f *fork) prove(b verify.Block, size int64) (_ verify.Hash, proof []verify.Hash, _ error) {
	end := f.first
	for _, run := range b.Runs {
		for i := range run.Len() {
			added, err := tlog.StoredHashesForRecordHash(end, tlog.Hash(run.Leaf(i)), f)
			if err != nil {
				return verify.Hash{}, nil, err
			}
			f.hashes, end = append(f.hashes, added...), end+1
		}
	}
	path, err := tlog.ProveTree(end, size, f)
	if err != nil {
		return verify.Hash{}, nil, err
	}
	for _, h := range path {
		proof = append(proof, verify.Hash(h))
	}
	root, err := tlog.TreeHash(size, f)
	return verify.Hash(root), proof, err
}
