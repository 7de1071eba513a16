package verify

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"

	"tally/internal/base/wire"
)

const (
	carriedLabel = "carried\n"
	carriedHead  = len(carriedLabel) + 4 // with the salt
)

// CarriedEra makes the cluster id of the era in which a founding certifies what it carries over. The id names the
// log that the entries continue, so that the survivor which holds only that log can prove its state.
func CarriedEra(salt [4]byte, from Tail) (id ClusterID) {
	w := wire.Writer(carriedLabel)
	w.Raw(salt[:])
	copy(id[:], w)
	w.U64(from.Size)
	w.Raw(from.Root[:])
	sum := sha256.Sum256(w)
	copy(id[carriedHead:], sum[:])
	return id
}

// Carried reports whether the id is one of CarriedEra's.
func (c ClusterID) Carried() bool { return bytes.HasPrefix(c[:], []byte(carriedLabel)) }

// recertifies reports whether a founding's era holds only entries that the cluster before it is proved to have certified.
// Its salt then starts its first key, a mark that earlier releases read past.
func (e Era) recertifies() bool {
	return e.Cluster.Carried() && bytes.HasPrefix(e.Membership.Seats[0].Key[:], e.Cluster[len(carriedLabel):carriedHead])
}

// carriesFrom reports whether the newest membership is a successor's first, and its genesis names a tail's log as a prefix.
func (h *History) carriesFrom(t Tail) bool {
	if len(h.handovers) > 0 {
		return false
	}
	for _, era := range slices.Backward(h.eras[:len(h.eras)-1]) {
		if !era.Cluster.Carried() {
			break
		}
		if era.Cluster == CarriedEra([4]byte(era.Cluster[len(carriedLabel):]), t) {
			return true
		}
	}
	return false
}

// extendStandingIn takes a block that starts before the carried era which certified it. A founding does that where the old
// cluster's certificates are lost, or too far apart for a block. The genesis lists every change of membership in such a block.
func (t Trust) extendStandingIn(b Block) (Trust, Verified, error) {
	c := b.Certificate
	if err := t.history.CheckSignatures(c); err != nil {
		return t, Verified{}, err
	}
	next := Trust{t.history, t.frontier.Clone(), c.Tail}
	b.Runs = slices.Clone(b.Runs)
	for i, run := range b.Runs {
		b.Runs[i] = next.frontier.PushRun(run)
	}
	if len(b.Order) > 0 || next.frontier.Root() != c.Root {
		return t, Verified{}, fmt.Errorf("the log with entries %d to %d %w", b.First, c.Size, ErrProof)
	}
	if err := next.checkBase(); err != nil {
		return t, Verified{}, err
	}
	return next, Verified{block: b, trust: next}, nil
}
