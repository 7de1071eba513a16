//go:build linux

package postgres_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"tally/client"
	"tally/internal/base/child"
	"tally/internal/ops/postgres/pgtest"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
)

type office struct {
	*testcluster.Cluster
	t                 testing.TB
	db                *pgtest.Server
	admin, alice, bob *client.Client
}

func startOffice(t testing.TB, options testcluster.Options) office {
	db := pgtest.Start(t)
	options.Clients = []string{"alice", "bob"}
	c := testcluster.Start(t, options)
	return office{c, t, db, c.Client("admin"), c.Client("alice"), c.Client("bob")}
}

func (o office) book(by *client.Client, command ledger.Command, memo string) uint64 {
	o.t.Helper()
	booking, err := by.Book(o.Context(), command, memo)
	if err != nil || booking.Outcome.Code != ledger.OK {
		o.t.Fatalf("%s: %v, %v", ledger.Describe(command), booking.Outcome.Code, err)
	}
	return booking.Index
}

// pay sends transfers among so many of the admin's accounts from 1000 on.
func (o office) pay(count int, accounts uint64, memo string) {
	var saved sync.WaitGroup
	defer saved.Wait()
	inFlight := make(chan struct{}, 1024)
	for range count {
		inFlight <- struct{}{}
		from := rand.Uint64N(accounts)
		command := client.LedgerCommand(ledger.Transfer{From: 1000 + from, To: 1000 + (from+1+rand.Uint64N(accounts-1))%accounts, Amount: 1 + rand.Int64N(9)}, memo)
		saved.Add(1)
		done := func(_ client.Receipt, err error) {
			defer saved.Done()
			if <-inFlight; err != nil {
				o.t.Error(err)
			}
		}
		if err := o.admin.SubmitAsync(o.t.Context(), command, done); err != nil {
			done(client.Receipt{}, err)
		}
	}
}

func (o office) export(user string, flags ...string) []string {
	return append([]string{"export", "postgres", o.db.URL, "--connection", o.UserDir(user), "--timeout", "2m"}, flags...)
}

// ask gives the rows of a query as text.
func (o office) ask(query string) string {
	conn := o.db.Connect()
	defer conn.Close(o.Context())
	results, err := conn.PgConn().Exec(o.Context(), "SET search_path = tally;"+query).ReadAll()
	if err != nil {
		return err.Error()
	}
	return fmt.Sprintf("%s", results[len(results)-1].Rows)
}

func (o office) want(query, want string) {
	o.t.Helper()
	if got := o.ask(query); got != want {
		o.t.Errorf("%s\ngives %s\nwant  %s", query, got, want)
	}
}

func (o office) exportLog() string { return filepath.Join(o.Dir, "export.log") }

// follow starts an export of the admin's that has no end.
func (o office) follow(flags ...string) *child.Process {
	p := logtest.Must(child.Start(o.exportLog(), o.export("admin", flags...)...))
	o.t.Cleanup(func() { _ = p.Stop() })
	return p
}

// await waits until a query gives true.
func (o office) await(query string) {
	o.t.Helper()
	o.Await(func() error {
		if got := o.ask(query); got != "[[t]]" {
			return fmt.Errorf("%s gives %s; the export says %s", query, got, child.LogTail(o.exportLog(), 3))
		}
		return nil
	})
}

// wantWhole holds a schema against the accounts that the cluster proves.
func (o office) wantWhole(schema string, r *client.Client) {
	o.t.Helper()
	var accounts []string
	for page, err := range r.Accounts(o.Context(), client.AccountsQuery{}, client.Freshness{Barrier: true}) {
		testkit.Must(o.t, err)
		for _, a := range page.Accounts {
			accounts = append(accounts, fmt.Sprint([]any{a.Number, a.Owner, a.Asset, a.Issuing, a.Credit, a.Frozen, a.Closed, a.Balance, a.Held, a.Last, a.Balance}))
		}
	}
	o.want(`SET search_path = `+schema+`; SELECT account, owner, asset, issuing::text, credit, frozen::text, closed::text, balance, held, last_entry,
		(SELECT sum(amount) FROM postings p WHERE p.account = b.account) FROM balances b ORDER BY opened, account`, fmt.Sprint(accounts))
}

func named(text string, c ledger.Command) ledger.Command {
	return ledger.Referenced{Reference: ledger.Reference{Text: text}, Command: c}
}

