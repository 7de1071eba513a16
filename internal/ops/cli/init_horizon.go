package cli

import (
	"time"

	"tally/internal/consensus"
)

// targetRate is the load, in commands a second, that Tally is built for.
const targetRate = 40_000

// checkHorizon refuses a horizon whose ids would not fit in the voters' window, since it can never be changed.
func checkHorizon(horizon time.Duration, rate int) error {
	switch {
	case horizon <= 0:
		return usageError("--horizon must be more than zero")
	case rate <= 0:
		return usageError("--rate must be more than zero")
	case horizon.Seconds()*float64(rate) > consensus.WindowIDs:
		longest := consensus.WindowIDs * time.Second / time.Duration(rate)
		return usageError("voters remember %d ids at most, which %d commands a second use up in %v, so a --horizon of %v would stop new commands. "+
			"Shorten it, or give --rate if this cluster will never pass %d a second",
			consensus.WindowIDs, rate, longest.Truncate(time.Second), horizon, int(consensus.WindowIDs/horizon.Seconds()))
	}
	return nil
}
