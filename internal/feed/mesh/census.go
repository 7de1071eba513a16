package mesh

import (
	"math"
	"slices"
	"time"

	"tally/internal/base/wire"
	"tally/internal/feed/roster"
	"tally/internal/feed/stripe"
)

// maxReports bounds what a node remembers of names that its peers report.
const maxReports = roster.MaxPlaces

// Keys signs a learner's reports, so that no relay can make one up.
type Keys interface {
	// SignReport returns nil while nodes of an earlier release may have to pass it on.
	SignReport(message []byte) []byte
	// CheckReport says whether a report that claims a log of some size is the named learner's own.
	CheckReport(name string, size uint64, message, signature []byte) bool
}

// signed is all of a report that its relays leave alone.
func (r report) signed() []byte {
	var w wire.Writer
	w.Text(r.Name)
	w.U64(r.Size)
	writeMillis(&w, r.Lag)
	w.U8(r.Late)
	w.I64(r.Made)
	return w
}

// A report's Late has the count of late stripes, and above that the steps by which the learner lacks ample room.
const (
	lateValues = stripe.Count + 1
	roomSteps  = 10
)

func (r *report) setStrain(late int, room float64) {
	r.Late = uint8(late + lateValues*int(math.Round(roomSteps*max(0, 1-room/roster.AmpleRoom))))
}

func (r report) strain() (late int, room float64) {
	return int(r.Late % lateValues), roster.AmpleRoom * max(0, 1-float64(r.Late/lateValues)/roomSteps)
}

// repeats reports whether a signed report is no newer than the last. A clock that was far ahead may have been set since.
func (r report) repeats(last report) bool {
	return len(r.Signature) > 0 && r.Size <= last.Size && (r.Made == last.Made || r.Made < last.Made && time.Until(time.UnixMilli(last.Made)) < time.Minute)
}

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
	list[0].setStrain(l.policy.Status().Lateness(), l.room)
	list[0].Made = time.Now().UnixMilli()
	list[0].Signature = l.cfg.Keys.SignReport(list[0].signed())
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

// speaksFor reports whether a caller may pass on another's report. A learner that is cut off from the voters
// reports through any other. While the log stands its report may stop a fork, and the roster may be an old one, so the caller needs no row.
func speaksFor(layout *roster.Layout, caller, name string, standing bool) bool {
	_, known := layout.Seat(caller)
	_, listed := layout.Seat(name)
	return listed && (known || standing)
}

// checkSignatures marks the reports that a voter cannot tell to be their learners' own. The caller does not hold mu.
func (n *Node) checkSignatures(l *link, list census) census {
	if n.sealer == nil {
		return list
	}
	list, size := list[:min(len(list), maxReports+1)], n.cfg.Log.Head().Size
	for i, r := range list {
		list[i].doubtful = r.Name != l.name() && !n.cfg.Keys.CheckReport(r.Name, r.Size, r.signed(), r.Signature)
	}
	// A voter on a restored disk may lack the key of a learner that is ahead, whose report is what stops a fork.
	return slices.DeleteFunc(list, func(r report) bool { return r.doubtful && (len(r.Signature) == 0 || r.Size <= size) })
}

// takeCensus keeps the reports of the caller itself, and of those that it speaks for. The caller holds mu.
func (n *Node) takeCensus(now time.Duration, l *link, list census) {
	standing := now-n.logMovedAt > reportTime
	for _, r := range list {
		allowed := r.Name == l.name() || speaksFor(n.layouts[forest(l.Thin)], l.name(), r.Name, standing)
		old, known := n.reports[r.Name]
		stale := now-r.Age < old.at-old.Age || n.sealer != nil && r.Name != l.name() && r.repeats(old.report)
		if !allowed || r.doubtful && !standing || known && stale || !known && len(n.reports) >= maxReports {
			continue
		}
		n.reports[r.Name] = heardReport{r, now}
		if n.sealer != nil {
			n.sealer.keeper.Heard(time.Now(), r.Name)
			late, room := r.strain()
			n.sealer.keeper.Reported(time.Now(), r.Name, r.Lag, late)
			n.sealer.keeper.HasRoom(time.Now(), r.Name, room)
		}
	}
}
