package voter

import (
	"slices"
	"testing"

	"tally/internal/consensus"
	"tally/verify"
)

func TestALinkUsesOnePathAndSkipsThoseThatAreDown(t *testing.T) {
	l := &link{}
	for i := range l.paths {
		l.paths[i] = &path{seat: verify.Seat{Identity: "b"}, filled: make(chan struct{}, 1), hangUp: func() {}}
	}
	ls := &links{out: map[string]*link{"b": l}}
	messages := []consensus.Envelope{{Peer: "b", Message: consensus.Need{}}, {Peer: "c", Message: consensus.Need{}}}
	wantQueued := func(reroute []string, want ...int) {
		t.Helper()
		ls.send(reroute, messages, nil)
		var got []int
		for _, p := range l.paths {
			got = append(got, len(p.exchange(nil, maxPushed)))
		}
		if !slices.Equal(got, want) {
			t.Errorf("the paths got %v messages, want %v", got, want)
		}
	}
	wantQueued(nil, 1, 0, 0)
	wantQueued([]string{"c"}, 1, 0, 0)
	wantQueued([]string{"b"}, 0, 1, 0)
	l.paths[1].setHangUp(nil)
	wantQueued(nil, 0, 0, 1)
	l.paths[0].setHangUp(nil)
	wantQueued([]string{"b"}, 0, 0, 1)
	l.paths[2].setHangUp(nil)
	wantQueued(nil, 0, 0, 0)
}
