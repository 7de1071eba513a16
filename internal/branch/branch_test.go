package branch_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"tally/client"
	"tally/internal/branch/books"
	"tally/internal/credentials/pki"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
)

var barrier = client.Freshness{Barrier: true}

// bank is a cluster with the issuing account 1, and 1,000 in each of alice's accounts 10 to 1509 and bob's 2000.
type bank struct {
	*testcluster.Cluster
	t                 *testing.T
	admin, alice, bob *client.Client
	branch            *testcluster.Node // alice's, which is not started
	teller            *client.Reader    // reads only from that
}

func openBank(t *testing.T, c *testcluster.Cluster) bank {
	c.AddUser("alice", pki.Client)
	c.AddUser("bob", pki.Client)
	c.Run("credentials", "publish", "--dir", c.Dir) // It fails under rules 1, which need no owner to be known.
	b := bank{c, t, c.Client("admin", c.Voters...), c.Client("alice", c.Voters...), c.Client("bob", c.Voters...), c.AddBranch("branch", c.UserDir("alice")), nil}
	b.teller = c.ReaderAt("alice", b.branch)
	b.book(b.admin, ledger.Open{Account: 1, Issuing: true}, "")
	b.book(b.admin, ledger.Open{Account: 10, Count: 1500, Owner: "alice", Amount: 1000, From: 1}, "welcome")
	b.book(b.admin, ledger.Open{Account: 2000, Owner: "bob", Amount: 1000, From: 1}, "")
	return b
}

func startBank(t *testing.T, options testcluster.Options) bank {
	t.Parallel()
	return openBank(t, testcluster.Start(t, options))
}

func (b bank) book(by *client.Client, command ledger.Command, memo string) uint64 {
	b.t.Helper()
	booking, err := by.Book(b.Context(), command, memo)
	if err != nil || booking.Outcome.Code != ledger.OK {
		b.t.Fatalf("%s: %v, %v", ledger.Describe(command), booking.Outcome.Code, err)
	}
	return booking.Index
}

func (b bank) pay(count int) (last uint64) {
	for i := range count {
		last = b.book(b.alice, ledger.Transfer{From: 10, To: []uint64{11, 2000}[i%2], Amount: 1}, fmt.Sprint("bill ", i))
	}
	return last
}

// everything books each kind of movement. It opens and changes the three accounts from a number on.
func (b bank) everything(number uint64) {
	named := func(text string, c ledger.Command) ledger.Command {
		return ledger.Referenced{Reference: ledger.Reference{Text: fmt.Sprint(text, number)}, Command: c}
	}
	b.book(b.alice, named("expires", ledger.Hold{From: 11, To: 2000, Amount: 3, Timeout: time.Millisecond}), "")
	b.book(b.alice, named("posted", ledger.Hold{From: 10, To: 2000, Amount: 9, Timeout: time.Hour}), "")
	b.book(b.alice, ledger.Post{Hold: ledger.HoldID{Reference: fmt.Sprint("posted", number)}, Amount: 4}, "")
	b.book(b.alice, named("stays", ledger.Hold{From: 10, To: 11, Amount: 2, Timeout: time.Hour}), "")
	b.book(b.alice, ledger.Mandate{Account: 10, Name: "bob", Limit: 50}, "")
	b.book(b.bob, ledger.Legs{{From: 10, To: 2000, Amount: 7}, {From: 2000, To: 11, Amount: 1}}, "secret")
	b.book(b.alice, ledger.Legs{{From: 10, To: 2000, Amount: 1}, {From: 11, To: 2000, Amount: 1}}, "own legs")
	b.book(b.admin, ledger.Open{Account: number, Count: 3, Owner: "alice", Asset: "EUR", Issuing: true}, "")
	b.book(b.admin, ledger.Limit{Account: number, Credit: 70}, "")
	b.book(b.admin, ledger.Freeze{Account: number + 1, Frozen: true}, "")
	b.book(b.admin, ledger.Freeze{Account: number + 2, Frozen: true}, "")
	b.book(b.admin, ledger.Close{Account: number + 2}, "")
	b.pay(9)
}

