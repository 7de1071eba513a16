package cli_test

import (
	"encoding/csv"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"tally/client"
	"tally/internal/testing/kit/testcluster"
	"tally/verify"
)

// session runs client commands against one cluster.
type session struct {
	*testcluster.Cluster
	t   *testing.T
	dir string
}

func startSession(t *testing.T, options testcluster.Options) session {
	t.Helper()
	testcluster.Parallel(t)
	return startAlone(t, options)
}

// startAlone is for a test of one of the product's own limits of time. No other test of the package runs beside it.
func startAlone(t *testing.T, options testcluster.Options) session {
	t.Helper()
	s := session{testcluster.Start(t, options), t, t.TempDir()}
	s.MustRun("open", "1", "--issuing")
	return s
}

// want runs a command, and checks its exit code and that it prints some text.
func (s session) want(code int, text string, args ...string) string {
	s.t.Helper()
	out := s.Run(args...)
	if all := out.Stdout + out.Stderr; out.Code != code || !strings.Contains(all, text) {
		s.t.Fatalf("tally %q: exit code %d, want %d and %q in:\n%s", args, out.Code, code, text, all)
	}
	return out.Stdout
}

func (s session) field(name string, args ...string) string {
	s.t.Helper()
	var fields map[string]json.RawMessage
	if err := json.Unmarshal([]byte(s.want(0, "", append(args, "--json")...)), &fields); err != nil {
		s.t.Fatal(err)
	}
	return strings.Trim(string(fields[name]), `"`)
}

func (s session) write(name, text string) string {
	s.t.Helper()
	path := filepath.Join(s.dir, name)
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		s.t.Fatal(err)
	}
	return path
}

func (s session) read(path string) string {
	s.t.Helper()
	text, err := os.ReadFile(path)
	if err != nil {
		s.t.Fatal(err)
	}
	return string(text)
}

func TestSubmitAndReadCommands(t *testing.T) {
	s := startSession(t, testcluster.Options{Learners: 1, Clients: []string{"alice"}})
	s.want(0, "open 2 for alice with 100 from 1", "open", "2", "--owner", "alice", "--amount", "100", "--from", "1")
	id := strings.TrimSpace(s.MustRun("id"))
	pay := []string{"transfer", "2", "1", "30", "--id", id, "--memo", "rent", "--connection", s.UserDir("alice")}
	index := s.field("index", pay...)
	if again, found := s.field("index", pay...), s.field("index", "lookup", id); again != index || found != index || s.field("balance", "balance", "2") != "70" {
		t.Errorf("index %s, %s on a second run and %s by id", index, again, found)
	}
	s.want(0, "rent", "entry", index)
	s.want(0, "tally history 2 --start", "history", "2", "--limit", "1")
	s.want(0, "transfer 30 from 2 to 1", "tail", "--from", index, "--until", s.next(index))
	s.want(0, "Verified", "prove", "inclusion", index)
	s.want(0, "Verified", "prove", "consistency", "2", "--root", s.field("old_root", "prove", "consistency", "2"))
	s.want(0, "end of day", "submit", "end of day")

	s.want(1, "already used", "transfer", "2", "1", "31", "--id", id)
	s.want(1, "permission denied", "balance", "1", "--connection", s.UserDir("alice"))
	s.want(1, "over the limit", "submit", "--file", s.write("large", strings.Repeat("x", verify.MaxPayload+1)))
	s.want(2, "AMOUNT", "transfer", "2", "1", "1.50")
	s.want(2, "UUID", "transfer", "2", "1", "1", "--id", "")
	s.want(4, "overdraft", "transfer", "2", "1", "71", "--connection", s.UserDir("alice"))
	s.want(4, "not open", "balance", "9")
	s.want(5, "not found", "lookup", client.NewID().String())
	s.want(6, "have root", "prove", "consistency", "2", "--root", verify.Hash{}.String())
	s.want(5, "tally lookup", "submit", "early", "--id", verify.NewID(time.Now().Add(time.Hour).UnixMilli(), [10]byte{}).String())

	for _, voter := range s.Voters {
		voter.Kill()
	}
	s.want(3, "reached no voter", "submit", "lost", "--timeout", "300ms")
	s.want(3, "--stale", "balance", "2", "--timeout", "300ms")
	s.want(0, "70", "balance", "2", "--stale")
}

func TestPaddedNumbersAreDecimal(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "010", "--issuing")
	s.want(0, "open 20 to 29 with 100 from 10", "open", "020", "--count", "010", "--amount", "0100", "--from", "010")
}

