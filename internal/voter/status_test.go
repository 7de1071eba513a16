package voter

import (
	"strings"
	"testing"
	"time"

	"tally/internal/consensus"
)

func TestAVoterThatIsStillCopyingTheLogDoesNotCallItLost(t *testing.T) {
	for quiet, want := range map[time.Duration]int{2 * time.Second: 0, lostAfter: 1} {
		if got := ownConditions(consensus.Report{State: consensus.StateStopped, Quiet: quiet}, ""); len(got) != want {
			t.Errorf("%v after its last block it reports %v", quiet, got)
		}
	}
}

func TestTheThirdClockBlamesOnlyWhatItCanTell(t *testing.T) {
	const off = 2 * time.Second
	for _, tc := range []struct {
		third consensus.SeatReport
		blame string
	}{
		{consensus.SeatReport{}, "so seat b's"},
		{consensus.SeatReport{ClockAhead: off}, "so this voter's"},
		{consensus.SeatReport{ClockAhead: off, RoundTrip: off}, "so this voter's"},
		{consensus.SeatReport{ClockAhead: off, RoundTrip: off, ClockDoubt: off}, ""},
		{consensus.SeatReport{ClockAhead: off / 2}, ""},
		{consensus.SeatReport{ClockAhead: -off}, ""},
	} {
		var r consensus.Report
		r.Membership.Seats[1].Name, r.Seats[1], r.Seats[2] = "b", consensus.SeatReport{Heard: true, ClockAhead: off}, tc.third
		r.Seats[2].Heard = true
		if got := describeClock(r, 1); !strings.Contains(got, tc.blame) || strings.Contains(got, "is off") != (tc.blame != "") {
			t.Errorf("beside %+v: %s", tc.third, got)
		}
	}
}
