package rig

import (
	"context"
	"fmt"
	"strings"
	"time"
)

// shake notes that a node that is down has lost its mark or its data, and so may start unproven.
func (n *node) shake() { n.shaken.Add(1) }

// attend plays the operator, who resumes the cluster only when the schedule itself has left two voters unproven.
// After any other fault the voters must recover alone. The schedule keeps two disks current, so the word is true.
func (r *Rig) attend(ctx context.Context) {
	for ; ctx.Err() == nil; sleep(ctx, 100*time.Millisecond) {
		if r.countWaiting(ctx) < 2 {
			continue
		}
		// Deleting the marks is no reboot, so the voters take it for a move to another host.
		err := r.tally(ctx, "resume", "--never-restored", "--old-host-off", "--no-witnesses", "--timeout", "10s", "--connection", r.bank("users", "admin"))
		r.record.Tell("resume: %v", err)
		if err == nil {
			r.record.Update(func() { r.record.Faults["resume"]++ })
		} else if strings.Contains(err.Error(), "nothing was resumed") {
			r.must(fmt.Errorf("a true word was refused: %w", err))
		}
	}
}

func (r *Rig) countWaiting(ctx context.Context) (waiting int) {
	for _, n := range r.ofRole(false) {
		faults := n.shaken.Load()
		if faults == 0 {
			continue
		}
		switch status, err := r.status(ctx, n); {
		case err != nil || status.Voter.Seat == "":
		case status.Voter.Proven:
			n.shaken.Add(-faults)
		default:
			waiting++
		}
	}
	return waiting
}
