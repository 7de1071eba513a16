package verify

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"tally/internal/base/wire"
)

// Layout is what a State's Machine is the hash of, from the switch on.
type Layout struct {
	// Time is the newest that was logged before the checkpoint.
	Time int64 `json:"time"`
	// Snapshot is the MachineHash of the state machine's snapshot.
	Snapshot Hash      `json:"snapshot"`
	Facts    TableRoot `json:"facts"`
	// Tables are the machine's provable tables that have rows, in the order of their names.
	Tables []TableRoot `json:"tables"`
}

// TableRoot is the RFC 6962 tree over a table's rows.
type TableRoot struct {
	Name string `json:"name,omitempty"`
	Rows uint64 `json:"rows"`
	Root Hash   `json:"root"`
}

// Hash is the State's Machine.
func (l Layout) Hash() Hash {
	w := wire.Writer("tally machine v2\n")
	w.I64(l.Time)
	w.Raw(l.Snapshot[:])
	w.U64(l.Facts.Rows)
	w.Raw(l.Facts.Root[:])
	w.U32(uint32(len(l.Tables)))
	for _, t := range l.Tables {
		w.Text(t.Name)
		w.U64(t.Rows)
		w.Raw(t.Root[:])
	}
	return sha256.Sum256(w)
}

// Table returns a table's root. One that is not listed has no rows.
func (l Layout) Table(name string) TableRoot {
	if i := slices.IndexFunc(l.Tables, func(t TableRoot) bool { return t.Name == name }); i >= 0 {
		return l.Tables[i]
	}
	return TableRoot{Name: name}
}

// RowLeaf is a row's leaf hash in its table's tree.
func RowLeaf(salt Salt, row []byte) Hash {
	var small [160]byte
	return sha256.Sum256(appendRowLeaf(small[:0], salt, row))
}

func appendRowLeaf(dst []byte, salt Salt, row []byte) []byte {
	return append(appendLeaf(dst, salt[:]), row...)
}

// RowProof shows one row of a table.
type RowProof struct {
	Table string `json:"table"`
	Slot  uint64 `json:"slot"`
	Salt  Salt   `json:"salt"`
	Row   []byte `json:"row"`
	Path  []Hash `json:"path"` // in the table's tree at the state hash, unless the row was written since
	// Changes are its paths in an attestation's spans.
	Changes []byte `json:"changes,omitempty"`
}

// OutcomeProof shows an entry's result and, from the switch on, its time.
type OutcomeProof struct {
	Result []byte `json:"result"`
	Stamp  *Stamp `json:"stamp,omitempty"`
	Path   []Hash `json:"path"` // in the tree of results
}

// LineProof shows one line of an entry, and the entry's time. It shows neither the result nor any other line.
type LineProof struct {
	Line     Line   `json:"line"`
	Salt     Salt   `json:"salt"`
	Place    uint32 `json:"place"` // among the entry's lines
	Lines    uint32 `json:"lines"`
	LinePath []Hash `json:"line_path"`

	Time       int64  `json:"time"`
	ResultHash Hash   `json:"result_hash"`
	Path       []Hash `json:"path"` // in the tree of results
}

// ProveLine makes the proof of an account's line, given the outcome's path in the tree of results.
func (o Outcome) ProveLine(account uint64, path []Hash) (LineProof, bool) {
	i, found := o.placeOf(account)
	if !found {
		return LineProof{}, false
	}
	return LineProof{
		Line: o.Lines[i], Salt: o.salt(i + 1), Place: uint32(i), Lines: uint32(len(o.Lines)), LinePath: AppendPath(nil, o.appendLineLeaves(nil), i),
		Time: o.Time, ResultHash: saltedHash(o.salt(0), o.Result), Path: path,
	}, true
}

// FactProof shows a row of the facts to anyone who has the genesis.
type FactProof struct {
	Fact      Fact       `json:"fact"`
	Place     uint64     `json:"place"`
	Path      []Hash     `json:"path"`
	State     StateProof `json:"state"`
	Handovers []Handover `json:"handovers"`
}

