package client

import (
	"context"
	"errors"
	"net"
	"sync"
	"testing"
	"time"

	"tally/internal/credentials/pki"
	"tally/internal/credentials/pki/pkitest"
	"tally/internal/testing/kit/logtest"
)

func TestATailGivesEachNodeATurnHoweverLongItWasSuspended(t *testing.T) {
	log, nodes := logtest.New(t.Name()), []string{"127.0.0.1:1", "127.0.0.1:2"}
	credentials := pkitest.New(t, log.Genesis.ID().String()).Credentials("ann", pki.Reader)
	credentials.ClaimRefresh(time.Hour) // There is nobody to ask.
	var asked sync.Map
	r := logtest.Must(NewReader(Config{
		Trust: logtest.Must(NewTrust(log.Genesis)), Credentials: credentials, Nodes: nodes,
		Dial: func(_ context.Context, _, address string) (net.Conn, error) {
			asked.Store(address, true)
			return nil, errors.New("out of reach")
		},
	}))
	defer r.Close()
	woken := &tail{streaming: streaming{Reader: r, answered: time.Now(), moved: time.Now().Add(-2 * tailStandstill)}}
	err := woken.run(t.Context(), woken.follow)
	if _, both := asked.Load(nodes[1]); !both || !errors.Is(err, ErrUnavailable) {
		t.Errorf("it asked the second node: %v, and ended with %v", both, err)
	}
}
