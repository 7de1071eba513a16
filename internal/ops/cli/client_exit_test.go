package cli_test

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"tally/client"
	"tally/internal/base/widejson"
	"tally/internal/ops/cli"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
)

func TestALookUpExitsAsTheSubmitWould(t *testing.T) {
	s := startSession(t, testcluster.Options{Horizon: 5 * time.Second})
	s.MustRun("open", "2")
	unsent := client.NewID().String()
	s.want(5, "Send it again only with --id "+unsent, "lookup", unsent)
	var refused struct{ ID string }
	if err := widejson.Unmarshal([]byte(s.want(4, "overdraft", "transfer", "2", "1", "5", "--json")), &refused); err != nil {
		t.Fatal(err)
	}
	s.want(4, "overdraft", "lookup", refused.ID)
	s.want(0, "ok", "lookup", s.field("id", "transfer", "1", "2", "5"))

	s.awaitIDsForgotten()
	s.want(4, "never will be", "lookup", unsent)
	s.want(1, "under a new id", "transfer", "1", "2", "5", "--id", unsent)
}

func TestARepeatedReferenceKeepsItsReceiptAndShowsNoPayee(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "2")
	first, second := filepath.Join(s.dir, "first.json"), filepath.Join(s.dir, "second.json")
	pay := func(reference string, more ...string) []string {
		return append([]string{"transfer", "1", "2", "5", "--reference", reference, "--date", "2025-12-21"}, more...)
	}
	index := s.field("index", pay("A", "--receipt", first)...)
	s.want(0, "before, as entry "+index, pay("A", "--receipt", first)...)
	s.want(0, "ok (proved", "verify", first)
	s.want(1, "nothing was sent", pay("B", "--receipt", first)...)

	s.MustRun(pay("A", "--payee", "bob", "--receipt", second)...)
	if shown := s.want(0, "duplicate", "verify", second) + s.MustRun("verify", second, "--json"); strings.Contains(shown, "bob") {
		t.Errorf("a payee that nobody checked is shown as proved:\n%s", shown)
	}
	s.want(0, "", "find", "reference", "A", "--date", "2025-12-21")
	s.want(4, "another date", "find", "reference", "A", "--date", "2025-12-22")
	s.wantBalance(2, 5)
}

// interrupter ends a command as soon as it prints.
type interrupter func()

func (interrupt interrupter) Write(b []byte) (int, error) {
	interrupt()
	return len(b), nil
}

func TestAnInterruptedCommandDoesNotPassForDone(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "2")
	for _, c := range []struct {
		args []string
		code int
		text string
	}{
		{[]string{"tail", "--from", "0", "--until", "1000000"}, 3, "carry on with --from "},
		{[]string{"tail", "--from", "0"}, 0, ""},
		{[]string{"transfer", "1", "2", "5"}, 3, "Sending command"}, // which it says before it sends
		{[]string{"transfer", "1", "2", "5", "--json"}, 3, `{"id":"`},
	} {
		ctx, cancel := context.WithCancel(s.Context())
		var stderr bytes.Buffer
		code := cli.Main(ctx, append(c.args, "--connection", s.UserDir("admin"), "--timeout", "1m"), nil, interrupter(cancel), io.MultiWriter(&stderr, interrupter(cancel)))
		if code != c.code || !strings.Contains(stderr.String(), c.text) || strings.HasPrefix(c.text, "{") && !json.Valid(stderr.Bytes()) {
			t.Errorf("tally %q: exit code %d, want %d and %q in:\n%s", c.args, code, c.code, c.text, &stderr)
		}
	}
	s.wantBalance(2, 0)
}

func TestAnEmptyConnectionVariableIsNotTheDefault(t *testing.T) {
	t.Setenv("TALLY_CONNECTION", "")
	var stderr bytes.Buffer
	if code := cli.Main(t.Context(), []string{"balance", "1"}, nil, io.Discard, &stderr); code != 2 || !strings.Contains(stderr.String(), "set and empty") {
		t.Errorf("exit code %d: %s", code, &stderr)
	}
}

