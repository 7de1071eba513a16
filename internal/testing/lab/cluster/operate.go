package cluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/base/widejson"
	"tally/internal/ops/operator"
	"tally/internal/ops/site"
	"tally/internal/testing/lab/process"
	"tally/internal/testing/lab/scenario"
)

// operate runs a tally command as an operator who reaches every node.
func (c *Cluster) operate(ctx context.Context, args ...string) ([]byte, error) {
	return process.Starter(c.Network.StartOperator).Output(ctx, c.Program, args...)
}

// Backup runs "tally backup" on a node, into a new folder.
func (n *Node) Backup(ctx context.Context, to string) error {
	if err := os.RemoveAll(to); err != nil { // what an earlier attempt left
		return err
	}
	_, err := n.cluster.operate(ctx, "backup", to, "--config", n.dir)
	return err
}

// Restore runs "tally restore" on a node that is down, whatever other faults do to the other voters just then.
func (n *Node) Restore(ctx context.Context, backup string) error {
	n.folder.Lock()
	defer n.folder.Unlock()
	if _, err := n.cluster.operate(ctx, "restore", backup, "--config", n.dir, "--overwrite", "--risk-data-loss"); err != nil {
		return err
	}
	return n.disk.Reset()
}

// ErrUnfit says that a spare was refused for its host, so an operator would not try it again.
var ErrUnfit = errors.New("is unfit")

// TakeSeat runs "tally replace" for a spare, and returns the index of the membership entry.
func (n *Node) TakeSeat(ctx context.Context, seat scenario.Region) (uint64, error) {
	output, err := n.cluster.operate(ctx, "replace", string(seat), "--with", n.Address,
		"--connection", site.UserDir(n.cluster.Site, site.Admin), "--json")
	if err != nil {
		if index, retired := n.retiredSeating(ctx); retired {
			return index, nil
		}
		if strings.Contains(err.Error(), operator.TooFewCores) {
			return 0, fmt.Errorf("%s %w: %w", n.Name, ErrUnfit, err)
		}
		return 0, err
	}
	var answer struct {
		Index uint64 `json:"index"`
	}
	if err := widejson.Unmarshal(output, &answer); err != nil {
		return 0, fmt.Errorf("tally replace printed %q: %w", output, err)
	}
	return answer.Index, nil
}

// retiredSeating finds the entry that seated a spare which a later swap has retired already.
// The command waits for the spare to vote, and so fails if the second swap came first.
func (n *Node) retiredSeating(ctx context.Context) (index uint64, retired bool) {
	status, _ := n.Status(ctx)
	if status.GetVoter().GetState() != tallyv1.VoterState_VOTER_STATE_RETIRED {
		return 0, false
	}
	for _, membership := range status.GetMemberships() {
		if slices.ContainsFunc(membership.GetSeats(), func(s *tallyv1.Seat) bool { return s.GetIdentity() == n.Name }) {
			return membership.GetStart() - 1, true
		}
	}
	return 0, false
}
