package feed

import (
	"bytes"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"tally/internal/base/wire"
	"tally/internal/net/frame"
	"tally/internal/net/transport"
	"tally/internal/testing/kit/logtest"
)

// joinAsBefore asks for a full slot with the second release's bytes, and returns the answer.
func (c *cluster) joinAsBefore(name string, voter *testNode) (*conn, []byte) {
	learner := c.learner(name)
	link := newConn(c.Context(), logtest.Must(learner.cfg.Dial(c.Context(), voter.cfg.Address, transport.Feed)))
	w := wire.Writer{0, 0}
	w.U64(7)
	w.Text(learner.cfg.Address)
	w.Raw(make([]byte, 1+4+16+2+4+1))
	logtest.Must(0, frame.Write(link, w))
	answer, _ := frame.Read(link.reader, nil, maxFrame)
	return link, answer
}

func TestAVoterFeedsLearnersOfTheLastReleaseUntilTheSwitch(t *testing.T) {
	c := newCluster(t)
	var switched atomic.Bool
	logged := make(chan []byte, 1)
	voter := c.start(Config{Name: "a", Voter: true, Switched: switched.Load, Barrier: func(nonces []byte) error {
		logged <- nonces
		return nil
	}})
	c.voters = append(c.voters, voter)
	c.fill(10)

	first, answer := c.joinAsBefore("first", voter)
	if !bytes.HasPrefix(answer, []byte{0, 1, 1}) {
		t.Fatalf("the first learner got %q", answer)
	}
	nonce := bytes.Repeat([]byte{9}, 16)
	logtest.Must(0, first.write(nil, request{Serial: 1, To: forever}))
	logtest.Must(0, first.write(nil, census{{}, {Name: "below", Address: "below:1", Parent: "first"}}))
	logtest.Must(0, frame.Write(first, []byte{7}, nonce))
	if got := <-logged; !bytes.Equal(got, nonce) {
		t.Errorf("it logged %x", got)
	}
	if known := voter.TreeLearners(); len(known) != 2 || known[0].Name != "first" || known[1].Name != "below" {
		t.Errorf("it knows of %+v", known)
	}
	for size := c.fill(10); logtest.Must(readArrival(first)).Certificate.Size < size; {
		continue
	}

	c.joinAsBefore("second", voter)
	_, answer = c.joinAsBefore("third", voter)
	if !bytes.HasPrefix(answer, []byte{0, 2, 0, 2}) || !strings.Contains(string(answer), "first.example") {
		t.Errorf("with no free slot, a learner got %q", answer)
	}
	switched.Store(true)
	logtest.Must(0, first.write(nil, census{{}}))
	c.await("the slot is given up", func() bool {
		return !slices.ContainsFunc(voter.TreeLearners(), func(l TreeLearner) bool { return l.Name == "first" })
	})
	_, answer = c.joinAsBefore("late", voter)
	if len(answer) > 0 {
		t.Errorf("after the switch, a learner got %q", answer)
	}
}
