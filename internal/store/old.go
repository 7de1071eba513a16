package store

import "tally/verify"

func (s *Store) oldSubtree(v *view, _ Tree, level int, n uint64) (verify.Hash, error) {
	return verify.Hash{}, v.pruned(n << level)
}

func (s *Store) oldRecords(v *view, from, _ uint64) ([]Record, error) { return nil, v.pruned(from) }

func (s *Store) oldLookup(*view, verify.ID) (uint64, bool, error) { return 0, false, nil }