func describe(m client.Movement) string {
	return fmt.Sprintln(m.Index, m.Hidden, m.Lined, m.Step, m.Balance, m.Held, m.Time, m.Entry.ID, m.Entry.Submitter, string(m.Entry.Attachment), string(m.Result))
}

// shown is all that a reader is told of an account.
func (b bank) shown(r *client.Reader, account uint64, fresh client.Freshness) (string, error) {
	var text strings.Builder
	balance, err := r.Balance(b.Context(), account, fresh)
	if err != nil {
		return "", err
	}
	page, err := r.History(b.Context(), client.HistoryQuery{Account: account, Limit: 1000, Memos: true}, fresh)
	if err != nil {
		return "", err
	}
	proved := []bool{balance.AllProved(), balance.Proved != nil, page.Proved != nil}
	for _, m := range page.Movements {
		text.WriteString(describe(m))
		proved = append(proved, m.Proved)
	}
	for _, since := range []client.Point{{}, {Time: page.Movements[len(page.Movements)/4].Time}} {
		s, err := r.Statement(b.Context(), client.StatementQuery{Account: account, Since: since}, fresh, func(m client.Movement) error {
			text.WriteString(describe(m))
			proved = append(proved, m.Proved)
			return nil
		})
		if err != nil {
			return "", err
		}
		fmt.Fprintln(&text, s.Opening, s.Closing, s.Held, s.Movements, s.Withheld)
		proved = append(proved, s.Proved, s.Branch == "")
	}
	if ofBranch := balance.Verified.Branch != ""; slices.Contains(proved, ofBranch) {
		return "", fmt.Errorf("the word of the branch %q is called proved, or a node's proof is not: %v", balance.Verified.Branch, proved)
	}
	return fmt.Sprintln(balance.Account, page.Account) + text.String(), nil
}

// awaitSame waits until the branch answers, which must then be as the voters do.
func (b bank) awaitSame(accounts ...uint64) {
	b.t.Helper()
	var fresh client.Freshness
	b.Await(func() (err error) {
		fresh, err = b.teller.Barrier(b.Context())
		return err
	})
	for _, account := range accounts {
		var got string
		b.Await(func() (err error) {
			got, err = b.shown(b.teller, account, fresh)
			return err
		})
		if want := logtest.Must(b.shown(b.alice.Reader, account, fresh)); got != want {
			b.t.Errorf("of account %d the branch shows\n%s\nand the voters\n%s", account, got, want)
		}
	}
}

func TestABranchAnswersAsTheVotersDoAndGoesOnWithoutThem(t *testing.T) {
	b := startBank(t, testcluster.Options{Learners: 1})
	b.everything(3000)
	b.branch.Start()
	b.awaitSame(10, 11, 1509, 3000, 3001, 3002)
	b.everything(4000)
	b.awaitSame(10, 11, 4000, 4001, 4002)
	if copies := strings.Count(b.branch.Log(), "copying the accounts"); copies != 1 {
		t.Errorf("it has copied the accounts %d times", copies)
	}
	before := logtest.Must(b.shown(b.teller, 10, client.Freshness{}))
	for _, n := range append(b.Learners, b.Voters...) {
		n.Kill()
	}
	if after, err := b.shown(b.teller, 10, client.Freshness{}); after != before {
		t.Errorf("cut off, it shows %s: %v", after, err)
	}
	at := []string{"--stale", "--branch", b.branch.Address, "--connection", b.UserDir("alice")}
	for want, read := range map[string][]string{"Not proved: this is the word of your branch": {"balance", "10"}, "own legs": {"history", "10"}, "welcome": {"statement", "10"}} {
		if out := b.MustRun(append(read, at...)...); !strings.Contains(out, want) {
			t.Errorf("%v printed %s", read, out)
		}
	}
	for _, fresh := range []client.Freshness{barrier, {MaxStaleness: time.Millisecond}} {
		if got, err := b.teller.Balance(b.Context(), 10, fresh); !errors.Is(err, client.ErrUnavailable) {
			t.Errorf("cut off, a read with %+v gives %+v, %v", fresh, got, err)
		}
	}
}

