package api_test

import (
	"context"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tally/client"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/base/wait"
	"tally/internal/net/frame/protoframe"
	"tally/internal/net/transport"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/verify"
)

// rawStream is a framed stream whose bytes the test writes itself.
type rawStream struct {
	protoframe.Messages[*tallyv1.SubmitStreamRequest, tallyv1.SubmitStreamResponse, *tallyv1.SubmitStreamResponse]
	t     testing.TB
	saves uint64 // commands that save has sent
}

func dialRaw(t testing.TB, c *testcluster.Cluster) *rawStream {
	t.Helper()
	config := c.ClientConfig("admin")
	dialer := transport.New(transport.Config{Credentials: config.Credentials, Cluster: config.Trust.History().Cluster().String()})
	conn, err := dialer.Dial(c.Context(), c.Voters[0].Address, transport.Submit)
	if err != nil {
		t.Fatal(err)
	}
	deadline, _ := c.Context().Deadline()
	_ = conn.SetDeadline(deadline)
	t.Cleanup(func() { _ = conn.Close() })
	s := &rawStream{t: t}
	s.Conn, s.Limit = conn, 16<<20
	return s
}

func frameOf(commands ...*tallyv1.Command) []byte {
	raw, _ := proto.Marshal(&tallyv1.SubmitStreamRequest{Commands: commands})
	return append(binary.BigEndian.AppendUint32(nil, uint32(len(raw))), raw...)
}

func (s *rawStream) outcomes(count int) []*tallyv1.Outcome {
	s.t.Helper()
	outcomes := make([]*tallyv1.Outcome, count)
	for count > 0 {
		response, err := s.Receive()
		if err != nil {
			s.t.Fatal(err)
		}
		for _, o := range response.GetOutcomes() {
			outcomes[o.GetSequence()] = o
			count--
		}
	}
	return outcomes
}

const resendPause = 100 * time.Millisecond

// save gets a receipt for a new command, on a stream that carries nothing else.
func (s *rawStream) save(ctx context.Context) {
	s.t.Helper()
	request := frameOf(&tallyv1.Command{Id: client.NewID().String(), Opaque: true})
	for {
		s.writeCut(request, len(request))
		var outcomes []*tallyv1.Outcome
		for len(outcomes) == 0 {
			outcomes = logtest.Must(s.Receive()).GetOutcomes()
		}
		o := outcomes[0]
		if len(outcomes) > 1 || o.GetSequence() != s.saves {
			s.t.Fatalf("command %d got %v", s.saves, outcomes)
		}
		s.saves++
		if o.GetRefusal() == tallyv1.Refusal_REFUSAL_UNSPECIFIED {
			return
		}
		// A full voter would be one that lets other streams take this one's room.
		if o.GetRefusal() != tallyv1.Refusal_REFUSAL_UNAVAILABLE || !wait.Sleep(ctx, resendPause) {
			s.t.Fatalf("a command got %v", o)
		}
	}
}

// mustResend reports a refusal that only tells the sender to try again, as on a machine that is short of time.
func mustResend(o *tallyv1.Outcome) bool {
	return o.GetRefusal() == tallyv1.Refusal_REFUSAL_FULL || o.GetRefusal() == tallyv1.Refusal_REFUSAL_UNAVAILABLE
}

// writeCut writes data in pieces of a size.
func (s *rawStream) writeCut(data []byte, piece int) {
	s.t.Helper()
	for part := range slices.Chunk(data, piece) {
		if _, err := s.Conn.Write(part); err != nil {
			s.t.Fatal(err)
		}
	}
}

func TestFramesMayBeCutAnywhere(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	reader := c.Client("admin")
	for _, piece := range []int{3, 1000, 70_000, 8 << 20} {
		var sent []*tallyv1.Command
		var bytes []byte
		for _, size := range []int{0, 900, min(100*piece, verify.MaxPayload), 1, min(100*piece, verify.MaxPayload), 5} {
			id := client.NewID()
			good := &tallyv1.Command{Id: id.String(), Opaque: true, Attachment: slices.Repeat(id[15:], size)}
			sent, bytes = append(sent, good), append(bytes, frameOf(&tallyv1.Command{Id: "bad"}, good)...)
		}
		s := dialRaw(t, c)
		s.writeCut(bytes, piece)
		outcomes := s.outcomes(2 * len(sent))
		for i, want := range sent {
			bad, good := outcomes[2*i], outcomes[2*i+1]
			for ctx := c.Context(); mustResend(good) && wait.Sleep(ctx, resendPause); {
				again := dialRaw(t, c)
				again.writeCut(frameOf(want), piece)
				good = again.outcomes(1)[0]
			}
			found, err := reader.Entry(c.Context(), good.GetIndex(), client.Freshness{MinIndex: good.GetIndex() + 1})
			if err != nil || bad.GetRefusal() != tallyv1.Refusal_REFUSAL_INVALID || found.ID.String() != want.GetId() ||
				!slices.Equal(found.Entry.Attachment, want.GetAttachment()) {
				t.Errorf("pieces of %d, command %d: %v, after outcomes %v and %v", piece, i, err, bad.GetRefusal(), good.GetRefusal())
			}
		}
	}
}

func TestABadOrDeafStreamHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	for _, junk := range []string{"\xff\xff\xff\xff", "\x00\x00\x00\x01\x0a", string(frameOf(make([]*tallyv1.Command, 1<<14+1)...))} {
		s := dialRaw(t, c)
		_, _ = s.Conn.Write([]byte(junk))
		if response, err := s.Receive(); err == nil {
			t.Errorf("%.20q was answered with %v", junk, response)
		}
	}

	// Their refusals are more than the sockets and a stream's bound hold.
	const requests, each = 16, 10_000
	deaf := dialRaw(t, c)
	go func() { _, _ = deaf.Conn.Write(slices.Repeat(frameOf(make([]*tallyv1.Command, each)...), requests)) }()
	for range 20 {
		dialRaw(t, c).save(c.Context())
	}
	if slices.Contains(deaf.outcomes(requests*each), nil) {
		t.Error("a command was never answered")
	}
}
