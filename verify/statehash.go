package verify

import (
	"crypto/sha256"
	"fmt"

	"tally/internal/base/wire"
)

// State is what a node holds after applying the entries before a checkpoint entry.
type State struct {
	Size    uint64 `json:"size"`    // the checkpoint entry's index
	Log     Hash   `json:"log"`     // the root of the log's first Size entries
	Results Hash   `json:"results"` // the root of the tree of their results; see OutcomeLeaf
	Machine Hash   `json:"machine"` // the hash of a Layout; before the switch, the MachineHash of the snapshot
}

// MachineHash commits to a snapshot of size bytes, given the digests of its parts.
func MachineHash(size uint64, parts [][sha256.Size]byte) Hash {
	w := wire.Writer("tally machine v1\n")
	w.U64(size)
	for _, p := range parts {
		w.Raw(p[:])
	}
	return sha256.Sum256(w)
}

// Hash is the state hash.
func (s State) Hash() Hash {
	w := wire.Writer("tally state v1\n")
	w.U64(s.Size)
	w.Raw(s.Log[:])
	w.Raw(s.Results[:])
	w.Raw(s.Machine[:])
	return sha256.Sum256(w)
}

// CheckResult checks a proof, in the tree of results, that an entry from before the switch had this result.
// It proves something only of a State that History.CheckState has accepted. ProvedState.CheckOutcome takes any entry.
func (s State) CheckResult(index uint64, result []byte, proof []Hash) error {
	return s.checkOutcomeLeaf(index, LeafHash(result), proof)
}

func (s State) checkOutcomeLeaf(index uint64, leaf Hash, proof []Hash) error {
	if err := CheckInclusion(leaf, index, proof, s.Size, s.Results); err != nil {
		return fmt.Errorf("the result of %w", err)
	}
	return nil
}

// Claim is the command of a state-hash entry: one seat's word on the state at a checkpoint.
type Claim struct {
	Size uint64
	Hash Hash
}

// Append appends the claim's encoding.
func (c Claim) Append(dst []byte) []byte {
	w := wire.Writer(append(dst, 1))
	w.U64(c.Size)
	w.Raw(c.Hash[:])
	return w
}

// ParseClaim decodes what Append wrote.
func ParseClaim(raw []byte) (Claim, error) {
	r := wire.NewReader(raw)
	r.Version("a state hash", 1)
	c := Claim{Size: r.U64()}
	r.Fill(c.Hash[:])
	return c, r.Done()
}

// Witness places one seat's state-hash entry in the log.
type Witness struct {
	ID    ID     `json:"id"`
	Seat  string `json:"seat"`
	Index uint64 `json:"index"`
	Proof []Hash `json:"proof"`
}

// StateProof shows that two seats have logged the hash of a State.
type StateProof struct {
	State       State       `json:"state"`
	Witnesses   [2]Witness  `json:"witnesses"`
	Certificate Certificate `json:"certificate"`
	// Layout, if it is set, opens State.Machine.
	Layout *Layout `json:"layout,omitempty"`
}

// CheckState accepts a state whose hash two different seats have saved in the log.
func (h *History) CheckState(p StateProof) error {
	if err := h.Check(p.Certificate); err != nil {
		return err
	}
	if p.Witnesses[0].Seat == p.Witnesses[1].Seat {
		return fmt.Errorf("%w: one seat vouches twice for the state at size %d", ErrSignature, p.State.Size)
	}
	if p.Layout != nil && p.Layout.Hash() != p.State.Machine {
		return fmt.Errorf("the layout of the state at size %d %w", p.State.Size, ErrProof)
	}
	claim := Claim{p.State.Size, p.State.Hash()}.Append(nil)
	for _, w := range p.Witnesses {
		if _, seated := h.eraAt(w.Index).Membership.SeatNamed(w.Seat); !seated || w.Index <= p.State.Size {
			return fmt.Errorf("%w: %q cannot vouch at index %d for the state at size %d", ErrSignature, w.Seat, w.Index, p.State.Size)
		}
		entry := Entry{ID: w.ID, Kind: KindStateHash, Submitter: w.Seat, Command: claim}
		if err := (Receipt{w.Index, p.Certificate, w.Proof}).Covers(entry.Leaf()); err != nil {
			return fmt.Errorf("the state hash in %w", err)
		}
	}
	return nil
}
