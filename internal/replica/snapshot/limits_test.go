package snapshot

import (
	"errors"
	"net"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tally/internal/credentials/pki"
	"tally/internal/net/transport"
	"tally/internal/testing/kit/logtest"
	"tally/machine"
)

// stalledSource lends nothing, and takes until it is closed to say so.
type stalledSource struct {
	Source
	lent chan struct{}
	stop chan struct{}
}

func (s stalledSource) Lend() (*File, Offer, func(error), error) {
	s.lent <- struct{}{}
	<-s.stop
	return nil, Offer{}, nil, errors.New("it has none")
}

func TestNoLearnerTakesAVotersPlaceOrTwoOfItsOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := stalledSource{lent: make(chan struct{}, 10), stop: make(chan struct{})}
		defer close(source.stop)
		server := NewServer(source, 2, 1<<30)
		for _, step := range []struct {
			name   string
			role   pki.Roles
			placed bool
		}{{"x", pki.Learner, true}, {"x", pki.Learner, false}, {"y", pki.Learner, true}, {"z", pki.Learner, false}, {"c", pki.Voter, true}} {
			near, far := net.Pipe()
			go func() {
				_ = server.Serve(&transport.Conn{Conn: far, Peer: pki.Identity{Name: step.name, Roles: step.role}})
			}()
			before := len(source.lent)
			if _, _, err := ask(t.Context(), near, msgAskSnapshot, nil); err != nil {
				t.Fatal(err)
			}
			synctest.Wait()
			if placed := len(source.lent) > before; placed != step.placed {
				t.Errorf("%s got a place: %v", step.name, placed)
			}
		}
	})
}

// narrow reads so many bytes a second.
type narrow struct {
	net.Conn
	rate int
}

func (n narrow) Read(p []byte) (int, error) {
	p = p[:min(len(p), n.rate/10)]
	time.Sleep(time.Duration(len(p)) * time.Second / time.Duration(n.rate))
	return n.Conn.Read(p)
}

func TestAPartMayTakeAsLongAsItKeepsComing(t *testing.T) {
	for _, test := range []struct {
		role    pki.Roles
		rate    int
		arrives bool
	}{{pki.Voter, 10 << 10, true}, {pki.Learner, 40 << 10, true}, {pki.Learner, 10 << 10, false}} {
		synctest.Test(t, func(t *testing.T) {
			near, far := net.Pipe()
			peer, sent := pki.Identity{Roles: test.role}, make(chan error)
			go func() {
				sent <- newLink(&transport.Conn{Conn: far, Peer: peer}).send(msgPart, make([]byte, machine.PartSize))
			}()
			_, err := newLink(&transport.Conn{Conn: narrow{near, test.rate}, Peer: peer}).receive(msgPart, machine.PartSize, frameTimeout)
			if err = errors.Join(err, <-sent); (err == nil) != test.arrives {
				t.Errorf("between %vs at %d bytes a second: %v", test.role, test.rate, err)
			}
		})
	}
}

func TestAnOfferDecodesToLittleMoreThanItsLength(t *testing.T) {
	request := Request{History: logtest.New("weigh").History()}
	for _, list := range [][3]string{
		{`{"handovers":[`, `0`, `]}`},
		{`{"HANDOVERS":[`, `{}` + strings.Repeat(" ", 32), `]}`},
		{`{"handovers":[{"proof":[`, `null`, `]}]}`},
		{`{"manifest":{"facts":[`, `{}`, `]}}`},
	} {
		text := []byte(list[0] + strings.Repeat(list[1]+",", 1<<20/len(list[1])) + list[1] + list[2])
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := parseOffer(text, request)
		runtime.ReadMemStats(&after)
		if spent := after.TotalAlloc - before.TotalAlloc; err == nil || spent > 10*uint64(len(text)) {
			t.Errorf("%s of %d KiB took %d KiB: %.80v", list[0], len(text)>>10, spent>>10, err)
		}
	}
}

func TestAPeerWaitsAMomentForItsOwnLastTransfer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		places, peer := NewPlaces(2), pki.Identity{Name: "x", Roles: pki.Learner}
		time.AfterFunc(time.Millisecond, logtest.Must(places.Take(peer)))
		if _, err := places.Take(peer); err != nil {
			t.Error(err)
		}
	})
}
