package mesh

import (
	"math/rand/v2"
	"slices"
	"time"

	"tally/internal/feed"
	"tally/internal/feed/roster"
)

// mostCanvassed bounds the links of a herd that returns to pruned voters. A sweep may add as many again.
const mostCanvassed = 32

// canvass calls the seeds and other learners of the roster while the usual sources have pruned the next entry. A learner that has just
// come back may have no parents yet, or only such as came back with it. The caller holds mu.
func (l *learner) canvass(now time.Duration, sources []feed.Holder) {
	var resumes []uint64 // where each usual source could take over
	for _, s := range sources {
		usual := !slices.Contains(l.canvassed, s.Address) || l.calls[s.Address].subscription.Stripes != 0
		if usual && s.Size > l.held.Size && (s.Oldest > l.held.Size || s.Size >= l.epochStart() || slices.Contains(l.voters, s.Address)) {
			resumes = append(resumes, s.Oldest)
		}
	}
	if len(resumes) > 0 {
		l.canvassTo = slices.Min(resumes)
	}
	if l.held.Size >= l.canvassTo {
		l.canvassed, l.sweep = nil, nil
	} else {
		l.askRoster()
		l.canvassMore()
	}
	l.policy.SetCanvassed(l.canvassed)
	l.act(now)
}

// askRoster gets the present roster, which a voter sends to whoever enrols. The one in an old log lacks the learners that have come since.
func (l *learner) askRoster() {
	if !l.position.Listed || !l.lacksRoster() { // One without a row enrols anyway.
		return
	}
	for _, c := range l.calls {
		if k := c.link; k != nil && k.voter() {
			k.send(l.enrolment())
		}
	}
}

// lacksRoster reports whether no voter that the learner is linked to has sent its roster.
func (l *learner) lacksRoster() bool {
	for _, c := range l.calls {
		if c.link != nil && c.link.hinted != 0 {
			return false
		}
	}
	return true
}

func (l *learner) canvassMore() {
	for _, address := range l.cfg.Seeds {
		if !slices.Contains(l.voters, address) && !slices.Contains(l.canvassed, address) {
			l.canvassed = append(l.canvassed, address)
		}
	}
	for _, i := range rand.Perm(len(l.roster.Members)) {
		m := l.roster.Members[i]
		if l.mayHold(m) && len(l.canvassed) < mostCanvassed && !slices.Contains(l.canvassed, m.Address) {
			l.canvassed = append(l.canvassed, m.Address)
		}
	}
}

// mayHold reports whether a member can be called, and keeps all of an entry that this learner does.
func (l *learner) mayHold(m roster.Member) bool {
	return m.Name != l.cfg.Name && m.Standing != roster.Unreachable && m.Standing != roster.Away && (l.cfg.Thin || !m.Thin)
}

// canvassHolder keeps a link to one that a sweep has found, if need be in place of the oldest. The caller holds mu.
func (l *learner) canvassHolder(now time.Duration, address string) {
	if slices.Contains(l.canvassed, address) {
		return
	}
	l.canvassed = append(slices.Clone(l.canvassed), address) // The policy compares it with the old list.
	oldest := slices.IndexFunc(l.canvassed, func(a string) bool { return !slices.Contains(l.cfg.Seeds, a) })
	if len(l.canvassed) > 2*mostCanvassed+len(l.cfg.Seeds) {
		l.canvassed = slices.Delete(l.canvassed, oldest, oldest+1)
	}
	l.policy.SetCanvassed(l.canvassed)
	l.prunedAt = now // It gets the whole time to answer, and to send.
}
