package mesh

import (
	"math/rand/v2"
	"slices"
	"time"

	"tally/internal/feed"
	"tally/internal/feed/roster"
)

// mostCanvassed bounds the calls of a herd that returns to pruned voters.
const mostCanvassed = 32

// canvass calls other learners of the roster while the usual sources have pruned the next entry. A learner that has just
// come back may have no parents yet, or only such as came back with it. The caller holds mu.
func (l *learner) canvass(now time.Duration, sources []feed.Holder) {
	var resumes []uint64 // where each usual source could take over
	for _, s := range sources {
		usual := !slices.Contains(l.canvassed, s.Address) || l.calls[s.Address].subscription.Stripes != 0
		if usual && s.Size > l.held.Size {
			resumes = append(resumes, s.Oldest)
		}
	}
	if len(resumes) > 0 {
		l.canvassTo = slices.Min(resumes)
	}
	if l.held.Size >= l.canvassTo {
		l.canvassed = nil
	} else {
		l.canvassMore()
	}
	l.policy.SetCanvassed(l.canvassed)
	l.act(now)
}

func (l *learner) canvassMore() {
	for _, i := range rand.Perm(len(l.roster.Members)) {
		m := l.roster.Members[i]
		fit := m.Name != l.cfg.Name && m.Standing != roster.Unreachable && m.Standing != roster.Away && (l.cfg.Thin || !m.Thin)
		if fit && len(l.canvassed) < mostCanvassed && !slices.Contains(l.canvassed, m.Address) {
			l.canvassed = append(l.canvassed, m.Address)
		}
	}
}
