package bulk

import (
	"fmt"

	"tally/ledger"
)

// Summary is what is confirmed of a file's lines. After an error more may be booked.
type Summary struct {
	// Started is false if the counts are not known.
	Started  bool `json:"-"`
	Commands int  `json:"commands"`
	// Done is the sum of Booked, BookedBefore, RefusedCount and UnknownCount. Earlier is how many of them other runs have booked.
	Done    int `json:"done"`
	Earlier int `json:"done_earlier"`
	Booked  int `json:"booked"`
	// BookedBefore counts the lines that moved nothing, because their reference had booked them.
	BookedBefore int `json:"booked_before"`
	RefusedCount int `json:"refused_count"`
	// UnknownCount counts the lines that moved nothing, because the ledger cannot know whether it booked them before.
	UnknownCount int       `json:"unknown_count"`
	Refused      []Refusal `json:"refused"`
	Unknown      []Refusal `json:"unknown"`
	Overlaps     []Overlap `json:"overlaps"`
	Changed      []Change  `json:"changed"`

	own int // the lines that this job has booked
}

// Refusal is a line that is in the log, and that the ledger did not book.
type Refusal struct {
	Line   int    `json:"line"`
	Index  uint64 `json:"index,string"`
	Reason string `json:"reason"`
}

// Overlap is an unpaid line that equals the payment in an entry.
type Overlap struct {
	Line    int    `json:"line"`
	Index   uint64 `json:"index,string"`
	Command string `json:"command"`
}

// Change is a line that an entry has paid, and that the file no longer holds.
type Change struct {
	Index uint64 `json:"index,string"`
	// WasLine and Was are empty if the entry was not read, and Line and Now also if no unpaid line is like it.
	WasLine int    `json:"was_line,omitempty"`
	Was     string `json:"was,omitempty"`
	Line    int    `json:"line,omitempty"`
	Now     string `json:"now,omitempty"`
}

func (c Change) String() string {
	if c.Was == "" {
		return fmt.Sprintf("the line in entry %d", c.Index)
	}
	paid := fmt.Sprintf("line %d was paid in entry %d as [%s]", c.WasLine, c.Index, c.Was)
	if c.Now == "" {
		return paid + ", and is missing"
	}
	return fmt.Sprintf("%s, and line %d now reads [%s]", paid, c.Line, c.Now)
}

func newSummary(commands int) Summary {
	return Summary{Commands: commands, Refused: []Refusal{}, Unknown: []Refusal{}, Overlaps: []Overlap{}, Changed: []Change{}}
}

// begin starts the counts afresh from a batch's booked lines. Those that were refused get another turn.
func (s *Summary) begin(state ledger.BatchState) {
	own := s.own
	*s = newSummary(s.Commands)
	s.Started, s.own, s.Done = true, own, int(state.Booked)
	s.Earlier, s.Booked, s.BookedBefore = s.Done-own, int(state.Booked-state.Repeated), int(state.Repeated)
}

func (s *Summary) count(row int, index uint64, code ledger.Code) {
	s.Done++
	switch code {
	case ledger.OK:
		s.Booked, s.own = s.Booked+1, s.own+1
	case ledger.Duplicate:
		s.BookedBefore, s.own = s.BookedBefore+1, s.own+1
	case ledger.TooOld:
		s.UnknownCount, s.Unknown = s.UnknownCount+1, append(s.Unknown, Refusal{row, index, code.String()})
	default:
		s.RefusedCount, s.Refused = s.RefusedCount+1, append(s.Refused, Refusal{row, index, code.String()})
	}
}
