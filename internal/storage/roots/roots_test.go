package roots

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"tally/internal/storage/disk"
	"tally/internal/storage/disk/disktest"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

// history is every subtree of some packs, by height.
type history [][]Node

func newHistory(name string, packs int) history {
	h := history{nil}
	for pack := range packs {
		leaf := func(tree int) verify.Hash { return verify.OutcomeLeaf(fmt.Append(nil, name, tree, pack)) }
		h[0] = append(h[0], Node{[2]verify.Hash{leaf(0), leaf(1)}, Span{int64(pack), int64(pack) + 1}})
	}
	for below := h[0]; len(below) > 1; below = h[len(h)-1] {
		h = append(h, nil)
		for i := 0; i+1 < len(below); i += 2 {
			h[len(h)-1] = append(h[len(h)-1], Parent(below[i], below[i+1]))
		}
	}
	return h
}

// source knows the subtrees that pass a test.
func (h history) source(knows func(Subtree) bool) Source {
	return func(_ context.Context, first Subtree, count int) ([]Node, error) {
		return Each(first, count, func(s Subtree) (Node, error) {
			if !knows(s) {
				return Node{}, ErrUnknown
			}
			return h[s.Height][s.N], nil
		})
	}
}

func all(Subtree) bool { return true }

func (h history) fill(t *testing.T, f *Filler, packs uint64, sources ...Source) ([]Subtree, error) {
	var frontiers [2]verify.Frontier
	for tree := range frontiers {
		var peaks []verify.Hash
		for height := bits.Len64(packs) - 1; height >= 0; height-- {
			if n := packs >> height; n%2 == 1 {
				peaks = append(peaks, h[height][n-1].Hashes[tree])
			}
		}
		frontiers[tree] = logtest.Must(verify.NewFrontier(packs<<PackLevel, peaks))
	}
	return f.Fill(t.Context(), frontiers[0], frontiers[1], sources)
}

// mustBeIn checks every subtree, but for those strictly inside some holes.
func (h history) mustBeIn(t *testing.T, f Files, holes ...Subtree) {
	t.Helper()
	for height, nodes := range h {
		for n, want := range nodes {
			s := Subtree{height, uint64(n)}
			inside := slices.ContainsFunc(holes, func(hole Subtree) bool { return height < hole.Height && s.N>>(hole.Height-height) == hole.N })
			if got, err := f.Read(t.Context(), s, 1); inside != errors.Is(err, ErrUnknown) || !inside && got[0] != want {
				t.Fatalf("%v are %v, %v", s, got, err)
			}
		}
	}
}

func newFiles(t *testing.T) Files {
	f := Files{disk.NewMem(), "/index"}
	testkit.Must(t, f.FS.MkdirAll(f.Dir))
	return f
}

func TestRootsAreFilledFromSourcesThatEachLackSomeOrLie(t *testing.T) {
	t.Parallel()
	const packs = 3*MaxRun + 77
	h, other := newHistory("true", packs), newHistory("false", packs)
	for seed := range uint64(10) {
		f, split := newFiles(t), rand.New(rand.NewPCG(seed, 0)).Uint64N(packs)
		testkit.Must(t, f.Write(split/2, other[0][:9])) // as if an earlier release had restored another history around them
		holes, err := h.fill(t, &Filler{Files: f}, packs, other.source(all),
			h.source(func(s Subtree) bool { return s.First() < split }), h.source(func(s Subtree) bool { return s.First() >= split }))
		if err != nil || len(holes) > 0 {
			t.Fatalf("seed %d leaves %v: %v", seed, holes, err)
		}
		h.mustBeIn(t, f)
	}
}

func TestAHoleIsNamedHidesNoOtherPackAndIsFilledLater(t *testing.T) {
	t.Parallel()
	const packs = 2*MaxRun + 3
	h, filler := newHistory("true", packs), &Filler{Files: newFiles(t)}
	lost, asked := []Subtree{{2, 1}, {8, 1}}, 0
	holes, err := h.fill(t, filler, packs, h.source(func(s Subtree) bool {
		return !slices.ContainsFunc(lost, func(hole Subtree) bool { return s.Height < hole.Height && s.N>>(hole.Height-s.Height) == hole.N })
	}))
	if err != nil || !slices.Equal(holes, lost) {
		t.Fatalf("the holes are %v: %v", holes, err)
	}
	h.mustBeIn(t, filler.Files, lost...)
	unreadable := disktest.Wrap(filler.Files.FS)
	unreadable.Set(disktest.Failing("read", holesName))
	_, _ = h.fill(t, &Filler{Files: Files{unreadable, filler.Files.Dir}}, packs) // A read error that passes costs no root.
	h.mustBeIn(t, filler.Files, lost...)
	if holes, err = h.fill(t, &Filler{Files: filler.Files}, packs); err != nil || !slices.Equal(holes, lost) {
		t.Fatalf("after a restart with no source, the holes are %v: %v", holes, err)
	}
	holes, err = h.fill(t, filler, packs, h.source(func(Subtree) bool { asked++; return true }))
	if err != nil || len(holes) > 0 || asked > 2*MaxRun {
		t.Fatalf("after %d questions the holes are %v: %v", asked, holes, err)
	}
	h.mustBeIn(t, filler.Files)
}

func TestRootsGrowWithTheLogAndAreMendedAfterDamage(t *testing.T) {
	t.Parallel()
	const packs = MaxRun + 40
	h, filler := newHistory("true", packs), &Filler{Files: newFiles(t)}
	for pack := range uint64(packs) {
		testkit.Must(t, filler.Files.Write(pack, h[0][pack:pack+1]))
		if holes, err := h.fill(t, filler, pack+1); err != nil || len(holes) > 0 {
			t.Fatalf("%d packs leave %v: %v", pack+1, holes, err)
		}
	}
	h.mustBeIn(t, filler.Files)
	raw := logtest.Must(disk.ReadFile(filler.Files.FS, filler.Files.path(0)))
	raw[5*RecordSize+NodeSize-1] ^= 1
	testkit.Must(t, disk.WriteFile(filler.Files.FS, filler.Files.path(0), raw[:len(raw)-100]))
	if _, err := filler.Files.Read(t.Context(), Subtree{0, 5}, 1); !errors.Is(err, ErrUnknown) {
		t.Fatalf("a damaged record gives %v", err)
	}
	logtest.Must(h.fill(t, &Filler{Files: filler.Files}, packs, h.source(all)))
	h.mustBeIn(t, filler.Files)
}

func TestTheBytesOfARecordArePinned(t *testing.T) {
	t.Parallel()
	got := hex.EncodeToString(AppendRecord(nil, Subtree{8, 3}, Node{[2]verify.Hash{{1}, {2}}, Span{-1, 4}}))
	if want := "01000000000000000000000000000000000000000000000000000000000000000200000000000000000000000000000000000000000000000000000000000000ffffffffffffffff00000000000000040c90bd21"; got != want {
		t.Fatalf("got %s", got)
	}
}