func TestNoCommandCallsABranchsWordProved(t *testing.T) {
	b := startBank(t, testcluster.Options{})
	b.branch.Start()
	before := fmt.Sprint("index:", b.pay(2))
	b.awaitSame(10)
	claim := regexp.MustCompile(`Proved|proved": ?(true|\{)|confirmed": ?true|[, ]true[, ]`)
	for _, read := range []string{"balance 10", "balance 10 --json", "balance 10 --before " + before, "balance 10 --json --before " + before, "history 10", "history 10 --json", "statement 10"} {
		out := b.Run(append(strings.Fields(read), "--branch", b.branch.Address, "--connection", b.UserDir("alice"))...)
		if said := out.Stdout + out.Stderr; out.Code != 0 || !strings.Contains(said, b.branch.Address) || claim.MatchString(said) {
			t.Errorf("%s exits %d with:\n%s", read, out.Code, said)
		}
	}
}

func TestAProvedBalanceAfterAReceiptWorksAtABranch(t *testing.T) {
	b := startBank(t, testcluster.Options{})
	b.branch.Start()
	paid := b.pay(1)
	b.awaitSame(10)
	if got, err := b.teller.ProvedBalance(b.Context(), 10, client.Freshness{MinIndex: paid + 1}); err != nil || got.Balance != 999 {
		t.Errorf("got %d, %v", got.Balance, err)
	}
}

func TestABranchSaysWhatItCannotAnswer(t *testing.T) {
	b := startBank(t, testcluster.Options{})
	b.branch.Start("--no-memos")
	b.Await(func() error {
		_, err := b.shown(b.teller, 10, barrier)
		return err
	})
	at := []string{"--stale", "--branch", b.branch.Address, "--connection", b.UserDir("alice")}
	if out := b.MustRun(append([]string{"statement", "10"}, at...)...); !strings.Contains(out, "7 bytes, not at this branch") {
		t.Errorf("without memos, the statement is %s", out)
	}
	for account, want := range map[uint64]error{2000: client.ErrDenied, 5: client.ErrNotFound} { // A branch's refusal is put to a voter.
		if _, err := b.teller.Balance(b.Context(), account, client.Freshness{}); !errors.Is(err, want) {
			t.Errorf("account %d: %v", account, err)
		}
	}
	b.MustFail(1, append([]string{"statement", "10", "--json"}, at...), "keeps no proofs")
	b.MustFail(3, append([]string{"find", "mandate", "10", "bob"}, at...), "ask a learner")
	b.MustFail(3, append([]string{"accounts", "--timeout", "1h"}, at...), "ask a learner") // It does not ask again until then.
	b.MustFail(3, []string{"balance", "2000", "--stale", "--branch", b.branch.Address, "--connection", b.UserDir("bob")}, "or a branch of bob")

	// What takes a proof, a reader that lists the branch gets elsewhere.
	settings := b.ClientConfig("alice")
	settings.Branches = []string{b.branch.Address}
	roaming, file := logtest.Must(client.NewReader(settings)), new(bytes.Buffer)
	defer roaming.Close()
	for _, err := range b.teller.Movements(b.Context(), []uint64{10}, 0) {
		if !errors.Is(err, client.ErrInvalid) || !strings.Contains(err.Error(), "keeps no proofs") {
			t.Errorf("the movements at a branch alone: %v", err)
		}
		break
	}
	for _, err := range roaming.Movements(b.Context(), []uint64{10}, 0) {
		testkit.Must(t, err)
		break
	}
	if _, err := roaming.Balance(b.Context(), 5, client.Freshness{}); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("an account that is not open: %v", err)
	}
	logtest.Must(roaming.Statement(b.Context(), client.StatementQuery{Account: 10, Proof: file}, client.Freshness{}, nil))
	logtest.Must(client.CheckStatement(b.Genesis, file, nil))

	for user, want := range map[string]string{"alice": `"balance":"1000"`, "bob": "answers nobody else", "admin": "answers nobody else"} {
		if got := b.post(user, "/tally.v1.LedgerService/GetBalance", `{"account": 10}`); !strings.Contains(strings.ReplaceAll(got, `": "`, `":"`), want) {
			t.Errorf("%s is told %s", user, got)
		}
	}
	b.MustFail(1, []string{"branch", "--data", b.branch.DataDir, "--listen", "127.0.0.1:0", "--connection", b.UserDir("alice")}, "another branch is using")
	b.branch.Stop()
	b.MustFail(1, []string{"branch", "--data", b.branch.DataDir, "--listen", "127.0.0.1:0", "--connection", b.UserDir("bob")}, `the accounts of "alice"`)
}

