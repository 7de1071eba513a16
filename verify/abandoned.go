package verify

import "slices"

// Abandoned reports whether an ancestor's voters signed c past the entries that were inherited from them.
// The handovers are that ancestor's, up to the certificate's epoch.
func (h *History) Abandoned(c Certificate, handovers ...Handover) bool {
	end := 0
	for i, era := range h.eras {
		if era.Cluster == c.Cluster {
			end = i + 1
		}
	}
	if end == 0 || end == len(h.eras) || c.Size <= h.eras[end].Start {
		return false
	}
	ancestor, err := (&History{eras: slices.Clone(h.eras[:end])}).Advance(handovers...)
	return err == nil && ancestor.CheckSignatures(c) == nil
}
