package bulk

import (
	"fmt"
	"slices"
	"strings"

	"tally/ledger"
)

// Refusal is a line that is in the log, and that the ledger did not book.
type Refusal struct {
	Line   int    `json:"line"`
	Index  uint64 `json:"index"`
	Reason string `json:"reason"`
}

// Overlap is a line that is equal to one which was booked before.
type Overlap struct {
	Line    int    `json:"line"`
	Index   uint64 `json:"index"`
	Command string `json:"command"`
}

// Summary is the outcome of the lines that are done, in this run and earlier ones. After an error more may be done.
type Summary struct {
	// Started is false if nothing is known to have been sent.
	Started  bool `json:"-"`
	Commands int  `json:"commands"`
	// Done is the sum of Booked, BookedBefore, RefusedCount and UnknownCount. Earlier is how many of them an earlier run had finished.
	Done    int `json:"done"`
	Earlier int `json:"done_earlier"`
	Booked  int `json:"booked"`
	// BookedBefore counts the lines that moved nothing, because their reference had booked them.
	BookedBefore int `json:"booked_before"`
	RefusedCount int `json:"refused_count"`
	// UnknownCount counts the lines that moved nothing, because the ledger cannot know whether it booked them before.
	UnknownCount int `json:"unknown_count"`
	// Refused lacks an earlier run's refusals if their entries cannot be read now. RefusedCount has those, whatever their reason.
	Refused  []Refusal `json:"refused"`
	Unknown  []Refusal `json:"unknown"`
	Overlaps []Overlap `json:"overlaps"`
	// PartlyCompared says that this run sent lines without references, and had not read all the payments that could equal them.
	PartlyCompared bool `json:"partly_compared,omitempty"`
	// Overtaken are lines of a file with ids that this run saw refused for their funds, after a later line had been booked.
	Overtaken []int `json:"overtaken,omitempty"`
	// After ErrStuck in a file that goes by ids, each line that is not done is Unsaved or InDoubt. Expired are among the Unsaved.
	Unsaved Lines `json:"unsaved,omitempty"`
	Expired Lines `json:"expired,omitempty"`
	InDoubt Lines `json:"in_doubt,omitempty"`
}

func (s *Summary) setUnknownApart() {
	s.Refused = slices.DeleteFunc(s.Refused, func(r Refusal) bool {
		unknown := r.Reason == ledger.TooOld.String()
		if unknown {
			s.Unknown = append(s.Unknown, r)
		}
		return unknown
	})
	s.UnknownCount = len(s.Unknown)
	s.RefusedCount -= s.UnknownCount
}

// Lines are ranges of a file's lines, each with its first and its last.
type Lines [][2]int

// placeOf gives the place of the command that starts in a line of the text.
func (f *File) placeOf(number int) int {
	place, _ := slices.BinarySearchFunc(f.lines, number, func(l line, number int) int { return l.number - number })
	return place
}

// linesAt gives the lines of the commands at these places, which are in order.
func (f *File) linesAt(places []int) (ranges Lines) {
	for i, place := range places {
		if number := f.lines[place].number; i > 0 && places[i-1] == place-1 {
			ranges[len(ranges)-1][1] = number
		} else {
			ranges = append(ranges, [2]int{number, number})
		}
	}
	return ranges
}

func (l Lines) String() string {
	words := make([]string, len(l))
	for i, r := range l {
		if words[i] = fmt.Sprint(r[0]); r[1] != r[0] {
			words[i] += fmt.Sprint(" to ", r[1])
		}
	}
	return strings.Join(words, ", ")
}
