package node

import (
	"context"
	"strings"
	"time"

	"connectrpc.com/connect/v2"

	"tally/internal/api/gen/tallyv1/tallyv1connect"
	"tally/internal/base/wait"
	"tally/internal/credentials/pki"
)

// warmUpLimit is enough for a restarted node to hear from the others.
const warmUpLimit = 3 * time.Second

// warmUp keeps users' single calls waiting until the node that has just opened is ready, or for warmUpLimit.
// A balancer that has missed a quick restart sends calls at once, and their callers cannot ask for another node.
// The Go client can, and its calls do not come this way.
func (n *node) warmUp(running context.Context) func(connect.ServerFunc) connect.ServerFunc {
	warming, end := context.WithTimeout(running, warmUpLimit)
	go func() {
		defer end()
		for warming.Err() == nil && !n.stopping.Load() && n.notReady() != "" {
			wait.Sleep(warming, 20*time.Millisecond)
		}
	}()
	return func(next connect.ServerFunc) connect.ServerFunc {
		return func(ctx context.Context, spec connect.Spec, stream connect.ServerStream) error {
			if warming.Err() == nil && isUsersCall(ctx, spec) {
				select {
				case <-warming.Done():
				case <-ctx.Done():
					return connect.NewError(connect.CodeUnavailable, "this node has just started, and is not ready yet")
				}
			}
			return next(ctx, spec, stream)
		}
	}
}

// isUsersCall leaves out the calls of operators and other nodes, which readiness may be waiting for.
func isUsersCall(ctx context.Context, spec connect.Spec) bool {
	service, _, _ := strings.Cut(strings.TrimPrefix(spec.Procedure, "/"), "/")
	return spec.StreamType == connect.StreamTypeUnary && !pki.IdentityFrom(ctx).Roles.Has(pki.Node) &&
		(service == tallyv1connect.LogServiceName || service == tallyv1connect.LedgerServiceName)
}
