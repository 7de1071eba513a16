package api

import (
	"errors"
	"slices"
	"testing"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/voter"
	"tally/verify"
)

// stalledVoter takes commands while it has room, and answers them only when it is told to.
type stalledVoter struct {
	Voter
	room    int
	answers []func()
}

func (v *stalledVoter) Room() int { return v.room }

func (v *stalledVoter) Submit(entries []verify.Entry, done func([]voter.Outcome)) error {
	cost, outcomes := 0, make([]voter.Outcome, len(entries))
	for _, e := range entries {
		cost += voter.Cost(e)
	}
	if cost > v.room {
		return voter.ErrFull
	}
	v.room -= cost
	v.answers = append(v.answers, func() {
		v.room += cost
		done(outcomes)
	})
	return nil
}

func TestStreamsThatFloodLeaveRoomForOthers(t *testing.T) {
	const room, size = 16 << 20, 16 << 10
	for _, flooders := range []int{1, 2, 20} {
		v := &stalledVoter{room: room}
		g := gathering{Server: &Server{Config: Config{Voter: v}}}
		open := func() *session {
			n := g.newSession("client", nil)
			n.flushing = true // so its answers stay in ready
			return n
		}
		takes := func(n *session) bool {
			n.ready = nil
			command := &tallyv1.Command{Id: verify.NewID(1, [10]byte{}).String(), Opaque: true, Attachment: make([]byte, size)}
			if err := g.add(n, &tallyv1.SubmitStreamRequest{Commands: []*tallyv1.Command{command}}); err != nil {
				t.Fatal(err)
			}
			if g.forward(); len(n.ready) > 0 && !errors.Is(n.ready[0].Err, voter.ErrFull) {
				t.Fatalf("a command was refused with %v", n.ready[0].Err)
			}
			return len(n.ready) == 0
		}
		streams, got := make([]*session, flooders), make([]int, flooders)
		for i := range streams {
			streams[i] = open()
		}
		for range 2 * room / size / flooders {
			for i, n := range streams {
				if takes(n) {
					got[i] += size
				}
			}
		}
		if share := 2 * room / (2*flooders + 1); slices.Min(got) < share*9/10 || slices.Max(got) > share*11/10 {
			t.Errorf("%d flooding streams got %v bytes, want about %d each", flooders, got, share)
		}
		modest := open()
		for i := range 10 {
			if !takes(modest) {
				t.Fatalf("%d flooding streams left room for only %d commands of another", flooders, i)
			}
		}
		for _, answer := range v.answers {
			answer()
		}
		if taken := streams[0].taken.Load(); taken != 0 || !takes(streams[0]) {
			t.Errorf("with all answered, a stream is still charged %d bytes", taken)
		}
	}
}
