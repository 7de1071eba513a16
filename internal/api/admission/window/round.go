package window

import (
	"cmp"
	"time"
)

// Answer is what a lane learns when some of its commands have been through it.
type Answer struct {
	Sent, Now time.Duration
	Cost      int
	Commands  int
	Index     uint64 // of the last of them in the log, or zero
	InLane    int    // the cost of the commands that are left there
	Waiting   int    // and of those that wait for room
}

// round is the answers up to the first for a command that was sent after the last round ended.
// So it shows one window's worth, however long the way is, and a pause falls within one or two.
type round struct {
	start, first, end time.Duration // first is when its first answer came
	from, to          uint64        // the log's indexes at its start and end
	least, last       time.Duration // of the latencies
	total             float64       // of the latencies, weighted by cost
	cost, commands    int
	crowded           int // the cost that was answered while other commands waited
	ahead             int // what the lane held at its start
	inLane            int // and at its end
	inHand            int // in the lane or waiting, at its end
}

func (r *round) add(a Answer) {
	r.first, r.end, r.to, r.inHand = cmp.Or(r.first, a.Now), a.Now, max(r.to, a.Index), a.InLane+a.Waiting
	r.inLane = a.InLane
	r.last = max(a.Now-a.Sent, 1)
	r.least, r.total = min(cmp.Or(r.least, r.last), r.last), r.total+float64(a.Cost)*float64(r.last)
	r.cost, r.commands = r.cost+a.Cost, r.commands+a.Commands
	if a.Waiting > 0 {
		r.crowded += a.Cost
	}
}

func (r *round) next() round { return round{start: r.end, from: r.to, to: r.to, ahead: r.inLane} }

func (r *round) mean() time.Duration { return time.Duration(r.total / float64(r.cost)) }

// full reports that the window, and not the demand, set the round's rate.
func (r *round) full() bool { return 2*r.crowded > r.cost }

func (r *round) work() work {
	logged := r.commands
	if r.from > 0 {
		logged = max(logged, int(r.to-r.from))
	}
	// An idle spell before the round's commands is no part of their rate.
	took := max(min(r.end-r.start, 2*r.mean()), time.Microsecond)
	return work{took, float64(r.cost), float64(r.cost) * float64(logged) / float64(r.commands)}
}

// work is what was saved in some time. The other lanes' commands are taken to cost as much as this one's.
type work struct {
	took      time.Duration
	lane, log float64
}

func (w *work) add(more work) {
	w.took, w.lane, w.log = w.took+more.took, w.lane+more.lane, w.log+more.log
}

func (w work) rates() rates { return rates{w.lane / w.took.Seconds(), w.log / w.took.Seconds()} }

// rates is the cost that is saved in a second.
type rates struct{ lane, log float64 }
