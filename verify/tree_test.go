package verify_test

import (
	"errors"
	"math"
	"slices"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

func flipped(h verify.Hash) verify.Hash {
	h[31] ^= 1
	return h
}

// spoiled returns every near miss of a proof: a hash flipped, dropped or added.
func spoiled(proof []verify.Hash) [][]verify.Hash {
	misses := [][]verify.Hash{append(slices.Clone(proof), verify.Hash{})}
	for i := range proof {
		p := slices.Clone(proof)
		p[i] = flipped(p[i])
		misses = append(misses, p, slices.Delete(slices.Clone(proof), i, i+1))
	}
	return misses
}

func smallTree() (tree *logtest.Tree, roots []verify.Hash) {
	tree, roots = new(logtest.Tree), []verify.Hash{verify.Frontier{}.Root()}
	for i := range int64(40) {
		tree.Push([]byte{byte(i)})
		roots = append(roots, verify.Hash(logtest.Must(tlog.TreeHash(i+1, tree))))
	}
	return tree, roots
}

func asTlog(proof []verify.Hash) (hashes []tlog.Hash) {
	for _, h := range proof {
		hashes = append(hashes, tlog.Hash(h))
	}
	return hashes
}

func TestFrontierAgreesWithTlog(t *testing.T) {
	tree, roots := smallTree()
	var f verify.Frontier
	for i := range tree.Size() {
		if !slices.Equal(f.ProveNext(), tree.Inclusion(i, i+1)) {
			t.Fatalf("the proof of leaf %d differs", i)
		}
		before := f.Clone()
		f.Push(verify.LeafHash([]byte{byte(i)}))
		if f.Root() != roots[i+1] || before.Root() != roots[i] {
			t.Fatalf("the root at size %d differs", i+1)
		}
	}
	if _, err := verify.NewFrontier(f.Size()+1, f.Peaks()); !errors.Is(err, verify.ErrProof) {
		t.Errorf("too few peaks gave %v", err)
	}
	if got := roots[0].String(); got != "47DEQpj8HBSa+/TImW+5JCeuQeRkm5NMpJWZG3hSuFU=" {
		t.Errorf("the empty tree's root is %s", got)
	}
}

func TestInclusionAndItsNearMisses(t *testing.T) {
	tree, roots := smallTree()
	for size := uint64(1); size <= tree.Size(); size++ {
		for index := range size {
			leaf, proof, root := tree.Hash(0, index), tree.Inclusion(index, size), roots[size]
			if err := verify.CheckInclusion(leaf, index, proof, size, root); err != nil {
				t.Fatal(err)
			}
			misses := []error{
				verify.CheckInclusion(flipped(leaf), index, proof, size, root),
				verify.CheckInclusion(leaf, index, proof, size, flipped(root)),
				verify.CheckInclusion(leaf, index+1, proof, size, root),
				verify.CheckInclusion(leaf, index-1, proof, size, root),
				verify.CheckInclusion(leaf, index+size, proof, size, root),
				verify.CheckInclusion(leaf, index, proof, 0, root),
				verify.CheckInclusion(leaf, index, proof, math.MaxUint64, root),
			}
			for _, p := range spoiled(proof) {
				misses = append(misses, verify.CheckInclusion(leaf, index, p, size, root))
			}
			if i := slices.IndexFunc(misses, notProofError); i >= 0 {
				t.Fatalf("leaf %d of %d: near miss %d gave %v", index, size, i, misses[i])
			}
		}
	}
}

func notProofError(err error) bool { return !errors.Is(err, verify.ErrProof) }

func TestConsistencyAndItsNearMisses(t *testing.T) {
	tree, roots := smallTree()
	for size := range tree.Size() + 1 {
		for old := range size + 1 {
			proof := tree.Consistency(old, size)
			if err := verify.CheckConsistency(old, roots[old], proof, size, roots[size]); err != nil {
				t.Fatal(err)
			}
			misses := []error{
				verify.CheckConsistency(old, flipped(roots[old]), proof, size, roots[size]),
				verify.CheckConsistency(size+1, roots[size], proof, size, roots[size]),
			}
			if old > 0 || size == 0 { // The empty tree is a prefix of any other.
				misses = append(misses, verify.CheckConsistency(old, roots[old], proof, size, flipped(roots[size])))
			}
			for _, p := range spoiled(proof) {
				misses = append(misses, verify.CheckConsistency(old, roots[old], p, size, roots[size]))
			}
			if i := slices.IndexFunc(misses, notProofError); i >= 0 {
				t.Fatalf("%d in %d: near miss %d gave %v", old, size, i, misses[i])
			}
		}
	}
}

// FuzzProofsAgreeWithTlog checks a true proof at any claimed position and size.
func FuzzProofsAgreeWithTlog(f *testing.F) {
	tree, roots := smallTree()
	f.Add(uint8(5), uint8(13), uint32(5), uint32(14))
	f.Add(uint8(7), uint8(8), uint32(1), uint32(2))
	f.Fuzz(func(t *testing.T, a, b uint8, at, of uint32) {
		size := uint64(b)%tree.Size() + 1
		index, root := uint64(a)%size, roots[size]
		leaf, proof := tree.Hash(0, index), tree.Inclusion(index, size)
		ours := verify.CheckInclusion(leaf, uint64(at), proof, uint64(of), root)
		if theirs := tlog.CheckRecord(asTlog(proof), int64(of), tlog.Hash(root), int64(at), tlog.Hash(leaf)); (ours == nil) != (theirs == nil) {
			t.Fatalf("inclusion: we say %v, and tlog says %v", ours, theirs)
		}
		old, proof := roots[index+1], tree.Consistency(index+1, size)
		ours = verify.CheckConsistency(uint64(at)+1, old, proof, uint64(of), root)
		if theirs := tlog.CheckTree(asTlog(proof), int64(of), tlog.Hash(root), int64(at)+1, tlog.Hash(old)); (ours == nil) != (theirs == nil) {
			t.Fatalf("consistency: we say %v, and tlog says %v", ours, theirs)
		}
	})
}

func TestARunPushesAsItsLeavesDoWhereverItWasPlaced(t *testing.T) {
	entries := make([]verify.Entry, 37)
	for i := range entries {
		entries[i] = logtest.Entry(i)
	}
	tree, _ := smallTree()
	whole := logtest.Must(verify.NewRun(entries...))
	for size := range tree.Size() {
		for from := range 4 {
			want := tree.Frontier(size)
			for to := from + 1; to <= whole.Len(); to++ {
				want.Push(whole.Leaf(to - 1))
				for name, run := range map[string]verify.Run{
					"nowhere": whole, "here": whole.At(size - uint64(from)), "elsewhere": whole.At(size + 1),
				} {
					got := tree.Frontier(size)
					if got.PushRun(run.Slice(from, to)); got.Size() != want.Size() || !slices.Equal(got.Peaks(), want.Peaks()) {
						t.Fatalf("entries %d to %d, placed %s, give another tree after %d leaves", from, to, name, size)
					}
				}
			}
		}
	}
}
