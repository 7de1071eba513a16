package mesh

import (
	"slices"
	"time"

	"tally/internal/feed/roster"
)

// maxReports bounds what a node remembers of names that its peers report.
const maxReports = roster.MaxPlaces

// heardReport is a report, and when it came.
type heardReport struct {
	report
	at time.Duration
}

func (n *Node) ownReport() report {
	head := n.cfg.Log.Head()
	lag := time.Since(n.started)
	if head.Certificate.Time > 0 {
		lag = max(0, time.Since(time.UnixMilli(head.Certificate.Time)))
	}
	return report{Name: n.cfg.Name, Size: head.Size, Lag: lag}
}

// sendCensus passes up the learner's own report, and those that have come since the last time. The caller holds mu.
func (l *learner) sendCensus(now time.Duration) {
	list := census{l.ownReport()}
	list[0].Late = uint8(l.policy.Status().Late.Len())
	for _, r := range l.reports {
		r.Age += now - r.at
		if r.Age < roster.Silence {
			list = append(list, r.report)
		}
	}
	clear(l.reports)
	upward := l.policy.Upward(false)
	for _, address := range upward {
		if k := l.linkTo(address); k != nil {
			k.send(list)
		}
	}
	for _, address := range l.voters { // A relay may drop its report.
		if k := l.linkTo(address); k != nil && !slices.Contains(upward, address) {
			k.send(list[:1])
		}
	}
}

// speaksFor reports whether a caller may pass on another's report, which nothing proves. A learner that is cut off from the voters
// reports through any other. While the log stands its report may stop a fork, and the roster may be an old one, so the caller needs no row.
func speaksFor(layout *roster.Layout, caller, name string, standing bool) bool {
	_, known := layout.Seat(caller)
	_, listed := layout.Seat(name)
	return listed && (known || standing)
}

// takeCensus keeps the reports of the caller itself, and of those that it speaks for. The caller holds mu.
func (n *Node) takeCensus(now time.Duration, l *link, list census) {
	standing := now-n.logMovedAt > reportTime
	for _, r := range list {
		allowed := r.Name == l.name() || speaksFor(n.layouts[forest(l.Thin)], l.name(), r.Name, standing)
		old, known := n.reports[r.Name]
		if !allowed || known && now-r.Age < old.at-old.Age || !known && len(n.reports) >= maxReports {
			continue
		}
		n.reports[r.Name] = heardReport{r, now}
		if n.sealer != nil {
			n.sealer.keeper.Heard(time.Now(), r.Name)
		}
	}
}
