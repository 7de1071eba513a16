package fault

import (
	"cmp"

	"tally/internal/testing/lab/record"
)

// Merge joins the machines' accounts of one event. Its times are those of the machines whose nodes it hit.
func Merge(accounts []record.Event) record.Event {
	merged := record.Event{Do: accounts[0].Do, Target: accounts[0].Target, At: accounts[0].At, Ended: accounts[0].Ended}
	hit, recovered := false, true
	for _, a := range accounts {
		merged.HeldFrom, merged.HeldTo = later(merged.HeldFrom, a.HeldFrom), later(merged.HeldTo, a.HeldTo)
		merged.Index, merged.Recovered = later(merged.Index, a.Index), later(merged.Recovered, a.Recovered)
		merged.Setbacks = append(merged.Setbacks, a.Setbacks...)
		if len(a.Seats)+len(a.Learners) == 0 {
			continue
		}
		if !hit {
			merged.At, merged.Ended, hit = a.At, a.Ended, true
		}
		merged.At, merged.Ended, merged.Delayed = min(merged.At, a.At), max(merged.Ended, a.Ended), max(merged.Delayed, a.Delayed)
		merged.Seats, merged.Learners = append(merged.Seats, a.Seats...), append(merged.Learners, a.Learners...)
		recovered = recovered && a.Recovered != nil
	}
	if !recovered {
		merged.Recovered = nil
	}
	merged.Ended = max(merged.At, merged.Ended)
	return merged
}

func later[T cmp.Ordered](x, y *T) *T {
	if x == nil || y != nil && *y > *x {
		return y
	}
	return x
}