// CheckFact follows the proof's handovers, and returns the state in which the fact stood.
func (h *History) CheckFact(p FactProof) (ProvedState, error) {
	history, err := h.Advance(p.Handovers...)
	if err != nil {
		return ProvedState{}, err
	}
	s, err := history.ProveState(p.State)
	if err != nil {
		return ProvedState{}, err
	}
	if CheckInclusion(p.Fact.Leaf(), p.Place, p.Path, s.layout.Facts.Rows, s.layout.Facts.Root) != nil {
		return ProvedState{}, fmt.Errorf("the fact %v %.64q %w", p.Fact.Type, p.Fact.Key, ErrProof)
	}
	return s, nil
}

// ProvedState is a state on which two seats agree: they have logged its hash, or attested it.
// Only ProveState and ProveAttested make one, and the zero value proves nothing.
type ProvedState struct {
	state  State
	layout Layout

	attested bool
	based    bool // the layout's tables are those of a state hash that the spans reach back to
	spans    []Span
}

// ProveState is CheckState, and returns what checks the proofs under that state.
func (h *History) ProveState(p StateProof) (ProvedState, error) {
	if err := h.CheckState(p); err != nil {
		return ProvedState{}, err
	}
	s := ProvedState{state: p.State}
	if p.Layout != nil {
		s.layout = *p.Layout
		s.layout.Tables = slices.Clone(s.layout.Tables)
	}
	return s, nil
}

// Size is the number of entries that the state reflects.
func (s ProvedState) Size() uint64 { return s.state.Size }

// Log is the root of those entries.
func (s ProvedState) Log() Hash { return s.state.Log }

// Switched reports whether the state is shown to be past the switch. If not, it has no time and no tables.
func (s ProvedState) Switched() bool { return s.attested || s.layout.Facts.Rows > 0 }

// Time is the newest that was logged before Size.
func (s ProvedState) Time() int64 { return s.layout.Time }

// Rows is the length of a table at the state hash. It is known to be zero only if the state is Switched.
func (s ProvedState) Rows(table string) uint64 { return s.layout.Table(table).Rows }

// CheckRow returns the row that a proof shows to stand at Size, which is empty if its slot has never been used.
// The caller checks that the table and the row are those it asked for.
func (s ProvedState) CheckRow(p RowProof) ([]byte, error) {
	written, ok := followSpans(s.spans, p)
	switch table := s.layout.Table(p.Table); {
	case !s.Switched() || s.attested && !s.based:
		ok = false
	case written:
		ok = ok && len(p.Path) == 0
	case p.Slot >= table.Rows:
		ok = ok && len(p.Path) == 0 && len(p.Row) == 0 && p.Salt == Salt{}
	default:
		ok = ok && CheckInclusion(RowLeaf(p.Salt, p.Row), p.Slot, p.Path, table.Rows, table.Root) == nil
	}
	if !ok {
		return nil, fmt.Errorf("row %d of the table %.64q %w", p.Slot, p.Table, ErrProof)
	}
	return p.Row, nil
}

// CheckOutcome checks that the entry at an index had the proof's result, and its stamp's time.
func (s ProvedState) CheckOutcome(index uint64, p OutcomeProof) error {
	return s.state.checkOutcomeLeaf(index, p.Stamp.Leaf(p.Result), p.Path)
}

// CheckLine returns the line that the entry at an index had. It also proves p.Time.
func (s ProvedState) CheckLine(index uint64, p LineProof) (Line, error) {
	root, ok := climb(p.Line.leaf(p.Salt), uint64(p.Place), uint64(p.Lines)-1, p.LinePath, nil)
	if !ok || p.Place >= p.Lines || s.state.checkOutcomeLeaf(index, stampedHash(p.Time, p.ResultHash, p.Lines, root), p.Path) != nil {
		return Line{}, fmt.Errorf("the line of account %d in entry %d %w", p.Line.Account, index, ErrProof)
	}
	return p.Line, nil
}

// CheckResults checks that a tree of results is a prefix of the state's, by a consistency proof.
func (s ProvedState) CheckResults(results Frontier, proof []Hash) error {
	if err := CheckConsistency(results.Size(), results.Root(), proof, s.state.Size, s.state.Results); err != nil {
		return fmt.Errorf("the results of %w", err)
	}
	return nil
}
