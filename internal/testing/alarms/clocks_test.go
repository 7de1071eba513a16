package alarms_test

import (
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"tally/client"
	"tally/internal/net/pki"
	"tally/internal/node/config"
	"tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/verify"
)

// hostTwoVoters moves the first two voters into the test's process.
func hostTwoVoters(t *testing.T) (*testcluster.Cluster, [2]*host) {
	c, a := hostVoter(t)
	c.Voters[1].Stop()
	b := newHost(t, c, c.Voters[1])
	b.start()
	b.awaitReady()
	return c, [2]*host{a, b}
}

func TestTwoClocksThatLeapDoNotMoveLogTime(t *testing.T) {
	c, hosts := hostTwoVoters(t)
	for _, h := range hosts {
		h.ahead.Store(int64(1000 * time.Hour))
	}
	for _, h := range hosts {
		h.AwaitOwnAlarm("clock_stepped")
	}
	saved := logtest.Must(c.Client("admin").Submit(c.Context(), client.Command{ID: client.NewID(), Opaque: true}))
	if ahead := time.Until(time.UnixMilli(saved.Certificate.Time)); ahead > time.Minute {
		t.Errorf("log time is %v ahead", ahead)
	}
	hosts[0].ahead.Store(0)
	hosts[0].AwaitCleared("clock_stepped")
}

func TestLogTimeInTheFutureRaisesAnAlarmUntilItComes(t *testing.T) {
	c, hosts := hostTwoVoters(t)
	startAt := func(ahead time.Duration) { // A clock that is wrong at a start is believed.
		for _, h := range hosts {
			h.stop()
			h.ahead.Store(int64(ahead))
			h.start()
			h.awaitReady()
		}
	}
	startAt(time.Hour)
	c.Await(func() error {
		if logged := time.UnixMilli(c.Voters[2].Status().GetLogTimeMs()); time.Until(logged) < time.Minute {
			return fmt.Errorf("log time is still %v", logged)
		}
		return nil
	})
	startAt(0)
	c.Voters[2].AwaitOwnAlarm("log_time_ahead")
	logtest.Must(c.Client("admin").Submit(c.Context(), client.Command{ID: client.NewID(), Opaque: true}))
	startAt(time.Hour)
	c.Voters[2].AwaitCleared("log_time_ahead")
}

func TestAClusterOnOneHostTakesCommandsAsSoonAsThatWakes(t *testing.T) {
	c, two := hostTwoVoters(t)
	c.Voters[2].Stop()
	third := newHost(t, c, c.Voters[2])
	third.start()
	third.awaitReady()
	const slept = 8 * time.Hour
	for _, h := range append(two[:], third) {
		h.ahead.Store(int64(slept))
		h.AwaitOwnAlarm("clock_stepped")
	}
	id := verify.NewID(time.Now().Add(slept).UnixMilli(), [10]byte{1})
	saved := logtest.Must(c.Client("admin").Submit(c.Context(), client.Command{ID: id, Opaque: true}))
	if saved.Certificate.Time < id.Time()-time.Minute.Milliseconds() {
		t.Errorf("the entry is dated %v", time.UnixMilli(saved.Certificate.Time))
	}
	c.AwaitCleared("clock_stepped")
}

func TestALearnerWhoseClockIsFarOut(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Learners: 1})
	c.Learners[0].Stop()
	h := newHost(t, c, c.Learners[0])
	h.ahead.Store(int64(-3 * time.Hour))
	h.start()
	c.AwaitAlarm(h.Name, "clock_wrong")
	h.ahead.Store(0)
	c.AwaitCleared("clock_wrong")
}

// No test can move the clock that TLS goes by, so a listener stands in for the voter, and refuses as that would.
func TestAVoterThatFindsNoCertificateValid(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	n := c.Voters[2]
	n.Stop()
	credential := filepath.Join(n.Dir, config.CredentialFile)
	standIn := &http.Server{ReadHeaderTimeout: time.Minute, ErrorLog: log.New(io.Discard, "", 0), TLSConfig: &tls.Config{
		ClientAuth: tls.RequireAnyClientCert, MinVersion: tls.VersionTLS13, VerifyConnection: func(tls.ConnectionState) error { return pki.ErrExpired },
	}}
	listener := logtest.Must(new(net.ListenConfig).Listen(t.Context(), "tcp", n.Address))
	go func() { _ = standIn.ServeTLS(listener, credential, credential) }()
	defer standIn.Close()
	c.AwaitAlarm(n.Name, "clock_or_ca_wrong")
	testkit.Must(t, standIn.Close())
	n.AwaitVacant()
	n.Start()
	n.AwaitReady()
	c.AwaitCleared("clock_or_ca_wrong")
}
