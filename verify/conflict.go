package verify

import "fmt"

// Conflict is evidence of two histories: two certificates that cannot both be of one log.
// Anyone with the genesis can check it. Its file is this struct as JSON.
type Conflict struct {
	Version   int         `json:"version"`
	Handovers []Handover  `json:"handovers"`
	Shorter   Certificate `json:"shorter"`
	Longer    Certificate `json:"longer"` // of the same size or more
	// Root is that of Longer's log at Shorter's size, and Proof is the consistency proof from there.
	// Neither is needed if Shorter has the later time and fewer entries.
	Root  Hash   `json:"root"`
	Proof []Hash `json:"proof"`
}

// ConflictVersion is the format of a Conflict.
const ConflictVersion = 1

// Check returns nil if the evidence proves that the cluster of g certified two histories.
func (c Conflict) Check(g Genesis) error {
	if c.Version != ConflictVersion {
		return fmt.Errorf("the evidence has version %d, and this build reads version %d", c.Version, ConflictVersion)
	}
	h, err := NewHistory(g, c.Handovers...)
	if err != nil {
		return err
	}
	for _, certificate := range []Certificate{c.Shorter, c.Longer} {
		if err := h.CheckSignatures(certificate); err != nil {
			return err
		}
	}
	if shrinks(c.Longer.Tail, c.Shorter.Tail) {
		return nil
	}
	if err := CheckConsistency(c.Shorter.Size, c.Root, c.Proof, c.Longer.Size, c.Longer.Root); err != nil {
		return err
	}
	if c.Root == c.Shorter.Root {
		return fmt.Errorf("the two certificates agree on the first %d entries", c.Shorter.Size)
	}
	return nil
}

// shrinks reports whether one membership certified a later time with fewer entries. In one log neither ever goes back.
func shrinks(earlier, later Tail) bool {
	return earlier.Cluster == later.Cluster && earlier.Epoch == later.Epoch && later.Time > earlier.Time && later.Size < earlier.Size
}

// Contradiction returns the evidence, still without its version and handovers, if two certificates alone show two histories.
func Contradiction(a, b Certificate) (Conflict, bool) {
	if a.Size > b.Size {
		a, b = b, a
	}
	if a.Size == b.Size && a.Cluster == b.Cluster && a.Root != b.Root {
		return Conflict{Shorter: a, Longer: b, Root: b.Root}, true
	}
	return Conflict{Shorter: a, Longer: b}, shrinks(b.Tail, a.Tail)
}
