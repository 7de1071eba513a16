package operator

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/recovery/rollback"
	"tally/verify"
)

// claim is a certificate that the named disks must account for, and the first witness that showed it.
type claim struct {
	verify.Certificate
	witness string
}

// claimsOf leaves out what cannot veto: a certificate that a successor abandoned, or one of a closed epoch.
func claimsOf(witnesses []Witness, cluster Cluster) (claims []claim) {
	seen := map[verify.Certificate]bool{}
	for _, w := range witnesses {
		if c := w.Certificate; c != nil && c.Cluster == cluster.ID && uint64(c.Epoch) >= cluster.Epoch && !seen[*c] {
			seen[*c] = true
			claims = append(claims, claim{*c, w.Name})
		}
	}
	return claims
}

// sittingVotersWait lets voters that are just starting answer.
const sittingVotersWait = 5 * time.Second

// checkStillSeated fails if a witness proves that a voter which answered is retired. Retired machines
// that come back on old disks look like the whole cluster for as long as the sitting voters are silent.
func (r *resumption) checkStillSeated(cluster Cluster, witnesses []Witness) error {
	for _, w := range witnesses {
		if w.Certificate == nil || w.history == nil || w.Certificate.Cluster != cluster.ID || uint64(w.Certificate.Epoch) <= cluster.Epoch {
			continue
		}
		later := w.history.Membership()
		retired := slices.IndexFunc(cluster.Voters, func(n Node) bool {
			_, seated := later.SeatOf(n.Name)
			return !seated
		})
		if retired < 0 {
			continue
		}
		var holders []string
		r.seats, r.later, r.laterSince = nil, nil, cmp.Or(r.laterSince, time.Now())
		for _, seat := range later.Seats {
			holders, r.later = append(holders, seat.Identity+" at "+seat.Address), append(r.later, seat.Address)
		}
		err := fmt.Errorf("%w: %s holds a certificate of epoch %d, which shows that %s is retired. The voters are now %s.\n"+
			"Switch the retired machines off, and start those voters on their current disks",
			ErrVetoed, w.Name, w.Certificate.Epoch, cluster.Voters[retired].Name, strings.Join(holders, ", "))
		if time.Since(r.laterSince) < sittingVotersWait {
			return fmt.Errorf("%w: %w", err, ErrUnreachable)
		}
		return err
	}
	return nil
}

// judge notes what the disks and the learners have shown, and returns the objection to a permit, if there is one.
func (r *resumption) judge(cluster Cluster, disks []Disk, claims []claim, learners []Witness, record permits) string {
	var doubts []string
	for i := range disks {
		d := &disks[i]
		d.Doubt = r.doubt(*d, record)
		d.Current = d.Doubt == ""
		if !d.Proven {
			d.Cause = d.found.GetCause()
		}
		if !d.Current {
			doubts = append(doubts, fmt.Sprintf("\n  %s: %s", d.Name, d.Doubt))
		}
	}
	r.countLearners(learners, r.tip)
	for i, c := range claims {
		found := func(finding tallyv1.Finding) bool {
			return slices.ContainsFunc(disks, func(d Disk) bool { return d.found.GetFindings()[i] == finding })
		}
		if found(tallyv1.Finding_FINDING_DIFFERS) || !found(tallyv1.Finding_FINDING_ACCOUNTED) {
			r.found.Agreeing = 0
			return fmt.Sprintf("%s holds a certificate of %d entries (epoch %d, term %d, slot %d) that the disks of epoch %d cannot account for, so they are not current.%s\n"+
				"Put the current disks back, or found a successor on the longest log with tally successor", c.witness, c.Size, c.Epoch, c.Term, c.Slot, cluster.Epoch, strings.Join(doubts, ""))
		}
	}
	if len(disks)-len(doubts) < 2 {
		return "two of the named disks must be current:" + strings.Join(doubts, "") + "\nIf two voters have lost data for good, found a successor with tally successor"
	}
	return ""
}

// judgeLaggards finds the loss that a disk of an earlier epoch would find by catching up: that it lacks the key which is now listed.
func judgeLaggards(disks []Disk, cluster Cluster, witnesses []Witness) {
	i := slices.IndexFunc(witnesses, func(w Witness) bool { return w.history != nil && uint64(w.history.Membership().Epoch) == cluster.Epoch })
	for j := range disks {
		if d := &disks[j]; i >= 0 && d.found.GetEpoch() < cluster.Epoch {
			listed := witnesses[i].history.Membership().Seats[d.place].Key
			if !slices.ContainsFunc(d.found.GetKeys(), func(key []byte) bool { return slices.Equal(key, listed[:]) }) {
				d.Proven, d.found.Lost = false, true
			}
		}
	}
}

// doubt says why a disk cannot count as current, if it cannot.
func (r *resumption) doubt(d Disk, record permits) string {
	var keys []verify.PublicKey
	for _, key := range d.found.GetKeys() {
		if len(key) == len(verify.PublicKey{}) {
			keys = append(keys, verify.PublicKey(key))
		}
	}
	switch {
	case d.Proven:
		return ""
	case d.found.GetLost():
		return "it has lost data; start it on its current disk, if that still exists"
	case !record.allows(d.Seat, *d.node.Generation, keys):
		return "another disk has been resumed in its place, so this one is out of date"
	case d.found.GetElsewhere() && !r.OldHostOff:
		return "it last ran on another host or with another mark folder, where its old mark could still prove an old copy; " +
			"switch that host off or reboot it, and add --old-host-off"
	}
	return ""
}

func (r *resumption) countLearners(learners []Witness, tip int64) {
	r.found.Learners, r.found.Agreeing, r.found.Silent = len(learners), 0, []string{}
	r.found.Stale = nil
	// Disks that hold only what they began with have nothing of their own that a learner could have copied.
	unused := len(r.found.Disks) > 0 && !r.found.hasOwnEntries(r.genesis)
	for _, w := range learners {
		if unused {
			w.CopiedMS = 0
		}
		switch {
		case w.Err != nil:
			r.found.Silent = append(r.found.Silent, w.Name)
		case tip == 0 || w.Certificate != nil && rollback.SawTheEnd(w.Certificate.Time-w.CopiedMS, tip):
			r.found.Agreeing++
		default:
			r.found.Stale = append(r.found.Stale, w.Name)
		}
	}
}

func (f Resumed) hasOwnEntries(genesis verify.Genesis) bool {
	return slices.ContainsFunc(f.Disks, func(d Disk) bool { return d.Size > genesis.Inherited() })
}

func (c *Cluster) countVoters(is func(Node) bool) (n int) {
	for _, voter := range c.Voters {
		if is(voter) {
			n++
		}
	}
	return n
}

// Unproven counts the seats whose holders answer, and wait for a new generation. Two of them need tally resume.
func (c *Cluster) Unproven() int {
	return c.countVoters(func(n Node) bool { return n.Status.GetVoter().GetSeat() != "" && !n.Status.GetVoter().GetProven() })
}

// UpgradeUnfinished reports whether a voter's build can run newer rules, or a newer state machine, than those in force.
func (c *Cluster) UpgradeUnfinished() bool {
	return slices.ContainsFunc(c.Voters, func(n Node) bool {
		s := n.Status.GetState()
		return n.State == Voting && (s.GetNewestRules() > s.GetRules() || s.GetNewestMachineVersion() > s.GetMachineVersion())
	})
}
