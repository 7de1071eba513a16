package cluster

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"time"

	"tally/internal/base/wait"
	"tally/internal/ops/site"
	"tally/internal/testing/lab/scenario"
)

const attendEvery = 50 * time.Millisecond

// HasOperator reports whether this is the one machine of the run that issues permits.
func (c *Cluster) HasOperator() bool {
	return len(c.Layout.Clients) > 0 && c.Layout.Clients[0] == c.Machine
}

// Proven asks a seat's holder whether it is. It is not known of one that does not answer, or that takes no permits.
func (c *Cluster) Proven(ctx context.Context, seat scenario.Region) (proven, known bool) {
	status, _ := c.Holder(seat).Status(ctx)
	return status.GetVoter().GetProven(), status.GetVoter().GetSeat() != "" && status.GetMarkVersion() > 0
}

// Unvouched reports whether a seat's holder has started under a notary that answers, and does not vouch for it.
func (c *Cluster) Unvouched(ctx context.Context, seat scenario.Region) bool {
	status, _ := c.Holder(seat).Status(ctx)
	link := status.GetVoter().GetNotary()
	return len(status.GetVoter().GetKey()) > 0 && link.GetProblem() == "" && !link.GetVouches()
}

// InDoubt reports whether a seat's holder is unproven, and only a notary that has restarted vouches for it.
func (c *Cluster) InDoubt(ctx context.Context, seat scenario.Region) bool {
	status, _ := c.Holder(seat).Status(ctx)
	link := status.GetVoter().GetNotary()
	return !status.GetVoter().GetProven() && link.GetVouches() && !link.GetAssured()
}

// Uncovered reports whether a seat's holder has found that the other disks may lack votes of its lost one.
func (c *Cluster) Uncovered(ctx context.Context, seat scenario.Region) bool {
	status, _ := c.Holder(seat).Status(ctx)
	for _, alarm := range status.GetAlarms() {
		if strings.Contains(alarm.GetDetail(), "do not go on by themselves") {
			return true
		}
	}
	return false
}

// Resume runs "tally resume". The lab's power cut is no reboot, so its voters take it for a move to another host.
// Learners can still object, but a scenario need not have any.
func (c *Cluster) Resume(ctx context.Context) error {
	return c.asOperator(ctx, "resume", "--never-restored", "--old-host-off", "--no-witnesses")
}

// SetBounds runs "tally bounds", if there are any to set.
func (c *Cluster) SetBounds(ctx context.Context, bounds []string) error {
	if len(bounds) == 0 {
		return nil
	}
	return c.asOperator(ctx, append([]string{"bounds"}, bounds...)...)
}

func (c *Cluster) asOperator(ctx context.Context, args ...string) error {
	// The command keeps its records in the operator's folder, and a site may serve many runs.
	folder := filepath.Join(c.Workspace.Dir, "operator")
	if _, err := os.Stat(folder); err != nil {
		if err := copyFolder(ctx, site.UserDir(c.Site, site.Admin), folder); err != nil {
			return err
		}
	}
	_, err := c.operate(ctx, append(args, "--timeout", "10s", "--connection", folder)...)
	return err
}

// attendFirstStart resumes the new cluster once all three voters are up.
func (c *Cluster) attendFirstStart(ctx context.Context) {
	for ; ctx.Err() == nil; wait.Sleep(ctx, attendEvery) {
		waiting := 0
		for _, seat := range scenario.Regions {
			if proven, known := c.Proven(ctx, seat); proven {
				return
			} else if known {
				waiting++
			}
		}
		if waiting == len(scenario.Regions) && c.Resume(ctx) == nil {
			return
		}
	}
}
