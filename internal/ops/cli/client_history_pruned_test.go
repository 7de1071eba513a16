package cli_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tally/client"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

func TestPrunedHistoriesDoNotWaitForAPausedVoter(t *testing.T) {
	s := startSession(t, testcluster.Options{Args: []string{"--archive", t.TempDir(), "--retain", "1MiB"}})
	s.MustRun("open", "2", "--count", "2", "--amount", "100", "--from", "1")
	s.Prune(s.Voters[0].Status().GetVerifiedIndex(), s.Voters...)
	s.Voters[2].Pause()
	defer s.Voters[2].Resume()
	_, err := s.Client("admin").History(s.Context(), client.HistoryQuery{Account: 2, SkipArchive: true}, client.Freshness{})
	if !errors.Is(err, client.ErrPruned) || strings.Contains(err.Error(), s.Voters[2].Address) {
		t.Fatalf("a history that two voters have pruned is not over until the third has failed: %v", err)
	}
	s.want(0, "1 booked", "bulk", s.write("new", transferLine(3, 2, 1)), "--batch", "may")
	s.wantBalance(3, 99)
}

func TestAPaymentFromBeforeTheUpgradeIsFoundInTheArchiveThoughAVoterIsPaused(t *testing.T) {
	s := startSession(t, testcluster.Options{ThirdRules: true, Args: []string{"--archive", t.TempDir(), "--retain", "1MiB"}})
	s.MustRun("open", "2", "--count", "200", "--amount", "100", "--from", "1")
	s.MustRun("transfer", "2", "3", "5")
	s.MustRun("upgrade", "finish")
	s.Prune(s.Voters[0].Status().GetVerifiedIndex(), s.Voters...)
	s.Voters[2].Pause()
	defer s.Voters[2].Resume()
	var others strings.Builder
	for account := range uint64(198) {
		others.WriteString(transferLine(4+account, 3, 1))
	}
	s.want(4, "1 of its unpaid lines", "bulk", s.write("pay", transferLine(2, 3, 5)+others.String()), "--batch", "may")
	s.want(0, "198 booked", "bulk", s.write("pay", others.String()), "--batch", "may")
	s.wantBalance(3, 303)
}

func TestAHistoryIsReadFromTheOnlyVoterThatHasNotPrunedIt(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	archive := t.TempDir()
	s.MustRun("archive", "init", archive, "--genesis", s.Dir+"/genesis.json")
	for _, n := range s.Voters[:2] {
		n.Stop()
		n.Start("--archive", archive, "--retain", "1MiB")
		n.AwaitReady()
	}
	s.MustRun("open", "2", "--count", "2", "--amount", "100", "--from", "1")
	s.MustRun("transfer", "2", "3", "5")
	s.Prune(logtest.Must(s.Client("admin").Barrier(s.Context())).MinIndex, s.Voters[:2]...)
	s.Await(func() error { // A starved voter can miss its time.
		_, err := s.Client("admin").History(s.Context(), client.HistoryQuery{Account: 2, SkipArchive: true}, client.Freshness{Barrier: true})
		return err
	})
}

func TestAFileThatNeedsAnArchiveWhichIsAwayIsNotSent(t *testing.T) {
	archive := filepath.Join(t.TempDir(), "archive")
	testkit.Must(t, os.Mkdir(archive, 0o700))
	s := startSession(t, testcluster.Options{ThirdRules: true, Args: []string{"--archive", archive, "--retain", "1MiB"}})
	s.MustRun("open", "2", "--count", "2", "--amount", "100", "--from", "1")
	s.MustRun("transfer", "2", "3", "5")
	s.MustRun("upgrade", "finish")
	s.Prune(logtest.Must(s.Client("admin").Barrier(s.Context())).MinIndex, s.Voters...)
	for _, n := range s.Voters {
		n.Stop()
	}
	testkit.Must(t, os.Rename(archive, archive+".away"))
	for _, n := range s.Voters {
		n.Start()
	}
	for _, n := range s.Voters {
		n.AwaitReady()
	}
	s.MustFail(4, []string{"bulk", s.write("pay", transferLine(2, 3, 5)), "--batch", "may"}, "NOT COMPARED", "transfer 5 from 2 to 3", "archive")
	s.wantBalance(3, 105)
}