func TestALinePastItsFilesEndIsNeverShownAsBooked(t *testing.T) {
	testcluster.Simulate(t, func(t *testing.T) {
		s := startSession(t, testcluster.Options{SecondRules: true})
		s.MustRun("open", "2")
		admin := s.Client("admin")
		for i, want := range []ledger.Code{ledger.Invalid, ledger.Denied} { // before the upgrade is finished, and after
			file := ledger.Digest{byte(i)}
			logtest.Must(admin.Book(s.Context(), ledger.BeginFile{File: file, Round: 1, Lines: 1}, ""))
			booking := logtest.Must(admin.Book(s.Context(), ledger.FileLine{File: file, Round: 1, Number: 2, Command: ledger.Transfer{From: 1, To: 2, Amount: 9000}}, ""))
			if stored := logtest.Must(ledger.ParseResult(booking.Result)); booking.Outcome.Code != want || stored.Code.Booked() != (i == 0) {
				t.Errorf("the outcome is %v, and %v is stored", booking.Outcome.Code, stored.Code)
			}
			s.MustRun("upgrade", "finish")
			index, receipt := fmt.Sprint(booking.Index), filepath.Join(s.dir, fmt.Sprint(i))
			s.want(0, want.String(), "entry", index, "--receipt", receipt)
			s.want(0, want.String(), "tail", "--from", index, "--until", s.next(index))
			s.want(4, want.String(), "lookup", booking.ID.String())
			s.want(4, want.String(), "verify", receipt)
		}
		s.wantBalance(2, 0)
	})
}

func TestFollowWritesAnEntrysLinesTogether(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "2")
	index := s.field("index", "transfer", "1", "2", "5")
	ctx, cancel := context.WithCancel(s.Context())
	defer cancel()
	var out firstWrite
	cli.Main(ctx, []string{"follow", "1", "2", "--from", index, "--connection", s.UserDir("admin"), "--timeout", "1m"}, nil, io.MultiWriter(&out, interrupter(cancel)), io.Discard)
	if strings.Count(string(out), "transfer 5") != 2 {
		t.Errorf("the first write: %q", out)
	}
}

type firstWrite string

func (w *firstWrite) Write(b []byte) (int, error) {
	*w = cmp.Or(*w, firstWrite(b))
	return len(b), nil
}

func TestAFlagIsNotTakenForTheValueOfTheOneBefore(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "2")
	file := s.writePayable("pay", transferLine(1, 2, 100))
	for _, args := range [][]string{
		{"bulk", file, "--batch", "--dry-run"},
		{"transfer", "1", "2", "100", "--memo", "--id=" + client.NewID().String()},
		{"transfer", "1", "2", "100", "--memo", "--json"},
		{"transfer", "1", "2", "100", "--memo", "-h"},
	} {
		s.MustFail(2, args, "has no value")
	}
	s.wantBalance(2, 0)
	for _, memo := range [][]string{{"--memo=--json"}, {"--memo", "--- paid ---"}, {"--memo", "--no-flag"}, {"--memo", "json"}} {
		s.MustRun(append([]string{"transfer", "1", "2", "1"}, memo...)...)
	}
	s.wantBalance(2, 4)
}

func TestAFollowThatLosesEveryNodeSaysWhereToCarryOn(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	opened := logtest.Must(strconv.Atoi(s.field("index", "open", "2")))
	var stderr bytes.Buffer
	for ctx, killed := s.Context(), false; !killed && ctx.Err() == nil; { // On a busy host, it may time out before its first line.
		stderr.Reset()
		cli.Main(ctx, []string{"follow", "2", "--connection", s.UserDir("admin"), "--timeout", "2s"}, nil, interrupter(func() {
			for _, voter := range s.Voters {
				voter.Kill()
			}
			killed = true
		}), &stderr)
	}
	if !strings.Contains(stderr.String(), "carry on with --from "+strconv.Itoa(opened+1)) {
		t.Errorf("it says %s", &stderr)
	}
}
