package voter_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"tally/client"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

// flipAll changes one bit after each copy of a marker in a stopped node's memory, and returns their number.
func flipAll(t *testing.T, n *testcluster.Node, marker []byte) (flips int) {
	t.Helper()
	memory, err := os.OpenFile(fmt.Sprintf("/proc/%d/mem", n.PID()), os.O_RDWR, 0)
	if err != nil {
		t.Skipf("this system keeps a child's memory from its parent: %v", err)
	}
	defer memory.Close()
	piece := make([]byte, 1<<20)
	for _, m := range logtest.Must(logtest.Must(procfs.NewProc(n.PID())).ProcMaps()) {
		if !m.Perms.Write || m.Inode != 0 {
			continue
		}
		for at := int64(m.StartAddr); at < int64(m.EndAddr); at += int64(len(piece)) {
			size, _ := memory.ReadAt(piece[:min(int64(len(piece)), int64(m.EndAddr)-at)], at)
			for from := 0; ; flips++ {
				i := bytes.Index(piece[from:size], marker)
				if from += i + len(marker); i < 0 || from >= size {
					break
				}
				logtest.Must(memory.WriteAt([]byte{piece[from] | 1}, at+int64(from)))
			}
		}
	}
	return flips
}

// supervise starts the voters that have exited, as one does whose journal's buffers have changed too.
// It reports whether all three vote.
func supervise(c *testcluster.Cluster) error {
	var problems []error
	for _, n := range c.Voters {
		if proc, err := procfs.NewProc(n.PID()); err != nil || hasExited(proc) {
			_ = n.Wait()
			n.Start()
		}
		status, err := c.Operator.Status(c.Context(), n.Address)
		if err == nil && status.GetVoter().GetState() != tallyv1.VoterState_VOTER_STATE_VOTING {
			err = fmt.Errorf("%s: %s", n.Name, status.GetVoter().GetWaitingFor())
		}
		problems = append(problems, err)
	}
	return errors.Join(problems...)
}

func alarmed(n *testcluster.Node) bool {
	return slices.ContainsFunc(n.Status().GetAlarms(), func(a *tallyv1.Alarm) bool { return a.GetCode() == "memory_damaged" })
}

func hasExited(proc procfs.Proc) bool {
	stat, err := proc.Stat()
	return err != nil || stat.State == "Z"
}

// Each voter in turn is stopped under load, and has a bit flipped in every command that it holds.
func TestNoBitThatFlipsInAVoterIsCertified(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{})
	user := c.Client("admin")
	var marker atomic.Pointer[[]byte] // a new one for each round spares the commands that are long saved
	renew := func() []byte { return *marker.Swap(new([]byte(rand.Text()))) }
	marker.Store(new([]byte(rand.Text())))

	var saved atomic.Uint64
	ctx, stop := context.WithCancel(c.Context())
	var load sync.WaitGroup
	for range 64 {
		load.Go(func() {
			for ctx.Err() == nil {
				data := binary.BigEndian.AppendUint64(slices.Clone(*marker.Load()), 0)
				if _, err := user.Submit(c.Context(), client.Command{ID: client.NewID(), Data: data, Opaque: true}); err != nil {
					t.Errorf("a command ends with %v", err)
					return
				}
				saved.Add(1)
			}
		})
	}
	progress := func() {
		from := saved.Load()
		c.Await(func() error {
			err := supervise(c)
			if saved.Load() < from+200 {
				return fmt.Errorf("%d commands are saved", saved.Load())
			}
			return err
		})
	}
	for _, victim := range c.Voters {
		progress()
		victim.Pause()
		t.Logf("%d bits flipped in %s", flipAll(t, victim, renew()), victim.Name)
		victim.Resume()
		progress()
	}
	stop()
	load.Wait()

	end := logtest.Must(user.Submit(c.Context(), client.Command{ID: client.NewID(), Opaque: true})).Index
	var found uint64
	for batch, err := range user.Tail(c.Context(), client.TailQuery{Until: &end}) {
		if err != nil {
			t.Fatal(err)
		}
		for i := range batch.Entries.Len() {
			if command := batch.Entries.Command(i); batch.Entries.Kind(i).FromClient() {
				found++
				if !bytes.HasSuffix(command, make([]byte, 8)) {
					t.Fatalf("a changed command is certified: %q", command)
				}
			}
		}
	}
	if found != saved.Load() {
		t.Errorf("the log holds %d commands, and %d got receipts", found, saved.Load())
	}
}

// The follower's batch is sent and not yet journaled, since no leader is there to name it.
func TestAVoterDropsItsChangedBatchAndSaysSo(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{})
	var victim *testcluster.Node
	for victim == nil || !alarmed(victim) {
		leader := c.Voters[0].Status().GetVoter().GetLeader()
		victim = c.Voters[slices.IndexFunc(c.Voters, func(n *testcluster.Node) bool { return n.Name != leader })]
		config, only := c.ClientConfig("admin"), victim.Address // A dial may outlast its round.
		config.Dial = func(ctx context.Context, kind, address string) (net.Conn, error) {
			if address != only {
				return nil, net.ErrClosed
			}
			return new(net.Dialer).DialContext(ctx, kind, address)
		}
		user, marker, outcome := logtest.Must(client.New(config)), []byte(rand.Text()), make(chan error, 1)
		logtest.Must(user.Submit(c.Context(), client.Command{ID: client.NewID(), Opaque: true}))
		for _, n := range c.Voters {
			if n != victim {
				n.Pause()
			}
		}
		command := client.Command{ID: client.NewID(), Data: append(slices.Clone(marker), 0), Opaque: true}
		if err := user.SubmitAsync(c.Context(), command, func(_ client.Receipt, err error) { outcome <- err }); err != nil {
			t.Fatal(err)
		}
		time.Sleep(10 * time.Millisecond) // if that was too short or too long, there is another round
		victim.Pause()
		flipAll(t, victim, marker)
		for _, n := range c.Voters {
			n.Resume()
		}
		c.Await(func() error {
			if err := supervise(c); err != nil || len(outcome) == 0 {
				return errors.Join(errors.New("no receipt yet"), err)
			}
			return nil
		})
		if err := <-outcome; err != nil {
			t.Fatalf("the true command ends with %v", err)
		}
		user.Close()
	}
	victim.AwaitOwnAlarm("memory_damaged")
	victim.Stop()
	victim.Start()
	victim.AwaitCleared("memory_damaged")
}
