package audit_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"

	"tally/client"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/gen/tallyv1/tallyv1connect"
	"tally/internal/credentials/pki"
	"tally/internal/node/config"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

// cutOff answers as a learner does whose confirmed state ends inside its last block: it states a
// shorter prefix than its certificate covers, and gives no entry past that.
type cutOff struct {
	liar
	confirmed *tallyv1.Verified
}

func (c cutOff) ProveInclusion(ctx context.Context, r *tallyv1.ProveInclusionRequest) (*tallyv1.ProveInclusionResponse, error) {
	response, err := c.upstream.ProveInclusion(ctx, r)
	if err == nil {
		response.Verified = c.confirmed
	}
	return response, err
}

func (c cutOff) ProveConsistency(ctx context.Context, r *tallyv1.ProveConsistencyRequest) (*tallyv1.ProveConsistencyResponse, error) {
	response, err := c.upstream.ProveConsistency(ctx, r)
	if err == nil {
		response.Verified = c.confirmed
	}
	return response, err
}

func (c cutOff) Tail(ctx context.Context, r *tallyv1.TailRequest, stream tallyv1connect.LogServiceTailServerStream) error {
	if r.GetUntil() > c.confirmed.GetIndex() {
		return connect.NewError(connect.CodeUnavailable, "the rest of the block is not confirmed")
	}
	return c.liar.Tail(ctx, r, stream)
}

func TestALearnerThatIsCutOffInsideABlockIsAuditedUpToItsVerifiedIndex(t *testing.T) {
	c := openAccounts(t)
	payWithMemo(c)
	earlier := logtest.Must(c.Client("admin", c.Voters[0]).Certificate(c.Context(), client.Freshness{}))
	payWithMemo(c)
	learner := logtest.Must(logtest.Must(config.ReadNode(c.AddNode("cut-off", pki.Learner).Dir)).Load())
	node := cutOff{liar{upstream: logAt(t, learner, c.Voters[0].Address)}, &tallyv1.Verified{Index: earlier.Size, LogTimeMs: earlier.Time, Root: earlier.Root[:]}}
	address := serveLog(t, learner, node)

	// The voters have more, so the audit is incomplete, and no failure.
	if code, r := auditNode(t, c, address); code != 7 || r.Fault != nil || r.Size != earlier.Size {
		t.Errorf("of %d confirmed entries: exit code %d, %+v", earlier.Size, code, r)
	}
	for _, proof := range []string{"inclusion", "consistency"} {
		out := c.MustRun("prove", proof, "1", "--stale", "--node", address)
		_, note, _ := strings.Cut(out, "Certificate:\n")
		if size := logtest.Must(verify.ParseNote([]byte(note))).Size; size <= earlier.Size || !strings.Contains(out, fmt.Sprintf(" 1 of %d ", size)) {
			t.Errorf("a proof of %s is in a tree of %d entries, of which %d are confirmed:\n%s", proof, size, earlier.Size, out)
		}
	}
}
