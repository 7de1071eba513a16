package node

import (
	"time"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/consensus"
	"tally/internal/voter"
	"tally/verify"
)

// mending is why a voter does not count although it votes: whoever waits for it is about to do without another's copy of the log.
const mending = "it is copying back files of its log that were lost"

// waitingFor says why a voter does not count. whole is whether its log has all of its files.
func waitingFor(s voter.Status, whole bool) string {
	const noQuorumAfter = 2 * time.Second
	if s.Notary.Waiting >= consensus.StuckSync && s.State != consensus.StateRetired {
		return "its notary does not answer, so it signs nothing"
	}
	switch s.State {
	case consensus.StateVoting:
		if s.Seats[s.Seat].SyncTime >= consensus.StuckSync {
			return "its disk is full, hung or very slow, so it signs nothing"
		}
		if !s.Accepting || s.Quiet >= noQuorumAfter {
			return "it waits for a quorum"
		}
		if !whole {
			return mending
		}
		return ""
	case consensus.StateCatchingUp:
		if !whole { // If its state needs the lost entries, it takes no block until they are back.
			return mending
		}
		return "it is catching up"
	case consensus.StateUnproven:
		return "it waits for the other two voters to admit it under a new generation, or for tally resume --never-restored if they cannot"
	case consensus.StateCandidate:
		return "it holds no seat, and waits for tally replace"
	case consensus.StateRetired:
		return "its seat went to another machine"
	case consensus.StateDisplaced:
		return "another process was admitted to its seat"
	case consensus.StateStopped:
		return "two voters have lost data"
	}
	return string(s.State)
}

func voterStatus(s voter.Status, links map[string]voter.LinkStatus, whole bool) *tallyv1.VoterStatus {
	v := &tallyv1.VoterStatus{
		State: tallyv1.VoterState_VOTER_STATE_WAITING, WaitingFor: waitingFor(s, whole), Term: uint64(s.Term),
		Certificates: s.Certificates, Hedges: s.Hedges, SlowDecisions: s.SlowDecisions, Syncs: s.Syncs, BacklogBytes: uint64(s.Backlog),
		HeldUpMs: milliseconds(s.Delay), Faltering: s.Falters, ApplyLoad: s.ApplyLoad,
	}
	switch {
	case v.WaitingFor == "":
		v.State = tallyv1.VoterState_VOTER_STATE_VOTING
	case s.State == consensus.StateCandidate:
		v.State = tallyv1.VoterState_VOTER_STATE_CANDIDATE
	case s.State == consensus.StateRetired:
		v.State = tallyv1.VoterState_VOTER_STATE_RETIRED
	}
	if s.Key != (verify.PublicKey{}) {
		v.Key = s.Key[:]
	}
	if s.Seat < 0 {
		return v
	}
	seats := s.Membership.Seats
	v.Seat, v.Proven, v.SyncMs = seats[s.Seat].Name, s.Seats[s.Seat].Proven, milliseconds(s.Seats[s.Seat].SyncTime)
	if s.Leader != consensus.NoLeader {
		v.Leader = seats[s.Leader].Name
	}
	for i, seat := range s.Seats {
		if i != s.Seat {
			v.Links = append(v.Links, linkStatus(seats[i].Name, seat, links[seats[i].Name]))
		}
	}
	return v
}

func linkStatus(name string, seat consensus.SeatReport, s voter.LinkStatus) *tallyv1.Link {
	l := &tallyv1.Link{
		Seat: name, Address: s.Address, Up: seat.Heard, RoundTripMs: milliseconds(seat.RoundTrip), Transport: "tcp", WhyTcp: string(s.Fallback),
		BacklogBytes: uint64(s.Backlog), AllowedBytesPerSecond: s.Rate, Loss: s.Loss, Flows: uint32(s.Flows), PacketBytes: uint32(s.PacketSize),
		PacketsSent: s.Sent, PacketsLost: s.Lost, PacketsOfParity: s.Repairs, Slowdowns: s.Slowdowns,
	}
	if s.Ready {
		l.Transport = "udp"
	}
	return l
}

func milliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }
