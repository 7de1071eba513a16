package cli_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tally/client"
	"tally/internal/node/config"
	"tally/internal/ops/bulk"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

// sender is tally bulk as a process of its own.
func (s session) sender(path, batch string) *exec.Cmd {
	run := exec.CommandContext(s.Context(), logtest.Must(os.Executable()), "bulk", path, "--batch", batch, "--connection", s.UserDir("admin"), "--timeout", "1m")
	run.Args[0] = "tally"
	return run
}

func TestAFileKeepsItsOrderThroughInterruptionsRivalsAndACrash(t *testing.T) {
	s := startSession(t, testcluster.Options{NoNotaries: true})
	const pairs = 20_000
	text := transferLine(9, 1, 1) + payments(pairs)
	first := s.sender(s.writePayable("payments", text), "may")
	s.during(func() { testkit.Must(t, first.Process.Signal(os.Interrupt)) }, first)
	if code := exitCode(first); code != 3 && code != 4 {
		t.Errorf("an interrupted run exits %d", code)
	}
	// Copies stand for other machines.
	one, other := s.sender(s.writePayable("copy", text), "may"), s.sender(s.writePayable("rival", text), "may")
	s.during(s.Voters[0].Kill, one, other)
	t.Logf("the rivals exit %d and %d", exitCode(one), exitCode(other))
	var summary bulk.Summary
	out := s.Run("bulk", s.writePayable("payments", text), "--batch", "may", "--json")
	err := json.Unmarshal([]byte(out.Stdout), &summary)
	if err != nil || out.Code != 4 || summary.Booked != 2+2*pairs || len(summary.Refused) != 1 || summary.Refused[0].Line != 1 {
		t.Errorf("exit code %d with %+v: %v %s", out.Code, summary, err, out.Stderr)
	}
	s.wantBalance(2, pairs)
}

func TestAFileThatIsKilledEditedAndDoubledUnderFaultsPaysEachBillOnce(t *testing.T) {
	s := startSession(t, testcluster.Options{NoNotaries: true})
	const payees = 8
	s.MustRun("open", "2", "--count", fmt.Sprint(payees))
	random, owed := rand.New(rand.NewPCG(1, 2)), map[int]int{}
	var rows []string
	total := 777
	addBills := func(count int) { // Most equal another line but for their references.
		for range count {
			payee, amount := 2+random.IntN(payees), 1+random.IntN(500)
			rows, owed[payee], total = append(rows, fmt.Sprintf("1,%d,\"%d\",%06d\n", payee, amount, len(rows))), owed[payee]+amount, total+amount
		}
	}
	save := func(name string) string {
		random.Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
		return s.write(name, fmt.Sprintf("from,to,amount,reference\n%sTotal,,%d\n", strings.Join(rows, ""), total))
	}
	addBills(20_000)
	rows = append(rows, "1,999,777,X\n")
	for round, voter := range slices.Concat(s.Voters, s.Voters[:1]) {
		addBills(2000)
		batch := fmt.Sprint("may-", round)
		one, other := s.sender(save("one"), batch), s.sender(save("other"), batch)
		fault, mend := voter.Pause, voter.Resume
		if round%2 == 0 {
			fault, mend = voter.Kill, func() { voter.Start(); voter.AwaitReady() }
		}
		s.during(fault, one, other)
		time.Sleep(time.Duration(random.IntN(200)) * time.Millisecond)
		testkit.Must(t, errors.Join(one.Process.Kill(), other.Process.Kill()))
		mend()
		t.Logf("the senders exit %d and %d", exitCode(one), exitCode(other))
		s.want(4, "is another file's", "bulk", s.write("resaved", strings.ReplaceAll(s.read(save("pay")), ",0", ",")), "--batch", batch)
	}

	// The earlier batches are still open, and the third sender doubles the file under another name.
	rows[slices.Index(rows, "1,999,777,X\n")], owed[3] = "1,3,777,X\n", owed[3]+777
	one, other, double := s.sender(save("one"), "may"), s.sender(save("other"), "may"), s.sender(save("doubled"), "may-again")
	testkit.Must(t, errors.Join(one.Start(), other.Start(), double.Start()))
	if a, b, c := one.Wait(), other.Wait(), double.Wait(); a != nil && b != nil && c != nil {
		t.Errorf("no sender says that it has finished: %v, %v, %v", a, b, c)
	}
	s.want(4, fmt.Sprintf("0 booked, %d booked before, 0 refused", len(rows)), "bulk", save("pay"), "--batch", "may-last")
	for payee, amount := range owed {
		s.wantBalance(payee, amount)
	}
}