// post calls the branch as curl does with a pinned key.
func (b bank) post(user, path, body string) string {
	settings := b.ClientConfig(user).Credentials.ClientConfig()
	settings.VerifyConnection = nil
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: settings}}
	defer web.CloseIdleConnections()
	request := logtest.Must(http.NewRequestWithContext(b.Context(), http.MethodPost, "https://"+b.branch.Address+path, strings.NewReader(body)))
	request.Header.Set("Content-Type", "application/json")
	response, err := web.Do(request)
	testkit.Must(b.t, err)
	defer response.Body.Close()
	return string(logtest.Must(io.ReadAll(response.Body)))
}

func TestABranchMovesOnAndResumesWithoutCopyingAgain(t *testing.T) {
	b := startBank(t, testcluster.Options{Learners: 2})
	b.branch.Start("--learner", b.Learners[0].Address)
	b.awaitSame(10)
	next := b.AddNode("c2", pki.Voter)
	next.Start()
	for _, fault := range []func(){
		b.Learners[0].Kill,
		func() { b.MustRun("replace", "c", "--with", next.Address) },
		func() { b.branch.Kill(); b.pay(3); b.branch.Start() },
	} {
		b.pay(3)
		fault()
		b.pay(3)
		b.awaitSame(10)
	}
	b.Learners[1].Kill()
	b.pay(1)
	b.awaitSame(10) // from a voter
	b.Learners[1].Start()
	b.Await(func() error {
		if b.pay(1); b.Learners[1].Status().GetTraffic().GetBudgets()[0].GetBiggestHolder() != "alice" {
			return errors.New("the branch has not gone back to a learner")
		}
		return nil
	})
	if copies := strings.Count(b.branch.Log(), "copying the accounts"); copies != 1 {
		t.Errorf("it has copied the accounts %d times", copies)
	}
}

func TestARestoredBranchNeverShowsLessThanItDid(t *testing.T) {
	b := startBank(t, testcluster.Options{})
	b.branch.Start()
	b.awaitSame(10)
	b.branch.Kill()
	putBack := testcluster.RawCopy(t, b.branch.DataDir)
	b.branch.Start()
	b.pay(1)
	b.awaitSame(10)
	b.branch.Kill()
	for _, n := range b.Voters {
		n.Stop()
	}
	putBack()
	b.branch.Start()
	b.Await(func() error {
		got, err := b.teller.Balance(b.Context(), 10, client.Freshness{})
		if err == nil {
			t.Fatalf("it shows %+v", got)
		} else if strings.Contains(err.Error(), "has not reached the voters") {
			return nil
		}
		return err
	})
	b.branch.Kill()
	b.branch.Start("--trust-disk")
	b.Await(func() error {
		_, err := b.teller.Balance(b.Context(), 10, client.Freshness{})
		return err
	})

	b.branch.Kill()
	path := filepath.Join(b.branch.DataDir, books.File)
	thousand := []byte{0, 0, 0, 0, 0, 0, 3, 0xe8, 0, 0, 0, 0, 0, 0, 0, 0}
	testkit.Must(t, os.WriteFile(path, bytes.ReplaceAll(logtest.Must(os.ReadFile(path)), thousand, append([]byte{1}, thousand[1:]...)), 0o600))
	b.branch.Start("--trust-disk")
	b.Await(func() error {
		got, err := b.teller.Balance(b.Context(), 10, client.Freshness{})
		if err == nil {
			t.Fatalf("with a flipped bit it shows %+v", got)
		} else if strings.Contains(err.Error(), "is damaged") {
			return nil
		}
		return err
	})
}

