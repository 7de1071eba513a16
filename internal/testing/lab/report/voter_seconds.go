package report

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/stage"
	"tally/internal/stage/stagepb"
)

// VoterSecond is one voter's own view of a second. It tells whether a wait in admission came from a link.
type VoterSecond struct {
	At       float64            `json:"at_s"` // its end
	Commands uint64             `json:"commands"`
	Means    map[string]float64 `json:"mean_ms"` // by stage
	Links    map[string]Link    `json:"links"`   // by seat

	// Connections are open at its end, and Calls were made to the voter during it. The lab cannot count those of real packets on one machine.
	Connections uint32 `json:"connections"`
	Calls       int64  `json:"calls"`
	Seals       bool   `json:"seals,omitempty"`
	// Standings counts the roster's learners.
	Standings map[string]int `json:"standings,omitempty"`
}

// Link is the sending end of a voter's link. The counts are since the link began.
type Link struct {
	Transport string  `json:"transport"`
	RoundTrip float64 `json:"round_trip_ms"`
	Allowed   float64 `json:"allowed_bytes_per_second"`
	Backlog   uint64  `json:"backlog_bytes"`
	Sent      uint64  `json:"packets_sent"`
	Lost      uint64  `json:"packets_lost"`
	Slowdowns uint64  `json:"slowdowns"`
}

// NewVoterSecond takes what a voter's histograms have gained in a second, the calls to it, and its status at the end.
func NewVoterSecond(at float64, gained *stage.Histograms, calls int64, status *tallyv1.NodeStatus) VoterSecond {
	second := VoterSecond{
		At: at, Commands: gained[stage.Total].Count(), Means: map[string]float64{}, Links: map[string]Link{},
		Connections: status.GetTraffic().GetConnections(), Calls: calls, Seals: status.GetFeed().GetSealing(), Standings: map[string]int{},
	}
	for _, learner := range status.GetFeed().GetDescendants() {
		second.Standings[learner.GetStanding()]++
	}
	for i := range gained {
		second.Means[stage.Stage(i).String()] = stagepb.Milliseconds(gained.Mean(stage.Stage(i)))
	}
	for _, l := range status.GetVoter().GetLinks() {
		second.Links[l.GetSeat()] = Link{
			l.GetTransport(), l.GetRoundTripMs(), l.GetAllowedBytesPerSecond(), l.GetBacklogBytes(), l.GetPacketsSent(), l.GetPacketsLost(), l.GetSlowdowns(),
		}
	}
	return second
}

// printCallers shows what would grow with the learners, if they leant on the voters.
func (r *Report) printCallers(text *strings.Builder) {
	text.WriteString("\nvoter\tconnections, median\tmost\tcalls\tmost in a second\tsealed, s\tmost learners not relaying\n")
	for _, name := range slices.Sorted(maps.Keys(r.VoterSeconds)) {
		seconds := r.VoterSeconds[name]
		if len(seconds) == 0 {
			continue
		}
		var calls, mostCalls int64
		sealed, leaves := 0, 0
		for _, s := range seconds {
			calls, mostCalls = calls+s.Calls, max(mostCalls, s.Calls)
			leaves = max(leaves, s.Standings["slow"]+s.Standings["liar"]+s.Standings["unreachable"]+s.Standings["away"])
			if s.Seals {
				sealed++
			}
		}
		median, most := medianAndWorst(seconds, func(s VoterSecond) uint32 { return s.Connections })
		fmt.Fprintf(text, "%s\t%d\t%d\t%d\t%d\t%d\t%d\n", name, median, most, calls, mostCalls, sealed, leaves)
	}
}