func TestTheDocsQueriesAnswerFromAnExport(t *testing.T) {
	t.Parallel()
	o := startOffice(t, testcluster.Options{})
	const odd = "'); DROP TABLE entries; --\n\\.\n\\N\t€"
	o.book(o.admin, ledger.Open{Account: math.MaxUint64, Issuing: true, Asset: "EUR"}, "\x00")
	o.book(o.admin, ledger.Open{Account: 100, Count: 2, Owner: "alice", Asset: "EUR", Amount: 10000, From: math.MaxUint64}, "\xff")
	o.book(o.bob, ledger.Open{Account: 200, Asset: "EUR"}, "")
	o.book(o.admin, ledger.Limit{Account: 100, Credit: 5000}, "")
	o.book(o.alice, named("rent", ledger.Transfer{From: 100, To: 200, Amount: 12000}), odd)
	o.book(o.alice, named("hotel", ledger.Hold{From: 100, To: 200, Amount: 90, Timeout: time.Hour}), "")
	o.MustRun(o.export("admin", "--until", "now")...)
	o.MustRun(o.export("alice", "--until", "now", "--schema", `alice's "own"`)...)
	midnight := time.Now()
	o.Await(func() error {
		if found := logtest.Must(o.admin.AwaitResult(o.Context(), o.book(o.admin, ledger.Freeze{Account: 200}, ""))); found.Stamp.Time <= midnight.UnixMilli() {
			return fmt.Errorf("the log's time is %d", found.Stamp.Time)
		}
		return nil
	})
	o.book(o.alice, ledger.Post{Hold: ledger.HoldID{Reference: "hotel"}, Amount: 70}, "")
	o.book(o.bob, ledger.Legs{{From: 200, To: 100, Amount: 1}, {From: 200, To: 100, Amount: 2}}, "secret")
	o.book(o.alice, ledger.Open{Account: 102}, "")
	o.book(o.admin, ledger.Freeze{Account: 102, Frozen: true}, "")
	o.book(o.admin, ledger.Close{Account: 102}, "")
	o.book(o.admin, ledger.Freeze{Account: 101, Frozen: true}, "")
	logtest.Must(o.bob.Submit(o.Context(), client.Command{ID: client.NewID(), Data: named("a\x00\xff", ledger.Close{Account: 100}).Encode()}))
	o.MustRun(o.export("admin", "--until", midnight.Format(time.RFC3339Nano))...)
	o.want(`SELECT held FROM balances WHERE account = 100`, "[[90]]")
	o.MustRun(o.export("admin", "--until", "now")...)
	o.MustRun(o.export("alice", "--until", "now", "--schema", `alice's "own"`)...)

	dates := strings.NewReplacer("current_date", midnight.Format("'"+time.RFC3339Nano+"'"), "2027-01-01", "2000-01-01", "2027-02-01", "3000-01-01")
	queries := regexp.MustCompile("(?s)```sql\n(.*?);\n```").FindAllStringSubmatch(string(logtest.Must(os.ReadFile("../../../docs/export.md"))), -1)
	answers := [][2]string{
		{"a, b", "[[-2000 90]]"},
		{"a, b, c, d, e", "[[alice bob 12000 EUR rent] [alice bob 70 EUR hotel] [bob alice 1 EUR ] [bob alice 2 EUR ]]"},
		{"a, b, c, d", "[[100 200 12000 " + odd + "]]"},
		{"a, b, c", "[[admin EUR -20000] [alice  0] [alice EUR 7933] [bob EUR 12067]]"},
	}
	for i := range max(len(queries), len(answers)) {
		o.want(fmt.Sprintf("SELECT %s FROM (%s) q(%[1]s)", answers[i][0], dates.Replace(queries[i][1])), answers[i][1])
	}
	o.want(`SELECT attachment FROM entries WHERE attachment IS NOT NULL ORDER BY entry`, `[[\x00] [\xff]]`)
	o.want(`SELECT kind, outcome, reference FROM entries WHERE outcome <> 'ok'`, "[[close invalid a\uFFFD\uFFFD]]")
	o.wantWhole("tally", o.admin)
	const own = `"alice's ""own"""`
	o.wantWhole(own, o.alice)
	o.want(`SELECT count(*) FILTER (WHERE submitter = 'bob' OR memo = 'secret'), count(*) FILTER (WHERE kind = 'hidden') FROM `+own+`.entries`, "[[0 1]]")
	o.want(`SELECT DISTINCT account FROM `+own+`.postings ORDER BY 1`, "[[100] [101] [102]]")

	o.MustFail(2, o.export("admin", "--until", "now", "--schema", "$user"), "the user's name")
	o.MustFail(1, o.export("alice"), `it holds all accounts, and this credential reads the accounts of "alice"`)
	o.ask(`UPDATE export_position SET cluster = translate(cluster, '0123456789abcdef', '123456789abcdef0')`)
	o.MustFail(1, o.export("admin"), "another cluster")
}

