package api_test

import (
	"testing"

	"tally/client"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/verify"
)

func TestAVoterSendsTheReceiptOfACommandThatItOnlyExpected(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Clients: []string{"alice"}})
	var s *rawStream
	c.Await(func() error { // a voter that is starved for a second forgets what it expects
		theirs, own := client.NewCommand([]byte("theirs"), nil), client.NewCommand([]byte("own"), []byte("memo"))
		theirLeaf, ownLeaf := theirs.Entry("alice").Leaf(), own.Entry("admin").Leaf()
		s = dialRaw(t, c) // as admin
		s.exchange(&tallyv1.SubmitStreamRequest{Expect: [][]byte{theirLeaf[:], ownLeaf[:]}, Ping: true})
		logtest.Must(c.Client("alice").Submit(c.Context(), theirs))
		want := logtest.Must(c.Client("admin").Submit(c.Context(), own))
		logtest.Must(c.Client("admin", c.Voters[0]).Certificate(c.Context(), client.Freshness{Barrier: true}))

		response := s.exchange(&tallyv1.SubmitStreamRequest{Ping: true})
		if len(response.GetOutcomes()) == 0 {
			return client.ErrNotFound
		}
		o := response.GetOutcomes()[0]
		if len(response.GetOutcomes()) != 1 || !o.GetExpected() || o.GetSequence() != 1 || o.GetIndex() != want.Index {
			t.Fatalf("got %v, want only expected leaf 1 at index %d", response.GetOutcomes(), want.Index)
		}
		certificate := logtest.Must(verify.ParseCertificate(response.GetCertificate()))
		if certificate.Size <= want.Index || string(o.GetResult()) != string(want.Result) {
			t.Errorf("got a certificate of %d entries and the result %x, want %+v", certificate.Size, o.GetResult(), want)
		}
		return nil
	})

	if err := s.Send(&tallyv1.SubmitStreamRequest{Expect: [][]byte{{1, 2, 3}}}); err != nil {
		t.Fatal(err)
	}
	for response, err := s.Receive(); err == nil; response, err = s.Receive() {
		if !response.GetPong() {
			t.Fatalf("a short leaf was answered with %v", response)
		}
	}
}

// exchange sends a request and returns the next response.
func (s *rawStream) exchange(request *tallyv1.SubmitStreamRequest) *tallyv1.SubmitStreamResponse {
	s.t.Helper()
	if err := s.Send(request); err != nil {
		s.t.Fatal(err)
	}
	return logtest.Must(s.Receive())
}
