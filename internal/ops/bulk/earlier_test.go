package bulk

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tally/client"
	"tally/ledger"
)

// The command's tests send files with the last release itself. These add what only the releases before it left.

func TestAFileThatWentByIDsIsNotPaidAgain(t *testing.T) {
	t.Parallel()
	const claim = 11717580663332143615 // the account that the second release opens when "admin" sends this file
	w := newWorld(t, 3)
	w.must(ledger.Open{Account: claim}, pay(1, 2, 7))
	w.begin(newest, nil)
	j := w.job("rent", "1,2,7")
	for _, name := range []string{"admin+payroll", "admin"} {
		j.Cluster = admin{w, name}
		w.want(j, "by an earlier release", "histories show", "add --waive-before")
	}
	w.wantPaid(2, 7)
	w.want(w.waiving(j), "ok, 1 booked")
}

type admin struct {
	*world
	credential string
}

func (a admin) Name() string { return a.credential }

func (a admin) Balance(ctx context.Context, account uint64, fresh client.Freshness) (client.Balance, error) {
	b, err := a.world.Balance(ctx, account, fresh)
	b.Owner = "admin"
	return b, err
}

func TestAFileBesideAProgressFileIsNotPaidAgain(t *testing.T) {
	w := start(t)
	j := w.job("may", "1,2,7")
	j.File.Name = filepath.Join(t.TempDir(), "pay")
	if err := os.WriteFile(j.File.Name+".progress", nil, 0o600); err != nil {
		t.Fatal(err)
	}
	w.want(j, "by an earlier release", "pay.progress is left")
}

// The unpaid lines of such a batch may have been paid by hand since, and nothing recorded where it began.
func TestABatchThatWasInterruptedBeforeTheSwitchIsNeverResumed(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3)
	claim := sha256.Sum256([]byte("tally batch\nfeb\n" + user))
	w.must(ledger.Open{Account: binary.BigEndian.Uint64(claim[:]) | 1<<63}, pay(1, 3, 1))
	w.begin(newest, nil)
	w.must(pay(1, 3, 100))
	w.want(w.waiving(w.job("feb", "1,3,1 1,2,1 1,3,100")), "the batch feb was sent before, by an earlier release")
	w.want(w.job("rest", "1,2,1 1,3,100"), "1 of its unpaid lines")
	w.wantPaid(3, 101)
}

func TestALineFromBeforeTheUpgradeIsNotPaidAgainHoweverBusyItsAccountIs(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3)
	file, line := ledger.Digest{1}, pay(1, 2, 8)
	w.must(ledger.BeginFile{File: file, Round: 1, Lines: 2}, ledger.FileLine{File: file, Round: 1, Number: 1, Contents: ledger.ContentsOf(line), Command: line})
	w.must(pay(1, 2, 900)) // as a line that went by its id
	w.begin(newest, nil)
	w.want(w.job("others", strings.Repeat("1,2,1 ", 17_000)), "ok")
	w.want(w.job("again", "1,2,8 1,2,900"), "2 of its unpaid lines")
	w.wantPaid(2, 17_908)
}

func TestLinesThatAnEarlierReleaseHasRetriedAreNotCalledRefused(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3)
	line := pay(1, 900, 8)
	j := w.job("may", "1,900,8")
	commands := earlierDigest(j.File)
	for _, file := range []ledger.Digest{ledger.Digest(commands[:]), earlierKey("attempt", commands[:], []byte{0, 0, 0, 1})} {
		w.must(ledger.BeginFile{File: file, Round: 1, Lines: 1})
		w.apply(ledger.FileLine{File: file, Round: 1, Number: 1, Contents: ledger.ContentsOf(line), Command: line}.Encode())
		w.apply(ledger.Open{Account: 900}.Encode())
	}
	w.begin(newest, nil)
	w.wantPaid(900, 8)
	w.want(j, "None of its lines is left")
}

func TestBeforeTheUpgradeIsFinishedFilesGoByTheOldProgram(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3)
	w.want(w.job("may", "1,2,7"), "tally upgrade finish", "previous release")
}

func TestRepeatsDoesNotCoverAFileThatAnEarlierReleaseLeftHalfPaid(t *testing.T) {
	t.Parallel()
	w, line := newWorld(t, 3), pay(1, 2, 8)
	j := repeats("other", w.job("may", "1,2,8 1,3,8"))
	commands := earlierDigest(j.File)
	file := ledger.Digest(commands[:])
	w.must(ledger.BeginFile{File: file, Round: 1, Lines: 2}, ledger.FileLine{File: file, Round: 1, Number: 1, Contents: ledger.ContentsOf(line), Command: line})
	w.begin(newest, nil)
	w.want(w.job("other", "1,9,1"), "ok")
	w.want(j, "from line 3 on", "add --waive-before")
	w.wantPaid(2, 8)
	w.want(followAdvice(t, j), "ok, 2 booked")
	w.want(repeats("may", w.job("june", "1,2,8 1,3,8")), "ok, 2 booked")
}

func TestRepeatsDoesNotCoverAFileOfWhichAnEarlierReleaseRefusedALine(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3)
	j := repeats("other", w.job("may", "1,2,8 1,900,8"))
	commands := earlierDigest(j.File)
	file := ledger.Digest(commands[:])
	w.must(ledger.BeginFile{File: file, Round: 1, Lines: 2})
	for i, line := range []ledger.Command{pay(1, 2, 8), pay(1, 900, 8)} {
		w.apply(ledger.FileLine{File: file, Round: 1, After: uint32(i), Number: uint32(i + 1), Contents: ledger.ContentsOf(line), Command: line}.Encode())
	}
	w.begin(newest, nil)
	w.want(w.job("other", "1,9,1"), "ok")
	w.want(j, "Up to 1 of its lines are still refused", "add --waive-before")
	w.wantPaid(2, 8)
}

func TestAPostDoesNotRepeatItsOwnHoldFromAnEarlierRelease(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3)
	post := func(to uint64) *Job {
		held, _ := w.apply(ledger.Hold{From: 1, To: to, Amount: 25, Timeout: time.Hour}.Encode())
		return w.jobOf(fmt.Sprint("posts-", to), fmt.Sprintf("type;hold;amount\npost;%d;25\n", held.Index))
	}
	w.must(pay(1, 3, 25))
	owed, paid := post(2), post(3)
	w.begin(newest, nil)
	w.want(owed, "ok, 1 booked")
	w.want(paid, "1 of its unpaid lines")
}
