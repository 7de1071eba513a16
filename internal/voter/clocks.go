package voter

import (
	"fmt"
	"time"

	"tally/internal/consensus"
)

// describeClock says how a seat's clock differs from this voter's, and which of the two the third sides with.
func describeClock(r consensus.Report, seat int) string {
	name, ahead := r.Membership.Seats[seat].Name, r.Seats[seat].ClockAhead
	direction := "ahead of"
	if ahead < 0 {
		direction = "behind"
	}
	detail := fmt.Sprintf("the clock of seat %s is %v %s this voter's", name, ahead.Abs().Round(time.Millisecond), direction)
	for i, third := range r.Seats {
		switch {
		case i == seat || i == r.Seat || !third.Heard:
		case third.ClockAhead.Abs() <= clockApart+third.RoundTrip:
			return fmt.Sprintf("%s; the third agrees with this voter, so seat %s's is the one that is off", detail, name)
		case (third.ClockAhead - ahead).Abs() <= clockApart+third.RoundTrip:
			return detail + "; the other two agree, so this voter's is the one that is off"
		}
	}
	return detail
}
