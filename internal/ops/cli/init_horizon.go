package cli

import "time"

// targetRate is the load, in commands a second, that Tally is built for.
const targetRate = 40_000

// plannedIDs is how many ids a cluster may need within its horizon. The voters' window has room for more, which serves bursts.
// But a voter that returns must copy every id before it votes, and that is untested for a larger window.
const plannedIDs = 24 << 20

// checkHorizon refuses a horizon with too many ids, since it can never be changed.
func checkHorizon(horizon time.Duration, rate int) error {
	switch {
	case horizon <= 0:
		return usageError("--horizon must be more than zero")
	case rate <= 0:
		return usageError("--rate must be more than zero")
	case horizon.Seconds()*float64(rate) > plannedIDs:
		longest := plannedIDs * time.Second / time.Duration(rate)
		return usageError("a horizon may hold %d ids at most, which %d commands a second use up in %v, so a --horizon of %v is too long. "+
			"Shorten it, or give --rate if this cluster will never pass %d a second",
			plannedIDs, rate, longest.Truncate(time.Second), horizon, int(plannedIDs/horizon.Seconds()))
	}
	return nil
}
