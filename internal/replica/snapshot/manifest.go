// Package snapshot stores a state machine's snapshots, and moves them between nodes.
//
// A snapshot gets its name in the [Folder] only once two seats have agreed on its state hash.
// Every part is checked against that hash whenever it is read, from a disk or from a peer, so
// a source needs no trust and damage never spreads. A transfer that breaks keeps its parts.
package snapshot

import (
	"errors"
	"fmt"

	"tally/internal/state"
	"tally/machine"
	"tally/verify"
)

// ErrDamaged means that a snapshot's bytes are not those that its state hash names.
var ErrDamaged = errors.New("the snapshot does not match its state hash")

// Manifest is all that a state hash commits to, short of the machine's bytes.
type Manifest struct {
	Size    uint64        `json:"size"`    // the checkpoint's index
	Log     []verify.Hash `json:"log"`     // the peaks of the log's tree at Size
	Results []verify.Hash `json:"results"` // and those of the results' tree
	Bytes   int64         `json:"bytes"`
	Parts   []verify.Hash `json:"parts"`
	// These are set from the switch on.
	Time   int64              `json:"time,omitempty"`
	Facts  []verify.Fact      `json:"facts,omitempty"`
	Tables []verify.TableRoot `json:"tables,omitempty"`
	// Witnesses are the two state-hash entries, without proofs: those are made afresh for each peer.
	Witnesses [2]verify.Witness `json:"witnesses"`

	described *state.Facts // knows the root of Facts, which with hundreds of learners takes a millisecond and seldom changes
}

// NewManifest hashes a machine's snapshot, taken when the two trees had these frontiers.
func NewManifest(log, results verify.Frontier, s machine.Snapshot) Manifest {
	m := Manifest{Size: log.Size(), Log: log.Peaks(), Results: results.Peaks(), Bytes: s.Size()}
	for _, d := range s.Digests() {
		m.Parts = append(m.Parts, d)
	}
	return m
}

// Describe hashes a checkpoint, which was taken when the two trees had these frontiers. A panic of the machine's is an error.
func Describe(log, results verify.Frontier, c *state.Checkpoint, tables *state.Hasher) (m Manifest, err error) {
	defer state.Rescue(c.Size, &err)
	m = NewManifest(log, results, c.Snapshot)
	err = tables.Hash(c)
	m.Time, m.Facts, m.described, m.Tables = c.Time, c.Facts.All(), c.Facts, c.Roots()
	return m, err
}

// Layout is what the state's Machine is the hash of, or nil before the switch.
func (m Manifest) Layout() *verify.Layout {
	if len(m.Facts) == 0 {
		return nil
	}
	facts := m.described
	if rows := facts.All(); len(rows) != len(m.Facts) || &rows[0] != &m.Facts[0] {
		facts = state.NewFacts(m.Facts)
	}
	return &verify.Layout{Time: m.Time, Snapshot: m.machineHash(), Facts: facts.Root(), Tables: m.Tables}
}

func (m Manifest) machineHash() verify.Hash {
	digests := make([]machine.Digest, len(m.Parts))
	for i, p := range m.Parts {
		digests[i] = p
	}
	return verify.MachineHash(uint64(m.Bytes), digests)
}

// Frontiers returns the two trees at Size.
func (m Manifest) Frontiers() (log, results verify.Frontier, err error) {
	if log, err = verify.NewFrontier(m.Size, m.Log); err != nil {
		return log, results, err
	}
	results, err = verify.NewFrontier(m.Size, m.Results)
	return log, results, err
}

// State is the state that the manifest describes.
func (m Manifest) State() (verify.State, error) {
	log, results, err := m.Frontiers()
	if err != nil {
		return verify.State{}, err
	}
	if m.Bytes < 0 || int64(len(m.Parts)) != (m.Bytes+machine.PartSize-1)/machine.PartSize {
		return verify.State{}, fmt.Errorf("%w: %d parts cannot hold %d bytes", ErrDamaged, len(m.Parts), m.Bytes)
	}
	s := verify.State{Size: m.Size, Log: log.Root(), Results: results.Root(), Machine: m.machineHash()}
	if layout := m.Layout(); layout != nil {
		s.Machine = layout.Hash()
	}
	return s, nil
}

// Log is a node's verified log.
type Log interface {
	Size() uint64
	Leaf(index uint64) (verify.Hash, error)
}

// CheckWitnesses fails if the log shows that the two entries named do not vouch for this state, and reports whether it shows that they do.
// A snapshot from tally state adopt names none, and a node that has just taken a peer's may not have reached them.
func (m Manifest) CheckWitnesses(log Log) (vouched bool, _ error) {
	state, err := m.State()
	if err != nil || m.Witnesses[0].Seat == "" || max(m.Witnesses[0].Index, m.Witnesses[1].Index) >= log.Size() {
		return false, err
	}
	claim := verify.Claim{Size: state.Size, Hash: state.Hash()}.Append(nil)
	for _, w := range m.Witnesses {
		leaf, err := log.Leaf(max(w.Index, m.Size))
		if err != nil {
			return false, err
		}
		vote := verify.Entry{ID: w.ID, Kind: verify.KindStateHash, Submitter: w.Seat, Command: claim}
		if leaf != vote.Leaf() || m.Witnesses[0].Seat == m.Witnesses[1].Seat {
			return false, fmt.Errorf("%w: its state is not one that two seats have logged", ErrDamaged)
		}
	}
	return true, nil
}

// span is where a part lies in the machine's bytes.
func (m Manifest) span(part int) (offset int64, length int) {
	offset = int64(part) * machine.PartSize
	return offset, int(min(machine.PartSize, m.Bytes-offset))
}

func (m Manifest) checkPart(part int, data []byte, digest func([]byte) machine.Digest) error {
	if _, length := m.span(part); len(data) != length || digest(data) != m.Parts[part] {
		return fmt.Errorf("%w: part %d of the one at index %d", ErrDamaged, part, m.Size)
	}
	return nil
}

// Offer is a snapshot's manifest with the chain of proofs that leads to it from the genesis.
type Offer struct {
	Manifest  Manifest          `json:"manifest"`
	Handovers []verify.Handover `json:"handovers"`
	Proof     verify.StateProof `json:"proof"`
	// Consistency leads from the log at the manifest's size to the proof's certificate.
	Consistency []verify.Hash `json:"consistency"`
	// Unarchived says that the source has no archive, so the entries before the snapshot may be in none.
	Unarchived bool `json:"unarchived,omitempty"`
}

// Check follows the chain, and returns the prefix that ends at the snapshot.
func (o Offer) Check(known *verify.History) (verify.Trust, error) {
	history, err := known.Advance(o.Handovers...)
	if err != nil {
		return verify.Trust{}, err
	}
	if err := history.CheckState(o.Proof); err != nil {
		return verify.Trust{}, err
	}
	if state, err := o.Manifest.State(); err != nil || state != o.Proof.State {
		return verify.Trust{}, fmt.Errorf("%w: the manifest is not that of the state agreed at index %d", ErrDamaged, o.Proof.State.Size)
	}
	log, _, err := o.Manifest.Frontiers()
	if err != nil {
		return verify.Trust{}, err
	}
	return verify.Resume(history, log, o.Consistency, o.Proof.Certificate)
}
