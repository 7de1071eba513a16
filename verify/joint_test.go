package verify_test

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"

	"tally/verify"
)

func numberedLeaves(count int) []verify.Hash {
	leaves := make([]verify.Hash, count)
	for i := range leaves {
		leaves[i] = verify.LeafHash(fmt.Append(nil, i))
	}
	return leaves
}

func proveJointly(leaves []verify.Hash, indexes ...uint64) (entries []verify.Included, proof []verify.Hash) {
	for _, index := range indexes {
		entries = append(entries, verify.Included{Index: index, Leaf: leaves[index]})
	}
	for from, to := range verify.JointSubtrees(indexes, uint64(len(leaves))) {
		proof = append(proof, verify.Fold(slices.Clone(leaves[from:to])))
	}
	return entries, proof
}

func TestAJointProofOfAnySetGivesEachEntryItsOwn(t *testing.T) {
	t.Parallel()
	for size := uint64(1); size <= 11; size++ {
		leaves := numberedLeaves(int(size))
		root := verify.Fold(slices.Clone(leaves))
		for set := 1; set < 1<<size; set++ {
			var indexes []uint64
			for index := range size {
				if set>>index&1 == 1 {
					indexes = append(indexes, index)
				}
			}
			entries, proof := proveJointly(leaves, indexes...)
			if err := verify.CheckJoint(entries, proof, size, root); err != nil {
				t.Fatalf("%v of %d: %v", indexes, size, err)
			}
			for _, e := range entries {
				if err := verify.CheckInclusion(e.Leaf, e.Index, e.Proof, size, root); err != nil || len(e.Proof) != cap(e.Proof) {
					t.Fatalf("%v of %d: %v, with room for %d hashes", indexes, size, err, cap(e.Proof))
				}
			}
			refused := func(what string, proof []verify.Hash) {
				if err := verify.CheckJoint(entries, proof, size, root); !errors.Is(err, verify.ErrProof) {
					t.Fatalf("%v of %d with %s: %v", indexes, size, what, err)
				}
			}
			refused("a hash too many", append(slices.Clone(proof), root))
			for i := range proof {
				refused("a hash missing", slices.Delete(slices.Clone(proof), i, i+1))
				proof[i][7] ^= 1
				refused("a damaged hash", proof)
				proof[i][7] ^= 1
			}
			for i, e := range entries {
				entries[i].Leaf[7] ^= 1
				refused("another leaf", proof)
				for _, index := range []uint64{e.Index - 1, e.Index + 1, size} {
					entries[i] = verify.Included{Index: index, Leaf: e.Leaf}
					refused("another index", proof)
				}
				entries[i] = e
			}
		}
	}
}

func TestAJointProofCarriesNoFalseEntryBesideTrueOnes(t *testing.T) {
	t.Parallel()
	leaves := numberedLeaves(9)
	root := verify.Fold(slices.Clone(leaves))
	twice, proof := proveJointly(leaves, 2, 2, 8)
	if err := verify.CheckJoint(twice, proof, 9, root); err != nil || !slices.Equal(twice[0].Proof, twice[1].Proof) {
		t.Errorf("one entry twice: %v", err)
	}
	first, last := twice[0], twice[2]
	for name, entries := range map[string][]verify.Included{
		"a second leaf at one index": {first, {Index: 2, Leaf: leaves[3]}, last},
		"the last leaf past the end": {first, last, {Index: 9, Leaf: last.Leaf}},
		"an entry out of order":      {first, {Index: 1, Leaf: first.Leaf}, last},
		"a higher index put first":   {{Index: 3, Leaf: first.Leaf}, first, last},
	} {
		if err := verify.CheckJoint(entries, proof, 9, root); !errors.Is(err, verify.ErrProof) {
			t.Errorf("%s: %v", name, err)
		}
	}
	for _, size := range []uint64{0, math.MaxUint64} {
		if verify.CheckJoint(nil, []verify.Hash{root}, size, root) == nil || verify.CheckJoint(twice, proof, size, root) == nil {
			t.Errorf("a proof holds at size %d", size)
		}
	}
}

// BenchmarkCheckReceipts checks consecutive entries, each by its own proof and all by one.
func BenchmarkCheckReceipts(b *testing.B) {
	leaves := numberedLeaves(1<<18 - 1000)
	size, root := uint64(len(leaves)), verify.Fold(slices.Clone(leaves))
	var indexes []uint64
	for i := range uint64(200) {
		indexes = append(indexes, size-300+i)
	}
	entries, proof := proveJointly(leaves, indexes...)
	for name, check := range map[string]func() error{
		"jointly": func() error { return verify.CheckJoint(entries, proof, size, root) },
		"singly": func() (err error) {
			for _, e := range entries {
				err = errors.Join(err, verify.CheckInclusion(e.Leaf, e.Index, slices.Clone(e.Proof), size, root))
			}
			return err
		},
	} {
		b.Run(name, func(b *testing.B) {
			err := verify.CheckJoint(entries, proof, size, root)
			for b.Loop() {
				err = errors.Join(err, check())
			}
			if err != nil {
				b.Fatal(err)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(entries)), "ns/entry")
		})
	}
}
