package keeper_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tally/client"
	"tally/internal/references"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
)

// payer pays numbered bills of one day in a cluster with small runs.
type payer struct {
	*testcluster.Cluster
	t       *testing.T
	day     time.Time
	entries []uint64 // that booked each bill
}

func startPayer(t *testing.T, options testcluster.Options) *payer {
	p := &payer{Cluster: testcluster.Start(t, options), t: t, day: time.Now().UTC().Truncate(24 * time.Hour)}
	p.MustRun("open", "1", "--issuing")
	p.MustRun("open", "2")
	p.MustRun("bounds", "recent_references=128")
	return p
}

func (p *payer) bill(n int) ledger.Referenced {
	return ledger.Referenced{Reference: ledger.Reference{Text: fmt.Sprint("bill ", n), Date: p.day}, Command: ledger.Transfer{From: 1, To: 2, Amount: 10}}
}

func (p *payer) send(from, to int, want ledger.Code) {
	p.t.Helper()
	c := p.Client("admin")
	defer c.Close()
	var sending errgroup.Group
	sending.SetLimit(32)
	for n := from; n < to; n++ {
		sending.Go(func() error {
			receipt, err := c.Submit(p.Context(), client.LedgerCommand(p.bill(n), ""))
			result, _ := ledger.ParseResult(receipt.Result)
			if err != nil || result.Code != want || result.Entry != p.entries[n] {
				return fmt.Errorf("bill %d is %v of entry %d, and not %v of %d: %w", n, result.Code, result.Entry, want, p.entries[n], err)
			}
			if want == ledger.OK {
				p.entries[n] = receipt.Index
			}
			return nil
		})
	}
	testkit.Must(p.t, sending.Wait())
}

// pay books further bills, and waits until the runs that they fill have left memory.
func (p *payer) pay(count int, voters ...*testcluster.Node) {
	p.t.Helper()
	p.entries = append(p.entries, make([]uint64, count)...)
	p.send(len(p.entries)-count, len(p.entries), ledger.OK)
	for _, v := range voters {
		p.awaitRuns(filepath.Join(v.DataDir, "runs"))
	}
	time.Sleep(references.GraceMS*time.Millisecond + time.Second)
}

func (p *payer) payAllAgain() {
	p.t.Helper()
	p.send(0, len(p.entries), ledger.Duplicate)
}

func (p *payer) awaitRuns(dir string) (files []string) {
	p.Await(func() error {
		if files, _ = filepath.Glob(filepath.Join(dir, "*.run")); len(files) < (len(p.entries)-65)/64 {
			return fmt.Errorf("%s has %d runs", dir, len(files))
		}
		return nil
	})
	return files
}

func TestOldReferencesAreBookedOnceThroughLossAndDamage(t *testing.T) {
	t.Parallel()
	p := startPayer(t, testcluster.Options{Learners: 1})
	a, b, c := p.Voters[0], p.Voters[1], p.Voters[2]
	p.pay(1000, a, b, c)
	p.payAllAgain()

	reader := p.Client("admin", p.Learners[0])
	for n, want := range map[int]bool{3: true, 5000: false} {
		found, err := reader.FindReference(p.Context(), "", p.bill(n).Reference, client.Freshness{Barrier: true})
		if want != (err == nil) || want && found.Index != p.entries[n] {
			t.Errorf("a learner's answer about bill %d is entry %d: %v", n, found.Index, err)
		}
	}

	backup := filepath.Join(t.TempDir(), "monday")
	p.MustRun("backup", backup, "--config", a.Dir)
	p.awaitRuns(filepath.Join(backup, "runs"))
	for _, file := range p.awaitRuns(filepath.Join(b.DataDir, "runs")) {
		content, err := os.ReadFile(file)
		testkit.Must(t, err)
		content[7] ^= 1
		testkit.Must(t, os.WriteFile(file, content, 0o600))
	}
	a.Kill()
	a.Wipe()
	a.Start()
	p.payAllAgain()
	a.AwaitReady()
	p.awaitRuns(filepath.Join(a.DataDir, "runs"))

	c.Kill()
	c.Wipe()
	p.MustRun("restore", backup, "--config", c.Dir)
	p.awaitRuns(filepath.Join(c.DataDir, "runs"))
	c.Start()
	c.AwaitReady()
	a.Kill()
	p.payAllAgain()
	p.Await(func() error { // The audit passes once b has replaced its damaged runs.
		if out := p.Run("audit", b.DataDir); out.Code != 0 || !strings.Contains(out.Stdout, "the old references again") {
			return fmt.Errorf("the audit fails, or made no search again:\n%s%s", out.Stdout, out.Stderr)
		}
		return nil
	})
}

