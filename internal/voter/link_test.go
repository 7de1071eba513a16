package voter

import (
	"slices"
	"testing"

	"tally/internal/consensus"
	"tally/internal/net/transport"
	"tally/verify"
)

func TestALinkUsesOnePathAndSkipsThoseThatAreDown(t *testing.T) {
	l := newPeerLink(Config{}, verify.Seat{Identity: "b"}, nil)
	for _, p := range l.tcp {
		p.setConn(nil, func() {})
	}
	ls := &links{out: map[string]*peerLink{"b": l}}
	messages := []consensus.Envelope{{Peer: "b", Message: consensus.Need{}}, {Peer: "c", Message: consensus.Need{}}}
	wantQueued := func(reroute []string, want ...int) {
		t.Helper()
		ls.send(reroute, messages, nil)
		var got []int
		for _, p := range l.tcp {
			got = append(got, len(p.exchange(nil, maxPushed)))
		}
		if !slices.Equal(got, want) {
			t.Errorf("the paths got %v messages, want %v", got, want)
		}
	}
	wantQueued(nil, 1, 0, 0)
	wantQueued([]string{"c"}, 1, 0, 0)
	wantQueued([]string{"b"}, 0, 1, 0)
	l.tcp[1].setConn(nil, nil)
	wantQueued(nil, 0, 0, 1)
	l.tcp[0].setConn(nil, nil)
	wantQueued([]string{"b"}, 0, 0, 1)
	l.tcp[2].setConn(nil, nil)
	wantQueued(nil, 0, 0, 0)
}

func TestALinkThatKeepsToTCPDoesNotWaitForUDP(t *testing.T) {
	l := newPeerLink(Config{TCPOnly: true}, verify.Seat{}, nil)
	if l.triesUDP() || l.ready() {
		t.Fatal("it tries UDP, or is ready with no connection")
	}
	if l.tcp[1].setConn(new(transport.Conn), func() {}); !l.ready() {
		t.Fatal("it is not ready with a connection over TCP")
	}
}
