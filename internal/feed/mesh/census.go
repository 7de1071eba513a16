package mesh

import (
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
	for _, address := range l.policy.Upward(false) {
		if k := l.linkTo(address); k != nil {
			k.send(list)
		}
	}
}

// takeCensus keeps the reports of the caller itself, and of the learners in the layout. The caller holds mu.
func (n *Node) takeCensus(now time.Duration, l *link, list census) {
	for _, r := range list {
		_, listed := n.layouts[forest(l.Thin)].Seat(r.Name)
		old, known := n.reports[r.Name]
		if !listed && r.Name != l.name() || known && now-r.Age < old.at-old.Age || !known && len(n.reports) >= maxReports {
			continue
		}
		n.reports[r.Name] = heardReport{r, now}
		if n.sealer != nil {
			n.sealer.keeper.Heard(time.Now(), r.Name)
		}
	}
}
