package api_test

import (
	"slices"
	"testing"

	"tally/client"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/testing/kit/testcluster"
)

// Nothing else is sent meanwhile, so no third stream can shake a stuck receipt loose.
func TestDeafStreamsHoldUpNoReceipt(t *testing.T) {
	t.Parallel()
	const deaf, requests, each = 24, 16, 4000
	c := testcluster.Start(t, testcluster.Options{})
	other, junk := dialRaw(t, c), slices.Repeat(frameOf(make([]*tallyv1.Command, each)...), requests)
	for range deaf {
		s := dialRaw(t, c)
		go func() { _, _ = s.Conn.Write(junk) }()
	}
	for sequence := range uint64(50) {
		_, _ = other.Conn.Write(frameOf(&tallyv1.Command{Id: client.NewID().String(), Opaque: true}))
		for answered := false; !answered; {
			response, err := other.Receive()
			if err != nil {
				t.Fatal(err)
			}
			for _, o := range response.GetOutcomes() {
				answered = true
				if o.GetSequence() != sequence || o.GetRefusal() != tallyv1.Refusal_REFUSAL_UNSPECIFIED {
					t.Fatalf("command %d got %v", sequence, o)
				}
			}
		}
	}
}
