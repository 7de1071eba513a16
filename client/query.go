package client

import (
	"context"
	"fmt"

	"tally/internal/api/gen/tallyv1"
)

// Answer is the state machine's answer to a query.
type Answer struct {
	Data     []byte
	Verified Verified
}

func (a *Answer) verified() *Verified { return &a.Verified }

// Query asks the state machine, which decides what the caller may see. No proof can cover its answer,
// so two voters must give the same at one index. With [Config].Unproved it is the word of one of the reader's nodes.
func (r *Reader) Query(ctx context.Context, query []byte, fresh Freshness) (Answer, error) {
	ofNode := r.query(query)
	return believe(ctx, r, fresh, func(ctx context.Context, n *node, d demand) (reply[Answer], error) {
		if d.unproved {
			return ofNode(ctx, n, d)
		}
		// The node has passed any barrier. The query may be slow, and its answer would not count.
		return reply[Answer]{open: &claim{what: whatQuery}, ofVoters: ofNode}, nil
	})
}

const whatQuery = "the answer to this query"

func (r *Reader) query(query []byte) question[Answer] {
	return func(ctx context.Context, n *node, d demand) (a reply[Answer], _ error) {
		response, err := n.log.Query(ctx, &tallyv1.QueryRequest{Freshness: d.atOnce(), Query: query, AtTimeMs: d.atTime})
		if err != nil {
			return a, err
		}
		verified, err := stated(response.GetVerified(), d.Freshness)
		if !response.GetFound() {
			a.absent = fmt.Errorf("%w: the state machine has no answer at verified index %d", ErrNotFound, verified.Index)
		}
		a.value = Answer{response.GetAnswer(), verified}
		a.open = &claim{what: whatQuery, text: fmt.Sprint(response.GetFound(), " ", string(response.GetAnswer())), at: verified}
		return a, err
	}
}
