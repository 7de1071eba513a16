package voter

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"tally/internal/base/wait"
	"tally/internal/consensus"
	"tally/internal/recovery/rollback"
)

// Status is a voter's view of the cluster.
type Status struct {
	consensus.Report
	Accepting bool    // it orders commands, though a full id window may keep new ones out
	Syncs     uint64  // that its present core has finished, and its notary, if it has one, has recorded
	Backlog   int     // bytes taken and not yet reported on
	ApplyLoad float64 // the share of the time that applying the log has lately needed
	Notary    NotaryStatus
}

// Status describes the voter now. Whatever it waits for is on the alarm board.
func (v *Voter) Status() Status {
	status := Status{Report: consensus.Report{State: consensus.StateCatchingUp, Seat: -1, Leader: consensus.NoLeader}}
	if history := v.tenure.retiredBy.Load(); history != nil {
		status.State, status.Membership = consensus.StateRetired, history.Membership()
	} else if s := v.session.Load(); s != nil {
		s.mu.Lock()
		status.Report, status.Syncs = s.core.Report(), s.core.Syncs()
		s.mu.Unlock()
	} else {
		status.Membership = v.cfg.Replica.Trust().History().Membership()
	}
	status.Notary, status.ApplyLoad = v.notaryStatus(status.Report), v.applying.share()
	v.intake.mu.Lock()
	defer v.intake.mu.Unlock()
	status.Accepting, status.Backlog = v.intake.refusal == nil, v.intake.backlog
	return status
}

// Thresholds of the alarms.
const (
	watchEvery = 50 * time.Millisecond
	alarmAfter = time.Second
	slowSync   = 100 * time.Millisecond
	clockApart = time.Second
)

// memoryDamaged is of an event, so its alarm does not wait to see whether it lasts.
const memoryDamaged = "memory_damaged"

type condition struct{ code, detail, action string }

// keepWatch logs each change of state, leader or steadiness, and raises an alarm for each condition that lasts.
func (s *session) keepWatch(ctx context.Context) error {
	v, since := s.voter, map[string]time.Time{}
	var last consensus.Report
	for ctx.Err() == nil {
		r := v.Status().Report
		v.watched.Store(&r)
		v.links.seekHolders(r)
		if r.State != last.State || r.Leader != last.Leader || r.Membership.Epoch != last.Membership.Epoch || r.Falters != last.Falters {
			v.cfg.Logger.Info("voter", "state", r.State, "leader", leaderName(r), "epoch", r.Membership.Epoch, "term", r.Term, "size", r.Certified.Size, "hedges", r.Hedges,
				"falters", r.Falters, "held_up", r.Delay.Round(100*time.Microsecond))
		}
		last = r
		holding := map[string]time.Time{}
		for _, c := range slices.Concat(append(ownConditions(r, s.cause), v.addressConditions(r)...), seatConditions(r), clockConditions(r), v.intakeConditions(r), s.applyingConditions()) {
			holding[c.code] = since[c.code]
			if since[c.code].IsZero() {
				holding[c.code] = time.Now()
			}
			if time.Since(holding[c.code]) >= alarmAfter || c.code == memoryDamaged {
				v.cfg.Alarms.Raise(c.code, c.detail, c.action)
			}
		}
		clearEnded(v, since, holding)
		since = holding
		wait.Tick(ctx, watchEvery)
	}
	clearEnded(v, since, nil)
	return nil
}

func clearEnded(v *Voter, before, now map[string]time.Time) {
	for code := range before {
		if _, holds := now[code]; !holds {
			v.cfg.Alarms.Clear(code)
		}
	}
}

func leaderName(r consensus.Report) string {
	if r.Leader == consensus.NoLeader {
		return "none"
	}
	return r.Membership.Seats[r.Leader].Name
}

// lostAfter lets a voter that was rolled back learn of later memberships, before it judges by voters that have since been retired.
const lostAfter = 5 * time.Second

