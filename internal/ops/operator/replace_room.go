package operator

import (
	"fmt"
	"slices"
)

// A candidate that cannot do a seat's work falls behind, and leaves the log to the other two. Even that is better than
// a seat whose holder does not vote, or than one as slow. journal/a-spare-without-cores.md has the reasons for the numbers.

// TooFewCores begins the refusal of a candidate whose host could not carry the seat.
const TooFewCores = "refused, since the candidate has too little processor time"

const (
	// headroom is for the kernel's work on a voter's packets, and for making up a pause.
	headroom = 1.25
	// lightLoad is the cores in use below which any candidate will do. A machine that mostly sleeps says little of its host.
	lightLoad = 0.5
	// clearly is by how much another voter must be better.
	clearly = 1.5
)

// hasCores fails for a candidate that could not vote at the present rate. That it keeps up shows little, since following costs a third as much.
func (v swapView) hasCores() error {
	if v.holder.State != Voting {
		return nil
	}
	var used []float64
	for _, voter := range v.cluster.Voters {
		used = append(used, voter.Status.GetVoter().GetCoresUsed())
	}
	slices.Sort(used)
	usual := used[len(used)/2] // One voter may be starved itself, or busy with a backup or the candidate's copy.
	own, holder := v.candidate.GetVoter().GetCoresAvailable(), v.holder.Status.GetVoter().GetCoresAvailable()
	if own == 0 || usual < lightLoad || own >= headroom*usual || holder < clearly*own {
		return nil
	}
	return finalError{fmt.Errorf("%s: voting needs %.1f cores at the present rate, and %s can get %.1f after its limits and what its host withholds, where %s can get %.1f. "+
		"The seat has not changed hands. Use a host with more cores or less steal time, or run this again under a lighter load",
		TooFewCores, headroom*usual, v.candidate.GetName(), own, v.holder.Name, holder)}
}

// hasRoom fails for a candidate that only just keeps up with applying, which one thread does, however many cores there are.
func (v swapView) hasRoom() error {
	own, busiest := v.candidate.GetVoter().GetApplyLoad(), 0.0
	for _, voter := range v.cluster.Voters {
		busiest = max(busiest, voter.Status.GetVoter().GetApplyLoad())
	}
	if v.holder.State == Voting && own > max(0.5, clearly*busiest) {
		return fmt.Errorf("%w: refused, since %s only just keeps up: applying the log takes %.0f%% of its time, and %.0f%% of the busiest voter's; give it a faster or calmer host, or wait for a lighter load",
			ErrUnreachable, v.candidate.GetName(), 100*own, 100*busiest)
	}
	return nil
}