func TestAStatementProvesItsBalancesAndOverwritesNothingUnasked(t *testing.T) {
	testcluster.Simulate(t, func(t *testing.T) {
		s := startSession(t, testcluster.Options{})
		s.MustRun("open", "2", "--amount", "7", "--from", "1")
		last, path := s.field("index", "transfer", "1", "2", "5", "--memo", "x;=1+1"), filepath.Join(s.dir, "statement.json")
		s.want(0, "balance of 0, that leaves 12", "statement", "2", "--output", path)
		s.want(1, "--overwrite", "statement", "2", "--output", path, "--since", last)
		s.want(2, "end its name in .csv", "statement", "2", "--output", path+".xlsx")
		s.want(2, "write a date as 2025-01-05", "statement", "2", "--since", "20250105")
		s.want(2, "the next day", "statement", "2", "--since", "2025-01-05", "--until", "2025-01-05")
		s.want(0, "balance of 0, that leaves 12", "verify", path)
		s.MustRun("statement", "2", "--output", path, "--since", last, "--overwrite")
		s.want(0, "balance of 7, that leaves 12", "verify", path)
		s.want(0, `"x;'=1+1"`, "statement", "2")
		s.want(0, "has 0 movements", "statement", "2", "--since", s.field("index", "submit", "after its movements"), "--output", filepath.Join(s.dir, "none.csv"))
		s.want(0, "balance of 7", "balance", "2", "--before", last)
		s.want(4, "not open", "balance", "2", "--before", "2020-01-01")
		s.want(1, "has not come yet", "balance", "2", "--before", "2999-01-01")
		s.want(3, "has not come yet", "balance", "2", "--before", time.Now().Add(time.Hour).Format(time.RFC3339), "--timeout", "3s")
	})
}

func TestAReceiptReplacesOnlyItsOwn(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	receipt, notes := filepath.Join(s.dir, "receipt.json"), s.write("notes", "keep me")
	first := []string{"open", "2", "--id", client.NewID().String(), "--receipt", receipt}
	index := s.field("index", first...)
	s.MustRun(first...)
	s.MustRun("entry", index, "--receipt", receipt)
	kept := s.read(receipt)
	for _, path := range []string{receipt, notes, s.dir} {
		s.want(1, "nothing was sent", "transfer", "1", "2", "5", "--receipt", path)
		s.want(1, "not this entry's receipt", "entry", "0", "--receipt", path)
	}
	if s.read(receipt) != kept || s.read(notes) != "keep me" || s.field("balance", "balance", "2") != "0" {
		t.Error("a refused command changed a file or a balance")
	}
}

func (s session) next(index string) string {
	var n uint64
	_, _ = fmt.Sscan(index, &n)
	return fmt.Sprint(n + 1)
}

func TestReceiptsAndStatementsVerifyOffline(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	const memo = "=cmd|' /c calc'!A0\x1b[2J\r\n,\"x\""
	receipt, proved, statement := s.write("receipt.json", ""), s.write("proved.json", ""), s.write("statement.json", "")
	s.MustRun("open", "2")
	s.MustRun("transfer", "1", "2", "40", "--memo", memo, "--receipt", receipt)
	index := s.field("index", "transfer", "2", "1", "15")

	// The membership moves on, and then the cluster goes away.
	s.Voters[0].Kill()
	s.Voters[0].LoseMark()
	s.Voters[0].Start()
	s.Voters[0].AwaitReady()
	s.MustRun("prove", "result", index, "--receipt", proved)
	s.MustRun("statement", "2", "--output", statement)
	rows, err := csv.NewReader(strings.NewReader(s.MustRun("statement", "2"))).ReadAll()
	if err != nil || len(rows) != 4 || !strings.HasPrefix(rows[2][6], `'=cmd`) || rows[3][4] != "-15" || rows[3][5] != "25" {
		t.Errorf("the CSV: %.60q, %v", rows, err)
	}
	for _, text := range []string{fmt.Sprint(rows), s.MustRun("history", "2"), s.MustRun("tail", "--memos", "--from", "0", "--until", index), s.MustRun("verify", receipt)} {
		if strings.ContainsAny(text, "\x1b\r") || !strings.Contains(text, "calc") {
			t.Errorf("the memo is not shown as text: %.500q", text)
		}
	}
	for _, voter := range s.Voters {
		voter.Kill()
	}

	genesis := filepath.Join(s.UserDir("admin"), "genesis.json")
	s.want(0, "proved by a state hash", "verify", receipt, "--genesis", genesis)
	s.want(0, "proved by a state hash", "verify", proved)
	s.want(0, "that leaves 25", "verify", statement)
	s.want(0, "verified", "verify", s.write("resaved", "\ufeff"+strings.ReplaceAll(s.read(receipt), "\n", "\r\n")))
	s.want(6, "another cluster", "verify", receipt, "--genesis", filepath.Join(testcluster.New(t, testcluster.Options{}).UserDir("admin"), "genesis.json"))
	s.want(1, "not a receipt", "verify", s.write("cut", s.read(receipt)[:200]))
	text := s.read(statement)
	for name, changed := range map[string]string{
		"balance":   strings.Replace(text, `"closing_balance":"25"`, `"closing_balance":"26"`, 1),
		"change":    strings.Replace(text, `"change":"-15"`, `"change":"-14"`, 1),
		"account":   strings.Replace(text, `"account":"2"`, `"account":"1"`, 1),
		"handovers": regexp.MustCompile(`(?m)^\{"handovers".*\n`).ReplaceAllString(text, ""),
		"no page":   regexp.MustCompile(`(?m)^\{"page".*\n`).ReplaceAllString(text, ""),
		"cut short": text[:strings.Index(text, `{"summary"`)],
		"twice":     text + text,
	} {
		s.want(6, "does not verify", "verify", s.write(name, changed))
	}
}
