package verify

import (
	"math"
	"slices"
)

// Abandoned reports whether an ancestor's voters signed c past the entries that were inherited from them.
// The handovers are that ancestor's, up to the certificate's epoch.
func (h *History) Abandoned(c Certificate, handovers ...Handover) bool {
	end := h.endOf(c.Cluster)
	if end == 0 || end == len(h.eras) || c.Size <= h.eras[end].Start {
		return false
	}
	ancestor, err := (&History{eras: slices.Clone(h.eras[:end])}).Advance(handovers...)
	return err == nil && ancestor.CheckSignatures(c) == nil
}

// Ancestor is the history of an earlier cluster, with those of its memberships that this one's genesis lists.
// It has no handovers for them.
func (h *History) Ancestor(g Genesis) (*History, error) {
	ancestor, err := NewHistory(g)
	if end := h.endOf(g.ID()); err == nil && end > 0 {
		ancestor.eras = slices.Clone(h.eras[:end])
	}
	return ancestor, err
}

// SharedWith is the number of entries that a cluster is proved to have in common with this one, which has no bound for itself.
// It reports false for one that is no ancestor.
func (h *History) SharedWith(cluster ClusterID) (size uint64, known bool) {
	end := h.endOf(cluster)
	if end == len(h.eras) {
		return math.MaxUint64, true
	}
	if end > 0 && h.eras[end].recertifies() { // The cluster's own era is the last, and never a founding's.
		end++
	}
	return h.eras[end].Start, end > 0
}

// endOf is the epoch after a cluster's last, or 0 if it has none here.
func (h *History) endOf(cluster ClusterID) (end int) {
	for i, era := range h.eras {
		if era.Cluster == cluster {
			end = i + 1
		}
	}
	return end
}
