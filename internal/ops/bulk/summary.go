package bulk

import (
	"fmt"
	"slices"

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
	UnknownCount int          `json:"unknown_count"`
	Refused      []Refusal    `json:"refused"`
	Unknown      []Refusal    `json:"unknown"`
	Overlaps     []Overlap    `json:"overlaps"`
	Uncompared   []Uncompared `json:"uncompared"`
	Changed      []Change     `json:"changed"`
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

// Uncompared is an unpaid line that may equal a payment of which the ledger has no note.
type Uncompared struct {
	Line int `json:"line"`
	// Reason is why neither of its accounts' histories was read: denied, pruned, archive_unavailable or out_of_time.
	Reason  string `json:"reason"`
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
	return Summary{Commands: commands, Refused: []Refusal{}, Unknown: []Refusal{}, Overlaps: []Overlap{}, Uncompared: []Uncompared{}, Changed: []Change{}}
}

// count takes the counts from a state of the batch, and the refusals of its run.
func (s *Summary) count(state ledger.BatchState, own int, refused []Refusal) {
	*s = newSummary(s.Commands)
	slices.SortFunc(refused, func(a, b Refusal) int { return a.Line - b.Line })
	for _, r := range refused {
		if r.Reason == ledger.TooOld.String() {
			s.Unknown = append(s.Unknown, r)
		} else {
			s.Refused = append(s.Refused, r)
		}
	}
	s.Started, s.Done, s.Earlier = true, int(state.Booked)+len(refused), max(int(state.Booked)-own, 0)
	s.Booked, s.BookedBefore = int(state.Booked-state.Repeated), int(state.Repeated)
	s.RefusedCount, s.UnknownCount = len(s.Refused), len(s.Unknown)
}
