package enrol

import (
	"context"
	"errors"
	"time"

	"tally/internal/base/wait"
)

// A node can prove a revocation only from the next state hash on. provingTime bounds the wait for that proof.
const provingTime, provingPoll = 5 * time.Second, 100 * time.Millisecond

// LearnRevocation waits for the proof of a revocation that was just logged, and keeps it in the holder's folder, so that
// a successor gets the revocation even if its entry is lost. before is the time of the last revocation of that name.
func (k *Keeper) LearnRevocation(ctx context.Context, nameOrSerial string, before int64) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), provingTime) // The revocation may have used up the timeout.
	defer cancel()
	for {
		_ = k.Refresh(ctx) // What it has learned shows below.
		// A serial number keeps the time of its first revocation.
		if revoked := k.Credentials.Logged().Revoked; revoked.TimeOf(nameOrSerial) != before || revoked[nameOrSerial] != 0 {
			return k.Credentials.Keep()
		}
		if !wait.Sleep(ctx, provingPoll) {
			return errors.New("no node has proved it yet")
		}
	}
}
