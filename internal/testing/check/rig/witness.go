package rig

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"tally/internal/testing/check/record"
)

// nearEnd is the protocol's 5 s within which a learner is a witness, less a margin.
const nearEnd = 4 * time.Second

// sighting is a moment at which the rig saw for itself that a learner followed a log that went on.
type sighting struct {
	at    time.Time
	harms int32 // any later one voids it
}

// trouble notes a fault that lasts this long.
func (n *node) trouble(lasts time.Duration) {
	n.troubled.Store(max(n.troubled.Load(), time.Now().Add(lasts).UnixMilli()))
}

// watchLearners keeps a sighting of each learner of this build.
func (r *Rig) watchLearners(ctx context.Context) {
	for ; ctx.Err() == nil; sleep(ctx, 500*time.Millisecond) {
		var looks sync.WaitGroup
		for _, n := range r.ofRole(true) {
			looks.Go(func() { r.sight(ctx, n) })
		}
		looks.Wait()
	}
}

// sight reads behind three barriers in turn. The learner's own, of which it may need two, have then come back as well.
func (r *Rig) sight(ctx context.Context, n *node) {
	seen := &sighting{time.Now(), n.harms.Load()}
	for range 3 {
		if r.Admin.Call(ctx, time.Second, n.Target, record.GetCertificate, record.Request{Freshness: record.Freshness{Barrier: true}}).Err() != nil {
			return
		}
	}
	n.saw.Store(seen)
}

func (r *Rig) sightings() map[*node]*sighting {
	all := map[*node]*sighting{}
	for _, n := range r.ofRole(true) {
		if seen := n.saw.Load(); seen != nil {
			all[n] = seen
		}
	}
	return all
}

// logEnd is the newest time in the voters' logs. It is unknown while one that was named does not answer.
func (r *Rig) logEnd(ctx context.Context) (end time.Time, known bool) {
	for _, n := range r.ofRole(false) {
		switch status, err := r.status(ctx, n); {
		case err == nil && status.LogTimeMs > end.UnixMilli():
			end = time.UnixMilli(status.LogTimeMs)
		case err != nil && n != r.absent.Load():
			return end, false
		}
	}
	return end, true
}

var (
	calledStale   = regexp.MustCompile(`shows nothing: ([^.\n]*)`)
	calledUnheard = regexp.MustCompile(`may be ahead of the disks: ([^\n]*)`)
)

// names reports whether a list in a refusal has the learner.
func names(list *regexp.Regexp, refusal error, n *node) bool {
	found := list.FindStringSubmatch(refusal.Error())
	return found != nil && slices.Contains(strings.Split(found[1], ", "), n.Name)
}

// lacksWitnesses reports whether every learner has answered, and the faults have left none that the rig saw near the log's end.
// One that it did see there, before the command began, must not be called stale.
func (r *Rig) lacksWitnesses(ctx context.Context, refusal error, sightings map[*node]*sighting) bool {
	end, lacks := r.logEnd(ctx)
	if !lacks {
		return false
	}
	for n, seen := range sightings {
		r.record.Tell("%s was last seen current %v before the end of the log, and harmed %d times since", n.Name, end.Sub(seen.at).Round(time.Millisecond), n.harms.Load()-seen.harms)
		if seen.harms != n.harms.Load() || end.Sub(seen.at) > nearEnd {
			continue
		}
		lacks = false
		if names(calledStale, refusal, n) {
			r.must(fmt.Errorf("a true word was refused, though %s was current %v before the log's end: %w", n.Name, end.Sub(seen.at), refusal))
		}
	}
	return lacks && !says(refusal, "did not answer")
}

// judgeUnheard demands that a learner which shows no certificate was in a fault while the command ran.
func (r *Rig) judgeUnheard(refusal error, began time.Time) {
	for _, n := range r.ofRole(true) {
		switch {
		case !names(calledUnheard, refusal, n):
		case n.troubled.Load() < began.UnixMilli():
			r.must(fmt.Errorf("a true word was refused, though nothing kept %s from being heard: %w", n.Name, refusal))
		}
	}
}

// missesWitness reports that a voter waits for a learner (R17), and that the faults have left none. While a roll call finds one, the voters must go on alone.
// The exception is a log that stopped again just after a resume, since only the operator's folder knows where it had stopped before.
func (r *Rig) missesWitness(ctx context.Context) bool {
	waits := slices.ContainsFunc(r.ofRole(false), func(n *node) bool {
		status, err := r.status(ctx, n)
		return err == nil && strings.Contains(fmt.Sprint(status.Alarms), "witness_needed")
	})
	if !waits {
		return false
	}
	if end, known := r.logEnd(ctx); known && end.Sub(time.UnixMilli(r.resumedAt.Load())) < 2*nearEnd {
		return true
	}
	sightings := r.sightings()
	err := r.operate(ctx, "resume", "--dry-run", "--old-host-off", "--timeout", "5s")
	r.record.Tell("a voter waits for a learner, and a roll call says: %v", err)
	return says(err, "learners answered from near the end") && r.lacksWitnesses(ctx, err, sightings)
}
