package report

import (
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

// NewVoterSecond takes what a voter's histograms have gained in a second, and its links at the end.
func NewVoterSecond(at float64, gained *stage.Histograms, links []*tallyv1.Link) VoterSecond {
	second := VoterSecond{At: at, Commands: gained[stage.Total].Count(), Means: map[string]float64{}, Links: map[string]Link{}}
	for i := range gained {
		second.Means[stage.Stage(i).String()] = stagepb.Milliseconds(gained.Mean(stage.Stage(i)))
	}
	for _, l := range links {
		second.Links[l.GetSeat()] = Link{
			l.GetTransport(), l.GetRoundTripMs(), l.GetAllowedBytesPerSecond(), l.GetBacklogBytes(), l.GetPacketsSent(), l.GetPacketsLost(), l.GetSlowdowns(),
		}
	}
	return second
}