func TestABranchWhoseFileGoesBackOrIsWreckedMendsItself(t *testing.T) {
	b := startBank(t, testcluster.Options{})
	b.branch.Start()
	b.awaitSame(10)
	path := filepath.Join(b.branch.DataDir, books.File)
	older := logtest.Must(os.ReadFile(path))
	b.pay(3)
	b.awaitSame(10)
	testkit.Must(t, os.WriteFile(path, older, 0o600))
	b.awaitSame(10, 11)

	b.branch.Kill()
	testkit.Must(t, os.WriteFile(path, []byte("wrecked"), 0o600))
	b.branch.Start()
	b.awaitSame(10, 11)
	if kept := logtest.Must(filepath.Glob(path + ".damaged-*")); len(kept) != 2 {
		t.Errorf("it has set aside %v", kept)
	}
}

func TestABranchIsWholeAfterTheNodesHavePrunedWhatItMissed(t *testing.T) {
	t.Parallel()
	archive := t.TempDir()
	c := testcluster.New(t, testcluster.Options{Args: []string{"--archive", archive, "--retain", "1MiB"}})
	c.MustRun("archive", "init", archive, "--genesis", filepath.Join(c.Dir, "genesis.json"))
	for _, n := range c.Voters {
		n.Start()
	}
	b := openBank(t, c)
	b.branch.Start()
	b.awaitSame(10)
	b.branch.Kill()
	b.everything(3000)
	c.Prune(b.pay(1)+1, c.Voters...)

	testkit.Must(t, os.Rename(archive, archive+".away"))
	b.branch.Start()
	want := logtest.Must(b.alice.Balance(b.Context(), 10, barrier))
	b.Await(func() error {
		got, err := b.teller.Balance(b.Context(), 10, client.Freshness{})
		if err == nil && got.Account != want.Account {
			t.Fatalf("it shows %+v, want %+v", got, want)
		}
		return err
	})
	if page, err := b.teller.History(b.Context(), client.HistoryQuery{Account: 10}, client.Freshness{}); !errors.Is(err, client.ErrPruned) {
		t.Errorf("while the archive is away, its history has %d movements: %v", len(page.Movements), err)
	}
	testkit.Must(t, os.Rename(archive+".away", archive))
	b.awaitSame(10, 11, 3000, 3002)
}

func TestAnOwnerFromBeforeTheUpgradeGetsAWholeBranch(t *testing.T) {
	t.Parallel()
	for name, options := range map[string]testcluster.Options{"rules 3": {ThirdRules: true}, "rules 1": {Unswitched: true}} {
		t.Run(name, func(t *testing.T) {
			b := startBank(t, options)
			b.pay(5)
			b.branch.Start()
			b.MustRun("upgrade", "finish")
			b.everything(3000)
			b.awaitSame(1509)
			b.pay(20) // so that a time has movements before it
			b.awaitSame(10, 11)
		})
	}
}

func TestAnEnrolledOwnerReadsFromItsBranchWhileThatIsCutOff(t *testing.T) {
	b := startBank(t, testcluster.Options{})
	b.MustRun("credentials", "delegate", "--dir", b.Dir)
	carol := b.JoinUser("carol", pki.Client)
	b.book(b.admin, ledger.Open{Account: 5, Owner: "carol", ToBeInvited: true, Amount: 77, From: 1}, "")
	office := b.AddBranch("office", carol)
	office.Start()
	b.Await(func() error {
		if !strings.Contains(office.Log(), "the branch is ready") {
			return errors.New("it is not ready")
		}
		return nil
	})
	for _, n := range b.Voters {
		n.Kill()
	}
	if out := b.MustRun("balance", "5", "--stale", "--branch", office.Address, "--connection", carol); !strings.Contains(out, "77") {
		t.Errorf("it printed %s", out)
	}
}
