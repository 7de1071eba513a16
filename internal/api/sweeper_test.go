package api_test

import (
	"encoding/binary"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"tally/client"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/net/frame/protoframe"
	"tally/internal/net/transport"
	"tally/internal/testing/kit/testcluster"
	"tally/verify"
)

// rawStream is a framed stream whose bytes the test writes itself.
type rawStream struct {
	protoframe.Messages[*tallyv1.SubmitStreamRequest, tallyv1.SubmitStreamResponse, *tallyv1.SubmitStreamResponse]
	t testing.TB
}

func dialRaw(t testing.TB, c *testcluster.Cluster) *rawStream {
	t.Helper()
	config := c.ClientConfig("admin")
	dialer := transport.New(transport.Config{Credentials: config.Credentials, Cluster: config.Trust.History().Cluster().String(), Dial: c.Dial()})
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
	return requestFrame(&tallyv1.SubmitStreamRequest{Commands: commands})
}

func requestFrame(request *tallyv1.SubmitStreamRequest) []byte {
	raw, _ := proto.Marshal(request)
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
		for part := range slices.Chunk(bytes, piece) {
			if _, err := s.Conn.Write(part); err != nil {
				t.Fatal(err)
			}
		}
		outcomes := s.outcomes(2 * len(sent))
		for i, want := range sent {
			bad, good := outcomes[2*i], outcomes[2*i+1]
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
		other := dialRaw(t, c)
		_, _ = other.Conn.Write(frameOf(&tallyv1.Command{Id: client.NewID().String(), Opaque: true}))
		if o := other.outcomes(1)[0]; o.GetRefusal() != tallyv1.Refusal_REFUSAL_UNSPECIFIED {
			t.Errorf("another stream got %v", o)
		}
	}
	if slices.Contains(deaf.outcomes(requests*each), nil) {
		t.Error("a command was never answered")
	}
}
