package conformance_test

import (
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tally/internal/testing/kit/testcluster"
)

// behindBalancer returns a folder of alice's whose one learner is a balancer. It gives its first connection to a learner
// that answers every read as unavailable, and the rest to a sound node, or also to that learner if there is none.
func (b *bank) behindBalancer(sound string) (folder string, connections *atomic.Int64) {
	l, _, cutOff := b.lyingLearner()
	l.tell(func(proto.Message) error { return errUnavailable })
	connections = new(atomic.Int64)
	address := b.listen(func(conn net.Conn) {
		if connections.Add(1) == 1 || sound == "" {
			pipe(conn, cutOff)
		} else {
			pipe(conn, sound)
		}
	})
	return b.folderWith(map[string]any{"learners": []string{address}}), connections
}

func TestAReadLeavesACutOffLearnerBehindABalancer(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, d *driver) {
		b := startBank(t, testcluster.Options{})
		folder, _ := b.behindBalancer(b.Voters[1].Address)
		d.must(d.connect(folder).balance(alices))
	})
}

func TestAReadLeavesAHungLearnerBehindABalancer(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, d *driver) {
		b := startBank(t, testcluster.Options{})
		b.Await(func() error { // A starved client may run out of time. One that waits out the first handshake always does.
			var connections atomic.Int64
			address := b.listen(func(conn net.Conn) {
				if connections.Add(1) == 1 {
					_, _ = io.Copy(io.Discard, conn)
				} else {
					pipe(conn, b.Voters[0].Address)
				}
			})
			alice := d.connectFor(b.folderWith(map[string]any{"learners": []string{address}}), 5*time.Second)
			defer alice.close()
			if a := alice.balance(alices); a.Error != "" {
				return errors.New(a.Message)
			}
			return nil
		})
	})
}

// Handshakes are costly, and an outage is when nodes can least afford them.
func TestAnOutageBringsNoStormOfConnections(t *testing.T) {
	const atOnce, eachSecond = 5, 2
	inEachLanguage(t, func(t *testing.T, d *driver) {
		folder, connections := startBank(t, testcluster.Options{}).behindBalancer("")
		alice := d.connectFor(folder, 3*time.Second)
		for name, call := range map[string]func() answer{
			"a read":     func() answer { return alice.balance(alices) },
			"a follower": func() answer { return alice.follow("", alices).next() },
		} {
			connections.Store(0)
			began := time.Now()
			d.wantError(name, call(), retry, "")
			if made, took := connections.Load(), time.Since(began); float64(made) > atOnce+eachSecond*took.Seconds() {
				t.Errorf("%s has made %d connections in %v", name, made, took)
			}
		}
	})
}
