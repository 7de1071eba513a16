package verify

import (
	"bytes"
	"crypto/sha256"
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
