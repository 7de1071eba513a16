package api_test

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"tally/client"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/gen/tallyv1/tallyv1connect"
	"tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

func TestAVoterSaysThatASlowRequestIsArriving(t *testing.T) {
	t.Parallel()
	s := dialRaw(t, testcluster.Start(t, testcluster.Options{}))
	go func() {
		for _, b := range frameOf(&tallyv1.Command{Id: client.NewID().String(), Opaque: true, Attachment: make([]byte, 1<<20)}) {
			if _, err := s.Conn.Write([]byte{b}); err != nil {
				return
			}
			time.Sleep(20 * time.Millisecond)
		}
	}()
	for told := false; !told; {
		told = logtest.Must(s.Receive()).GetReceiving()
	}
}

func startPruning(t *testing.T) (c *testcluster.Cluster, archive string) {
	return startPruningAfter(t, time.Hour)
}

func startPruningAfter(t *testing.T, horizon time.Duration) (c *testcluster.Cluster, archive string) {
	archive = t.TempDir()
	c = testcluster.New(t, testcluster.Options{Horizon: horizon, Args: []string{"--archive", archive, "--retain", "1MiB"}})
	c.MustRun("archive", "init", archive, "--genesis", filepath.Join(c.Dir, "genesis.json"))
	for _, n := range c.Voters {
		n.Start()
	}
	c.MustRun("status", "--wait")
	c.Fill(1, 0)
	return c, archive
}

func TestAResendThatWaitsForTheArchiveHoldsUpNoOtherAnswer(t *testing.T) {
	t.Parallel()
	c, archive := startPruning(t)
	old := frameOf(&tallyv1.Command{Id: client.NewID().String(), Opaque: true})
	s := dialRaw(t, c)
	logtest.Must(s.Conn.Write(old))
	index := s.outcomes(1)[0].GetIndex()
	c.Prune(index+1, c.Voters[0])

	mend := hangParts(t, archive)
	s = dialRaw(t, c)
	logtest.Must(s.Conn.Write(old))
	for sequence := uint64(1); sequence < 20; sequence++ {
		logtest.Must(s.Conn.Write(frameOf(&tallyv1.Command{Id: client.NewID().String(), Opaque: true})))
		if o := s.nextOutcome(); o.GetSequence() != sequence {
			t.Fatalf("command %d waited for %v", sequence, o)
		}
	}
	mend()
	s = dialRaw(t, c)
	c.Await(func() error {
		logtest.Must(s.Conn.Write(old))
		if o := s.nextOutcome(); o.GetIndex() != index || len(o.GetProof()) == 0 {
			return fmt.Errorf("with the archive back, the resend gets %v", o)
		}
		return nil
	})
}

func (s *rawStream) nextOutcome() *tallyv1.Outcome {
	for {
		response, err := s.Receive()
		testkit.Must(s.t, err)
		if outcomes := response.GetOutcomes(); len(outcomes) > 0 {
			return outcomes[0]
		}
	}
}

// hangParts makes the opening of each part of the first pack block in the kernel, and returns what ends that.
func hangParts(t *testing.T, archive string) (mend func()) {
	parts, pipe := logtest.Must(filepath.Glob(filepath.Join(archive, "*/packs/*/"+strings.Repeat("0", 20)+"*"))), filepath.Join(archive, "pipe")
	testkit.Must(t, syscall.Mkfifo(pipe, 0o600))
	aside := func(i int) string { return filepath.Join(archive, fmt.Sprint("part-", i)) }
	for i, part := range parts {
		testkit.Must(t, errors.Join(os.Rename(part, aside(i)), os.Link(pipe, part)))
	}
	return func() {
		for i, part := range parts {
			testkit.Must(t, os.Rename(aside(i), part))
		}
		writer := logtest.Must(os.OpenFile(pipe, os.O_RDWR, 0))
		t.Cleanup(func() { _ = writer.Close() })
	}
}

func TestATailEndsWhenItsCallerHasClosedItsHalf(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	dialer := tls.Dialer{Config: c.ClientConfig("admin").Credentials.ClientConfig("http/1.1")}
	conn := logtest.Must(dialer.DialContext(c.Context(), "tcp", c.Voters[0].Address)).(*tls.Conn)
	defer conn.Close()
	request := logtest.Must(http.NewRequestWithContext(c.Context(), http.MethodPost,
		"https://"+c.Voters[0].Address+tallyv1connect.LogServiceTailProcedure, strings.NewReader(`{"from": 1000000}`)))
	request.Header.Set("Content-Type", "application/json")
	testkit.Must(t, request.Write(conn))
	response, err := http.ReadResponse(bufio.NewReader(conn), request)
	testkit.Must(t, err)
	defer response.Body.Close()
	testkit.Must(t, conn.CloseWrite())
	const heartbeats = 1 << 20 // bytes, which honest ones take twenty minutes to fill
	if n, _ := io.Copy(io.Discard, io.LimitReader(response.Body, heartbeats)); n == heartbeats || response.StatusCode != http.StatusOK {
		t.Errorf("got %s and %d bytes", response.Status, n)
		_ = conn.Close()
	}
}
