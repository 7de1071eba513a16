package store_test

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"tally/client"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
)

// damage lets harm change each file of a stopped node.
func damage(t *testing.T, n *testcluster.Node, harm func([]byte) []byte) {
	t.Helper()
	err := filepath.WalkDir(n.DataDir, func(name string, e fs.DirEntry, err error) error {
		if err != nil || e.IsDir() {
			return err
		}
		data, err := os.ReadFile(name)
		if err != nil || len(data) == 0 {
			return err
		}
		return os.WriteFile(name, harm(data), 0o600)
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestDamagedNodesHealUnderLoad(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Learners: 1})
	load, nodes := c.StartLoad(), []*testcluster.Node{c.Voters[0], c.Learners[0]}
	receipt, err := c.Client("admin").Submit(c.Context(), client.Command{ID: client.NewID(), Opaque: true, Data: []byte("x"), Attachment: []byte("pay 100 euros")})
	if err != nil {
		t.Fatal(err)
	}
	for _, n := range nodes {
		// One old entry is mended in place.
		if _, err := c.Client("admin", n).Entry(c.Context(), receipt.Index, receipt.Fresh()); err != nil {
			t.Fatal(err)
		}
		load.AwaitProgress()
		n.Stop()
		damage(t, n, func(data []byte) []byte { return bytes.ReplaceAll(data, []byte("100 euros"), []byte("900 euros")) })
		n.Start()
		c.Await(func() error {
			if n.Status().GetStorage().GetRepairs() == 0 && !strings.Contains(n.Log(), "disk_lost_data") {
				return fmt.Errorf("%s has not noticed the damage", n.Name)
			}
			return nil
		})
		n.AwaitReady()

		// Every file at once costs the node its log.
		n.Kill()
		damage(t, n, func(data []byte) []byte {
			data[len(data)/9] ^= 1
			return data[:len(data)*2/3+1]
		})
		n.Start()
		c.AwaitAlarm(n.Name, "disk_lost_data")
		n.AwaitReady()
	}
	load.Finish(nodes...)
}

func TestAPrunedNodeAnswersFromTheArchive(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Learners: 1, Args: []string{"--retain", "1MiB", "--archive", t.TempDir()}})
	admin := c.Client("admin")
	submit := func(command client.Command) client.Receipt {
		receipt, err := admin.Submit(c.Context(), command)
		if err != nil {
			t.Error(err)
		}
		return receipt
	}
	submit(client.LedgerCommand(ledger.Open{Issuing: true}, ""))
	submit(client.LedgerCommand(ledger.Open{Account: 1}, ""))
	payment := client.LedgerCommand(ledger.Transfer{To: 1, Amount: 7}, "an old memo")
	old := submit(payment)
	c.Await(func() error {
		var sent sync.WaitGroup
		for range 500 {
			sent.Go(func() {
				submit(client.Command{ID: client.NewID(), Opaque: true, Data: []byte("x"), Attachment: make([]byte, 1000)})
			})
		}
		if sent.Wait(); c.Learners[0].Status().GetStorage().GetFirstIndex() <= old.Index {
			return fmt.Errorf("the learner still holds index %d", old.Index)
		}
		return nil
	})
	for _, ask := range [][3]string{
		{"entry", fmt.Sprint(old.Index), "an old memo"}, {"lookup", payment.ID.String(), "transfer 7 from 0 to 1"}, {"history", "1", "an old memo"},
	} {
		if out := c.MustRun(ask[:2]...); !strings.Contains(out, ask[2]) {
			t.Errorf("tally %v printed: %s", ask[:2], out)
		}
	}
	reader := c.Client("admin", c.Learners[0])
	if _, err := reader.ProveConsistency(c.Context(), old.Index, old.Fresh()); err != nil {
		t.Error(err)
	}
	if _, err := reader.ProveResult(c.Context(), old.Index); err != nil {
		t.Error(err)
	}
}