func TestEachRowIsThereOnceThroughKillsOfEitherSide(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	o := startOffice(t, testcluster.Options{})
	o.book(o.admin, ledger.Open{Account: 1000, Count: 50, Issuing: true}, "")
	export := o.follow()
	for _, fault := range []func(){
		func() { export.Signal(syscall.SIGKILL); _ = export.Wait() },
		func() { o.db.Crash(); o.db.Restart() },
		func() { o.ask(`SELECT pg_terminate_backend(pid) FROM pg_locks WHERE NOT granted`) },
		o.Voters[0].Kill,
	} {
		o.await(fmt.Sprint(`SELECT next_entry >= `, logtest.Must(o.admin.Barrier(o.Context())).MinIndex, ` FROM export_position`))
		// The fault comes while a transaction has copied its entries, and not its postings.
		locker := o.db.Connect()
		logtest.Must(locker.Exec(o.Context(), `BEGIN; LOCK tally.postings IN SHARE MODE`))
		o.pay(1500, 50, strings.Repeat("m", 2000))
		o.await(`SELECT count(*) > 0 FROM pg_locks WHERE NOT granted AND mode = 'RowExclusiveLock'`)
		fault()
		_ = locker.Close(o.Context())
		select {
		case <-export.Done():
			o.await(`SELECT count(*) = 0 FROM pg_locks WHERE locktype = 'advisory'`)
			testkit.WantMessage(t, export.Wait(), "killed")
			export = o.follow()
		default:
		}
		o.want(`SELECT count(*) = min(next_entry), max(entry) < min(next_entry), (SELECT sum(amount) FROM postings) FROM entries, export_position`, "[[t t 0]]")
	}
	o.await(`SELECT count(*) = 50 + 2 * 4 * 1500 FROM postings`)
	o.MustFail(3, o.export("admin"), "another export")
	testkit.Must(t, export.Stop())
	o.wantWhole("tally", o.admin)
}

func TestAnExportWaitsOutAnIndexThatIsBeingMade(t *testing.T) {
	t.Parallel()
	o := startOffice(t, testcluster.Options{})
	o.MustRun(o.export("admin", "--until", "0")...)
	o.book(o.admin, ledger.Open{Account: 1}, "")
	locker := o.db.Connect()
	logtest.Must(locker.Exec(o.Context(), `BEGIN; CREATE INDEX ON tally.entries (reference)`))
	log, args := o.exportLog(), o.export("admin", "--until", "now")
	args[2] += "&lock_timeout=200ms"
	export := logtest.Must(child.Start(log, args...))
	t.Cleanup(func() { _ = export.Stop() })
	awaitSaid := func(text string) (said string) {
		o.Await(func() error {
			if said = string(child.LogTail(log, 1000)); !strings.Contains(said, text) {
				return fmt.Errorf("the export says %s", said)
			}
			return nil
		})
		return said
	}
	if said := awaitSaid("SQLSTATE"); !strings.Contains(said, "Trying again") {
		t.Fatalf("the export says %s", said)
	}
	testkit.Must(t, locker.Close(o.Context()))
	if said := awaitSaid("has all that you may read"); strings.Count(said, "has the first 0 entries") != 1 {
		t.Errorf("the export says %s", said)
	}
	o.wantWhole("tally", o.admin)
}