func ownConditions(r consensus.Report, cause rollback.Cause) []condition {
	if r.Unattested {
		return []condition{unattestedCondition(r)}
	}
	switch r.State {
	case consensus.StateCatchingUp:
		return []condition{{"voter_catching_up", fmt.Sprintf("this voter is behind, at %d entries", r.Certified.Size), "None. It votes again once it has caught up."}}
	case consensus.StateRetired:
		return []condition{{"voter_retired", "this voter's seat has gone to another machine", "Stop this node. Keep its disk until both staying voters are current."}}
	case consensus.StateDisplaced:
		return []condition{{"voter_displaced", "another process was admitted to this voter's seat, so this one has stopped voting",
			"Find the second process that uses this credential, and stop one of the two. If that one is gone, this one asks for the seat again by itself."}}
	case consensus.StateStopped:
		if r.Quiet < lostAfter {
			return nil
		}
		return []condition{{"two_voters_lost", fmt.Sprintf("two voters of epoch %d have lost data, so the cluster has stopped, unless it has a later epoch", r.Membership.Epoch),
			"If `tally status` shows two voters voting, let this one reach them. Otherwise put back either voter's current disk and run `tally resume --never-restored`, or found a successor cluster with `tally successor`."}}
	case consensus.StateUnproven:
		return []condition{unprovenCondition(r, cause)}
	case consensus.StateVoting:
		if r.Quiet > alarmAfter && r.Superseded.Epoch > r.Membership.Epoch {
			return []condition{supersededCondition(r)}
		}
		if r.Quiet > alarmAfter {
			return []condition{{"no_quorum", fmt.Sprintf("nothing has been certified for %v; waiting for %s", r.Quiet.Round(time.Second), unfit(r)),
				"Bring back another voter, since a quorum is two proven voters. If both others are unproven, see `tally resume --never-restored`."}}
		}
	case consensus.StateCandidate:
	}
	return nil
}

func (v *Voter) intakeConditions(r consensus.Report) (list []condition) {
	if v.intake.windowRefusedLately() || r.IDs >= maxIDs {
		list = append(list, condition{"id_window_full",
			fmt.Sprintf("the voters remember %d ids, which is all that they can, so new commands wait; reads and resends go on", maxIDs),
			"Lower the rate of commands. Ids leave the window as they pass the genesis file's horizon."})
	}
	if v.spoiled.lately() {
		list = append(list, condition{memoryDamaged, "commands changed in this voter's memory; it dropped them, and nothing wrong was saved",
			"Test this host's memory. If it happens again, move the seat with `tally replace`."})
	}
	return list
}

// unfit names the other seats that cannot help to form a quorum of two.
func unfit(r consensus.Report) string {
	var list []string
	for i, seat := range r.Seats {
		switch name := r.Membership.Seats[i].Name; {
		case i == r.Seat:
		case !seat.Heard:
			list = append(list, name+" (unreachable)")
		case !seat.Current:
			list = append(list, name+" (catching up)")
		case !seat.Proven:
			list = append(list, name+" (unproven)")
		}
	}
	if list == nil && r.Seats[r.Seat].HasNotary {
		return "the voters' disks and notaries"
	}
	if list == nil {
		return "the other voters' disks"
	}
	return "seat " + strings.Join(list, " and ")
}

func seatConditions(r consensus.Report) (list []condition) {
	if r.Seat < 0 {
		return nil
	}
	for i, seat := range r.Seats {
		name := r.Membership.Seats[i].Name
		if !seat.Heard {
			list = append(list, condition{"voter_unreachable_" + name, fmt.Sprintf("seat %s at %s does not answer", name, r.Membership.Seats[i].Address),
				"Restart that voter or mend its network. If it is gone for good, run `tally replace`."})
		}
		if seat.SyncTime > slowSync && seat.HasNotary {
			list = append(list, condition{"voter_slow_disk_" + name, fmt.Sprintf("seat %s takes %v to sync and to hear from its notary", name, seat.SyncTime.Round(time.Millisecond)),
				"Check that voter's notary, and its disk. The other two carry the cluster meanwhile."})
		} else if seat.SyncTime > slowSync {
			list = append(list, condition{"voter_slow_disk_" + name, fmt.Sprintf("seat %s takes %v to sync", name, seat.SyncTime.Round(time.Millisecond)),
				"Check that voter's disk. The other two carry the cluster meanwhile."})
		}
		if seat.ClockAhead.Abs() > clockApart+seat.ClockDoubt {
			list = append(list, condition{"clock_apart_" + name, describeClock(r, i),
				"Set the wrong clock. Log time follows the median clock, or runs on between the two that are heard."})
		}
	}
	return list
}