func TestRunsThatNoVoterHasComeFromTheArchiveOrAreRebuilt(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	archive := t.TempDir()
	p := startPayer(t, testcluster.Options{Args: []string{"--archive", archive}})
	p.pay(500, p.Voters...)
	archived := p.awaitRuns(filepath.Join(archive, "*", "runs"))
	lose := func() {
		for _, v := range p.Voters {
			v.Pause()
		}
		for _, v := range p.Voters {
			testkit.Must(t, os.RemoveAll(filepath.Join(v.DataDir, "runs")))
		}
		for _, v := range p.Voters {
			v.Resume()
		}
	}
	lose()
	p.payAllAgain()
	for _, v := range p.Voters {
		p.awaitRuns(filepath.Join(v.DataDir, "runs"))
	}

	blocked := filepath.Join(p.Voters[1].DataDir, "runs")
	p.Voters[1].Pause()
	testkit.Must(t, errors.Join(os.RemoveAll(blocked), os.Symlink("nowhere", blocked)))
	p.Voters[1].Resume()
	p.MustRun("release", "a") // The archive stands in for b.

	for _, file := range archived {
		testkit.Must(t, os.Truncate(file, 100))
	}
	p.MustFail(6, []string{"release", "a"}, "last copy of run 1 ")
	lose()
	p.AwaitAlarm("a", "runs_missing")
	first := []string{"transfer", "1", "2", "10", "--reference", "bill 0", "--date", p.day.Format(time.DateOnly)}
	p.MustFail(5, slices.Concat(first, []string{"--timeout", "2s"}))
	p.MustRun("transfer", "1", "2", "10")
	p.AwaitUnsettled("2s", "runs of references")

	rebuilt := t.TempDir()
	p.MustFail(7, []string{"audit", p.Voters[0].DataDir, "--runs", rebuilt}, "runs of old references that this copy lacks")
	testkit.Must(t, os.Rename(rebuilt, filepath.Join(p.Voters[0].DataDir, "runs")))
	p.payAllAgain()
	p.AwaitCleared("runs_missing")
}

func TestOneVotersRunsAreNeitherBelievedNorReleased(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	p := startPayer(t, testcluster.Options{})
	p.pay(300, p.Voters...)
	p.MustRun("release", "a")
	for _, v := range p.Voters[1:] {
		// A link that leads nowhere keeps the voter from making the folder again.
		dir := filepath.Join(v.DataDir, "runs")
		v.Stop()
		testkit.Must(t, errors.Join(os.RemoveAll(dir), os.Symlink("nowhere", dir)))
		v.Start()
		v.AwaitReady()
	}
	find := func() error {
		ctx, cancel := context.WithTimeout(p.Context(), 3*time.Second)
		defer cancel()
		_, err := p.Client("admin").FindReference(ctx, "", p.bill(5000).Reference, client.Freshness{})
		return err
	}
	if err := find(); err == nil || errors.Is(err, client.ErrNotFound) {
		t.Errorf("with the runs on one disk, the answer is: %v", err)
	}
	p.AwaitFailure(6, []string{"release", "a"}, "last copy of run 1 ")
	p.AwaitFailure(6, []string{"release", "a"}, "of its runs; c cannot read")

	for _, v := range p.Voters[1:] {
		testkit.Must(t, os.Remove(filepath.Join(v.DataDir, "runs")))
	}
	p.MustRun("status", "--wait")
	p.Await(func() error {
		if err := find(); !errors.Is(err, client.ErrNotFound) {
			return fmt.Errorf("with the runs back, the answer is: %w", err)
		}
		return nil
	})
	p.MustRun("release", "a")
}