func TestAnIndexIsMadeBetweenTwoTransactionsOfAnExport(t *testing.T) {
	t.Parallel()
	o := startOffice(t, testcluster.Options{})
	o.MustRun(o.export("admin", "--until", "now")...)
	export := o.follow("--connections", "4")

	// An earlier transaction is held up before it has locked the entries, and a later one has locked them.
	locker, indexer := o.db.Connect(), o.db.Connect()
	defer indexer.Close(o.Context())
	logtest.Must(locker.Exec(o.Context(), `BEGIN; LOCK tally.accounts IN SHARE MODE`))
	o.book(o.admin, ledger.Open{Account: 1000, Count: 2, Issuing: true}, "")
	o.await(`SELECT count(*) > 0 FROM pg_locks WHERE relation = 'accounts'::regclass AND NOT granted`)
	last := o.book(o.admin, ledger.Transfer{From: 1000, To: 1001, Amount: 1}, "")
	o.await(`SELECT count(*) > 0 FROM pg_locks JOIN pg_stat_activity USING (pid)
		WHERE relation = 'entries'::regclass AND mode = 'RowExclusiveLock' AND granted AND backend_type = 'client backend' AND clock_timestamp() - xact_start > '1s'`)
	made := make(chan error, 1)
	go func() {
		_, err := indexer.Exec(o.Context(), `CREATE INDEX ON tally.entries (reference)`)
		made <- err
	}()
	o.await(`SELECT count(*) > 0 FROM pg_locks WHERE relation = 'entries'::regclass AND mode = 'ShareLock' AND NOT granted`)
	testkit.Must(t, locker.Close(o.Context()))

	testkit.Must(t, <-made)
	o.await(fmt.Sprint(`SELECT next_entry > `, last, ` FROM export_position`))
	testkit.Must(t, export.Stop())
	if said := string(child.LogTail(o.exportLog(), 1000)); strings.Contains(said, "Trying again") {
		t.Errorf("the export says %s", said)
	}
	o.wantWhole("tally", o.admin)
}

func TestATriggerSeesAllEarlierRows(t *testing.T) {
	t.Parallel()
	o := startOffice(t, testcluster.Options{})
	o.MustRun(o.export("admin", "--until", "now")...)
	o.ask(`CREATE TABLE received (owner text, amount bigint);
		CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$
			BEGIN INSERT INTO received SELECT owner, NEW.amount FROM accounts WHERE account = NEW.account; RETURN NULL; END $$;
		CREATE TRIGGER note AFTER INSERT ON postings FOR EACH ROW WHEN (NEW.amount > 0) EXECUTE FUNCTION note()`)
	export := o.follow("--connections", "16") // Each of the voters' few entries between the two commands may take one.

	// The transaction that opens the accounts is held up, and the one with their payment has gone as far as it can.
	locker := o.db.Connect()
	logtest.Must(locker.Exec(o.Context(), `BEGIN; INSERT INTO tally.accounts VALUES (1000, '', '', false, 0)`))
	o.book(o.admin, ledger.Open{Account: 1000, Count: 2, Issuing: true}, "")
	o.await(`SELECT count(*) > 0 FROM pg_locks WHERE locktype = 'transactionid' AND NOT granted`)
	last := o.book(o.admin, ledger.Transfer{From: 1000, To: 1001, Amount: 7}, "")
	o.await(`SELECT count(*) > 0 FROM pg_locks waits JOIN pg_locks holds USING (pid)
		WHERE waits.locktype = 'advisory' AND NOT waits.granted AND holds.relation = 'postings'::regclass`)
	testkit.Must(t, locker.Close(o.Context()))

	o.await(fmt.Sprint(`SELECT next_entry > `, last, ` FROM export_position`))
	testkit.Must(t, export.Stop())
	o.want(`SELECT * FROM received`, "[[admin 7]]")
	o.wantWhole("tally", o.admin)
}

func TestPostingsFromBeforeTheSwitchGetTheirBalances(t *testing.T) {
	t.Parallel()
	o := startOffice(t, testcluster.Options{Unswitched: true})
	o.book(o.admin, ledger.Open{Account: math.MaxUint64, Issuing: true}, "")
	o.book(o.admin, ledger.Open{Account: 10, Count: 3, Owner: "alice", Amount: 50, From: math.MaxUint64}, "")
	for range 2 {
		o.MustRun(o.export("admin", "--until", fmt.Sprint(o.book(o.alice, ledger.Transfer{From: 11, To: math.MaxUint64, Amount: 7}, "")+1))...)
	}
	o.MustRun("upgrade", "finish")
	o.book(o.alice, ledger.Transfer{From: 10, To: 12, Amount: 1}, "")
	o.MustRun(o.export("admin", "--until", "now")...)
	o.MustRun(o.export("alice", "--until", "now", "--schema", "own")...)
	o.wantWhole("tally", o.admin)
	o.wantWhole("own", o.alice)
}
