package voter

import (
	"slices"
	"time"

	"tally/internal/consensus"
	"tally/internal/stage"
)

// timeline times this voter's batches from the core's taking them to their certificate. It learns all from what the core
// asks for, and decides nothing. The session's lock guards it.
type timeline struct {
	batches []timedBatch // oldest first
	// How many of them have come so far. None of these is over the one before.
	cut, syncing, synced, notarised int
	asked                           []timedCall // those under way, oldest first
}

type timedCall struct {
	number uint64
	covers int
}

type timedBatch struct {
	batch *consensus.Batch
	trip  stage.Trip
}

// sealed ends a batch's first stage.
func (t *timeline) sealed(batch *consensus.Batch, trip stage.Trip) {
	trip.End(stage.Batching, time.Now())
	t.batches = append(t.batches, timedBatch{batch, trip})
}

// follow notes which batches of a seat's lane an output votes for, and which of those its sync covers.
func (t *timeline) follow(out consensus.Output, seat int) {
	named := t.cut
	for _, r := range out.Records {
		if r, ok := r.(consensus.Recorder); ok {
			for named < len(t.batches) && t.batches[named].batch.Number <= r.First.Value.Cut[seat] {
				named++
			}
		}
	}
	t.advance(stage.Cut, &t.cut, named)
	if out.Sync {
		t.syncing = t.cut
	}
}

func (t *timeline) notaryAsked(call uint64) { t.asked = append(t.asked, timedCall{call, t.synced}) }

func (t *timeline) syncEnded() { t.advance(stage.Sync, &t.synced, t.syncing) }

func (t *timeline) notaryAnswered(call uint64) {
	for len(t.asked) > 0 && t.asked[0].number <= call {
		t.advance(stage.Notary, &t.notarised, t.asked[0].covers)
		t.asked = slices.Delete(t.asked, 0, 1)
	}
}

func (t *timeline) advance(ended stage.Stage, from *int, to int) {
	if *from == to {
		return
	}
	for now := time.Now(); *from < to; *from++ {
		t.batches[*from].trip.End(ended, now)
	}
}

// certified returns a batch's trip, and forgets it. If the other two voters were quicker, it has skipped this one's sync or notary.
func (t *timeline) certified(batch *consensus.Batch) stage.Trip {
	i := slices.IndexFunc(t.batches, func(b timedBatch) bool { return b.batch == batch })
	if i < 0 {
		return stage.Trip{}
	}
	trip := t.batches[i].trip
	trip.End(stage.Agreement, time.Now())
	copy(t.batches[1:], t.batches[:i]) // it is nearly always the first
	t.batches[0], t.batches = timedBatch{}, t.batches[1:]
	for _, n := range [...]*int{&t.cut, &t.syncing, &t.synced, &t.notarised} {
		if *n > i {
			*n--
		}
	}
	for n, call := range t.asked {
		if call.covers > i {
			t.asked[n].covers--
		}
	}
	return trip
}

// trip starts at the mean of the times at which a parcel's commands came.
func (v *Voter) trip(p parcel) stage.Trip {
	commands, came := 0, 0.0
	for _, s := range p.submissions {
		if s.at > 0 { // the intake's own entry for the time has none
			commands, came = commands+s.entries, came+float64(s.at)*float64(s.entries)
		}
	}
	return stage.Trip{Times: v.cfg.Stages, Commands: commands, Since: v.started.Add(time.Duration(came / float64(max(commands, 1))))}
}

func (s *session) syncEnded(now consensus.Clock) {
	s.timeline.syncEnded()
	s.core.Synced(now)
}

func (s *session) notaryAnswered(now consensus.Clock, call uint64) {
	s.timeline.notaryAnswered(call)
	s.core.Notarised(now, call)
}
