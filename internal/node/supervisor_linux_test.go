package node_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

// probesOf is a free address on a node's host, which is its cluster's alone.
func probesOf(n *testcluster.Node) string {
	host, _, _ := net.SplitHostPort(n.Address)
	return net.JoinHostPort(host, "17399")
}

func awaitProbe(c *testcluster.Cluster, n *testcluster.Node, path string, want int) {
	c.Await(func() error {
		response, err := new(http.Transport).RoundTrip(logtest.Must(http.NewRequestWithContext(c.Context(), http.MethodGet, "http://"+probesOf(n)+path, nil)))
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if body, _ := io.ReadAll(response.Body); response.StatusCode != want || want == http.StatusServiceUnavailable && !bytes.HasPrefix(body, []byte("no;")) {
			return fmt.Errorf("%s answers %s: %s", path, response.Status, body)
		}
		return nil
	})
}

func TestANodeStopsThoughItsSupervisorReadsNothing(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	n := c.Voters[0]
	socket := "@tally-test-" + n.Address
	systemd := logtest.Must(new(net.ListenConfig).ListenPacket(t.Context(), "unixgram", socket))
	defer systemd.Close()
	for full := false; !full; { // A sender's own buffer may fill before the socket's queue does.
		filler := logtest.Must(syscall.Socket(syscall.AF_UNIX, syscall.SOCK_DGRAM|syscall.SOCK_NONBLOCK|syscall.SOCK_CLOEXEC, 0))
		for full = true; syscall.Sendto(filler, []byte{0}, 0, &syscall.SockaddrUnix{Name: socket}) == nil; {
			full = false
		}
		testkit.Must(t, syscall.Close(filler))
	}
	n.Stop()
	process := n.StartUnder("export NOTIFY_SOCKET="+socket, nil, "--probes", probesOf(n))
	awaitProbe(c, n, "/readyz", http.StatusOK)
	testkit.Must(t, process.Process.Signal(syscall.SIGTERM))
	defer time.AfterFunc(time.Minute, func() { _ = process.Process.Kill() }).Stop()
	testkit.Must(t, process.Wait())
}

func TestANodeAnswersItsSupervisorWithNoCertificate(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	n := c.Voters[0]
	socket := "@tally-test-" + n.Address
	systemd := logtest.Must(new(net.ListenConfig).ListenPacket(t.Context(), "unixgram", socket))
	defer systemd.Close()
	await := func(line string) {
		testkit.Must(t, systemd.SetDeadline(time.Now().Add(2*time.Minute)))
		for message, size := make([]byte, 4096), 0; !slices.Contains(strings.Split(string(message[:size]), "\n"), line); {
			var err error
			if size, _, err = systemd.ReadFrom(message); err != nil {
				t.Fatalf("%s has not come: %v", line, err)
			}
		}
	}
	n.Stop()
	process := n.StartUnder("export NOTIFY_SOCKET="+socket, nil, "--probes", probesOf(n), "--stop-delay", "1h").Process
	await("READY=1")
	awaitProbe(c, n, "/readyz", http.StatusOK)
	awaitProbe(c, n, "/readyz?max_staleness=1m", http.StatusOK)
	for _, mistyped := range []string{"max_staleness=5", "max-staleness=1s", "max_staleness=1s;", "max_staleness=1h&max_staleness=1s"} {
		awaitProbe(c, n, "/readyz?"+mistyped, http.StatusBadRequest)
	}
	testkit.Must(t, errors.Join(process.Signal(syscall.SIGHUP), process.Signal(syscall.SIGTERM)))
	await("STOPPING=1")
	await("WATCHDOG=1")
	awaitProbe(c, n, "/readyz", http.StatusServiceUnavailable)
	awaitProbe(c, n, "/livez", http.StatusOK)
	awaitProbe(c, n, "/metrics", http.StatusNotFound)
	c.MustRun("entry", "0", "--node", n.Address) // It serves on for its stop delay.
}

func TestAProbeThatBoundsStalenessTakesOutACutOffLearner(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Learners: 1})
	learner := c.Learners[0]
	learner.Stop()
	learner.Start("--probes", probesOf(learner))
	awaitProbe(c, learner, "/readyz?max_staleness=1m", http.StatusOK)
	c.MustRun("health", learner.Address, "--max-staleness", "1m", "--wait")
	for _, n := range c.Voters {
		n.Kill()
	}
	awaitProbe(c, learner, "/readyz?max_staleness=1s", http.StatusServiceUnavailable)
	awaitProbe(c, learner, "/readyz", http.StatusOK)
}