func (s session) awaitIDsForgotten() {
	later, admin := client.NewID(), s.Client("admin")
	s.Await(func() error {
		s.Run("submit", "the boundary moves only past ids in the log")
		c, err := admin.Certificate(s.Context(), client.Freshness{})
		if err == nil && c.Forgotten < later.Time() {
			err = errors.New("the ids are still remembered")
		}
		return err
	})
}

// interruptAndPrune kills a file's sender, and has the voters forget its ids and drop its entries.
func interruptAndPrune(t *testing.T, pairs int) (_ session, path string) {
	s := startSession(t, testcluster.Options{NoNotaries: true, Horizon: 5 * time.Second, Args: []string{"--archive", t.TempDir(), "--retain", "1MiB"}})
	path = s.writePayable("payments", payments(pairs))
	s.killDuring(s.sender(path, "may"))
	s.awaitIDsForgotten()
	s.Prune(s.Voters[0].Status().GetVerifiedIndex(), s.Voters...)
	return s, path
}

func TestAFileIsFinishedAfterItsIDsAndEntriesAreGone(t *testing.T) {
	const pairs = 15_000
	s, path := interruptAndPrune(t, pairs)
	s.want(0, fmt.Sprint(2+2*pairs, " booked"), "bulk", path, "--batch", "may")
	s.wantBalance(2, pairs)
}

// succeed founds a successor from what voter a holds. It must have been stopped.
func (s session) succeed() {
	a, d, e := s.Voters[0], s.PlanVoter("d"), s.PlanVoter("e")
	s.Voters[1].Kill()
	s.Voters[2].Kill()
	fence := filepath.Join(s.dir, "fence.json")
	s.MustRun("successor", "fence", fence, "--config", a.Dir)
	s.MustRun("successor", "found", s.Dir, fence, "--voter", "d="+d.Address, "--voter", "e="+e.Address)
	s.Reload()
	s.MustRun("successor", "join", filepath.Join(s.Dir, config.GenesisFile), "--config", a.Dir, "--mark-dir", a.MarkDir)
	for _, n := range []*testcluster.Node{a, d, e} {
		n.Start()
	}
	for _, n := range []*testcluster.Node{a, d, e} {
		n.AwaitReady()
	}
}

func (s session) stopCaughtUp(n *testcluster.Node) {
	reader := s.Client("admin", n)
	defer reader.Close()
	logtest.Must(reader.Certificate(s.Context(), client.Freshness{Barrier: true}))
	n.Stop()
}

func TestAPrunedSuccessorFinishesAFileAndSendsAgainWhatItLost(t *testing.T) {
	const pairs = 15_000
	s, path := interruptAndPrune(t, pairs)
	s.stopCaughtUp(s.Voters[0])
	s.want(0, fmt.Sprint(2+2*pairs, " booked"), "bulk", path, "--batch", "may")
	s.succeed()
	s.want(0, fmt.Sprint(2+2*pairs, " booked"), "bulk", path, "--batch", "may")
	s.want(9, "all its lines are paid", "bulk", path, "--batch", "may")
	s.wantBalance(2, pairs)
}

func TestAStatementUpToAnIndexFromBeforeASuccessorSaysSo(t *testing.T) {
	s := startSession(t, testcluster.Options{NoNotaries: true})
	s.MustRun("open", "2")
	ancestor := s.Genesis.ID().String()
	s.stopCaughtUp(s.Voters[0])
	s.succeed()
	past := s.next(s.field("index", "transfer", "1", "2", "5"))
	if out := s.Run("statement", "2", "--until", past, "--read-in", ancestor); !strings.Contains(out.Stderr, "past what this successor has inherited") {
		t.Errorf("a statement up to that index: %+v", out)
	}
}
