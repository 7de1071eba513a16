package node

import (
	"cmp"
	"time"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/base/version"
	"tally/internal/consensus"
	"tally/internal/voter"
	"tally/verify"
)

const maxMemberships = 64

// status gathers what every part says of itself.
func (n *node) status() *tallyv1.NodeStatus {
	view, stored, credential := n.replica.View(), n.store.Status(), n.Credentials.Status()
	traffic, requests := n.transport.Status(), n.api.Status()
	s := &tallyv1.NodeStatus{
		Name: n.name, Address: n.Settings.Address, Version: version.String(),
		StartedMs: n.started.UnixMilli(), ClockMs: time.Now().UnixMilli(), NotReady: n.notReady(),
		VerifiedIndex: view.Size, LogTimeMs: view.Time, Memberships: memberships(view.Trust.History()), Feed: n.feedStatus(),
		Storage: &tallyv1.StorageStatus{
			FirstIndex: stored.First, LogBytes: stored.Bytes, DiskFreeBytes: stored.Space.Free, DiskTotalBytes: stored.Space.Total,
			WrittenBytes: stored.Written, Repairs: stored.Repaired,
		},
		Credential: &tallyv1.CredentialStatus{
			Serial: credential.Serial, ExpiresMs: credential.Expires.UnixMilli(), CaExpiresMs: credential.CAExpires.UnixMilli(), CaDigest: credential.CADigest,
			LapsedConnections: uint32(traffic.Lapsed),
		},
		Traffic: &tallyv1.TrafficStatus{
			Connections: uint32(traffic.Connections), BytesSent: traffic.BytesSent, BytesReceived: traffic.BytesReceived, RefusedConnections: traffic.Refused,
			Reads: requests.Reads, RefusedCommands: requests.Refused,
		},
	}
	for _, alarm := range n.alarms.List() {
		s.Alarms = append(s.Alarms, &tallyv1.Alarm{Code: alarm.Code, Detail: alarm.Detail, Action: alarm.Action, SinceMs: alarm.Since.UnixMilli()})
	}
	if n.voter != nil {
		s.Voter = voterStatus(n.voter.Status())
		s.Voter.CommitLatency = n.timed.histogram()
	}
	return s
}

// notReady says why the node should get no traffic. A learner that is merely behind stays ready: its
// answers state their verified index, and taking every learner out when the voters stop would help nobody.
func (n *node) notReady() string {
	reason := ""
	if n.voter != nil {
		reason = waitingFor(n.voter.Status())
	}
	s := n.replica.Status()
	return cmp.Or(s.Halted, reason, s.NotReady)
}

func waitingFor(s voter.Status) string {
	const noQuorumAfter = 2 * time.Second
	switch s.State {
	case consensus.StateVoting:
		if s.Accepting && s.Quiet < noQuorumAfter {
			return ""
		}
		return "it waits for a quorum"
	case consensus.StateCatchingUp:
		return "it is catching up"
	case consensus.StateUnproven:
		return "it waits for the other two voters to admit it under a new generation"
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

func voterStatus(s voter.Status) *tallyv1.VoterStatus {
	v := &tallyv1.VoterStatus{
		State: tallyv1.VoterState_VOTER_STATE_WAITING, WaitingFor: waitingFor(s), Term: uint64(s.Term),
		Certificates: s.Certificates, Hedges: s.Hedges, SlowDecisions: s.SlowDecisions, BacklogBytes: uint64(s.Backlog),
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
			v.Links = append(v.Links, &tallyv1.Link{Seat: seats[i].Name, Up: seat.Heard, RoundTripMs: milliseconds(seat.RoundTrip)})
		}
	}
	return v
}

func milliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

func memberships(history *verify.History) []*tallyv1.Membership {
	var list []*tallyv1.Membership
	eras := history.Eras()
	for _, era := range eras[max(0, len(eras)-maxMemberships):] {
		m := &tallyv1.Membership{Epoch: uint64(era.Membership.Epoch), Start: era.Start}
		for _, seat := range era.Membership.Seats {
			m.Seats = append(m.Seats, &tallyv1.Seat{Name: seat.Name, Address: seat.Address, Identity: seat.Identity, Generation: uint64(seat.Generation)})
		}
		list = append(list, m)
	}
	return list
}

func (n *node) feedStatus() *tallyv1.FeedStatus {
	s := n.feed.Status()
	f := &tallyv1.FeedStatus{Parent: s.ParentAddress, Thin: n.Settings.Thin}
	for _, learner := range s.Learners {
		follower := &tallyv1.Follower{
			Name: learner.Name, Address: learner.Address, VerifiedIndex: learner.Size,
			StalenessMs: learner.Lag.Milliseconds(), Parent: learner.Parent, Thin: learner.Thin,
		}
		if learner.Parent == n.name {
			f.Children = append(f.Children, follower)
		} else {
			f.Descendants = append(f.Descendants, follower)
		}
	}
	return f
}
