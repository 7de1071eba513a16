package node

import (
	"cmp"
	"context"
	"time"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/base/version"
	"tally/internal/notary/appointment"
	"tally/internal/recovery/mark"
	"tally/internal/replica"
	"tally/internal/stage/stagepb"
	"tally/verify"
)

const maxMemberships = 64

// status gathers what every part says of itself.
func (n *node) status() *tallyv1.NodeStatus {
	view, stored := n.replica.View(), n.store.Status()
	s := n.processStatus()
	s.MarkVersion, s.NotReady, s.VerifiedIndex, s.LogTimeMs = mark.Version, n.notReady(), view.Size, view.Time
	s.Memberships, s.Notaries, s.Feed = memberships(view.Trust.History()), appointment.Logged(view.Facts), n.feedStatus()
	s.Storage = &tallyv1.StorageStatus{
		FirstIndex: stored.First, LogBytes: stored.Bytes, DiskFreeBytes: stored.Space.Free, DiskTotalBytes: stored.Space.Total,
		WrittenBytes: stored.Written, Repairs: stored.Repaired, GivenUpTo: n.keeper.Report().GivenUpTo,
		ArchivedIndex: n.keeper.ArchiveEnd(),
	}
	if n.keeper.KeepsArchive() {
		s.Storage.ArchiveFoundMs = new(max(0, n.keeper.Report().FoundAt.UnixMilli()))
	}
	requests := n.api.Status()
	s.Traffic.Reads, s.Traffic.RefusedCommands = requests.Reads, requests.Refused
	s.Credential.TrustIndex = view.Facts.Changed(verify.FactTrust)
	s.State = n.stateStatus()
	if n.voter != nil {
		voting := n.voter.Status()
		s.Voter = voterStatus(voting, n.voter.Links(), n.store.Whole())
		s.Voter.Notary, s.Voter.Recent, s.Voter.Holdings = n.notary.status(voting), n.recentLatency(), n.holdings(voting)
		if cores := n.cores.Load(); cores != nil {
			s.Voter.CoresUsed, s.Voter.CoresAvailable = cores.Used, cores.Available
		}
		stagepb.Write(s.GetVoter(), n.stages.Read())
	}
	mendText(s.ProtoReflect())
	return s
}

// processStatus is the part that a notary has too.
func (n *node) processStatus() *tallyv1.NodeStatus {
	s := &tallyv1.NodeStatus{Name: n.name, Address: n.Settings.Address, Version: version.String(), StartedMs: n.started.UnixMilli(), ClockMs: n.Clock().UnixMilli()}
	n.addEdgeStatus(s)
	for _, alarm := range n.alarms.List() {
		s.Alarms = append(s.Alarms, &tallyv1.Alarm{Code: alarm.Code, Detail: alarm.Detail, Action: alarm.Action, SinceMs: alarm.Since.UnixMilli()})
	}
	return s
}

// notReady says why the node should get no traffic. A learner that is merely behind stays ready: its
// answers state their verified index, and taking every learner out when the voters stop would help nobody.
func (n *node) notReady() string {
	if n.stopping.Load() {
		return "it is stopping"
	}
	reason := ""
	if n.voter != nil {
		reason = waitingFor(n.voter.Status(), n.store.Whole())
	}
	s := n.replica.Status()
	return cmp.Or(s.Halted, reason, s.NotReady, n.unbacked())
}

func (n *node) stale(ctx context.Context, limit time.Duration) string {
	if _, err := n.replica.Fresh(ctx, replica.Freshness{MaxStaleness: limit}); err != nil {
		return err.Error()
	}
	return ""
}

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
