package api_test

import (
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"tally/client"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/testing/kit/testcluster"
)

// Nothing else is sent meanwhile, so no third stream can shake a stuck receipt loose.
func TestDeafStreamsHoldUpNoReceipt(t *testing.T) {
	t.Parallel()
	const deaf, requests, each = 24, 16, 4000
	c := testcluster.Start(t, testcluster.Options{})
	junk := slices.Repeat(frameOf(make([]*tallyv1.Command, each)...), requests)
	var other *rawStream
	var streams []*rawStream
	var began time.Time
	for left, sequence := 50, uint64(0); left > 0; left, sequence = left-1, sequence+1 {
		// A stream with no ping is closed after a minute, the honest one first, so a stuck receipt fails the test.
		// A starved machine that is still giving receipts after half of that goes on with new streams.
		if time.Since(began) > 30*time.Second {
			for _, s := range streams {
				_ = s.Conn.(io.Closer).Close()
			}
			other, began, sequence = dialRaw(t, c), time.Now(), 0
			streams = []*rawStream{other}
			for range deaf {
				s := dialRaw(t, c)
				streams = append(streams, s)
				go func() { _, _ = s.Conn.Write(junk) }()
			}
		}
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

func TestAMalformedRequestLeavesNothingForTheNextStream(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	planted, own := client.NewID(), client.NewID()
	bad := append(frameOf(&tallyv1.Command{Id: planted.String(), Opaque: true}), 0xff)
	binary.BigEndian.PutUint32(bad, uint32(len(bad)-4))
	first, second := dialRaw(t, c), dialRaw(t, c)
	_, _ = first.Conn.Write(bad)
	if response, err := first.Receive(); err == nil {
		t.Fatalf("the malformed request was answered with %v", response)
	}
	_, _ = second.Conn.Write(frameOf(&tallyv1.Command{Id: own.String(), Opaque: true}))
	index, reader := second.outcomes(1)[0].GetIndex(), c.Client("admin")
	fresh := client.Freshness{MinIndex: index + 1}
	if found, err := reader.Entry(c.Context(), index, fresh); err != nil || found.ID != own {
		t.Errorf("the second stream's receipt is for %v, not %v: %v", found.ID, own, err)
	}
	if _, err := reader.Lookup(c.Context(), planted, fresh); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("a look-up of the malformed request's command gives %v", err)
	}
}
