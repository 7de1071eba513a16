package cli_test

import (
	"errors"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"tally/internal/testing/kit/testcluster"
)

func TestCyclesAreNettedProvedAndSettledOnce(t *testing.T) {
	s := startSession(t, testcluster.Options{Clients: []string{"north", "south"}})
	as := func(user string, args ...string) []string { return append(args, "--connection", s.UserDir(user)) }
	s.MustRun("open", "2", "--issuing", "--asset", "C", "--decimals", "0")
	s.MustRun("open", "3", "--issuing", "--asset", "EUR", "--decimals", "0")
	s.MustRun("open", "4", "--issuing", "--asset", "USD", "--decimals", "2")
	for number, member := range map[string]string{"1": "north", "2": "south"} {
		s.MustRun("open", "10"+number, "--owner", member, "--asset", "EUR", "--amount", "100", "--from", "3")
		s.MustRun("open", "20"+number, "--owner", member, "--asset", "C")
		s.MustRun("limit", "20"+number, "1000")
		s.MustRun(as(member, "mandate", "10"+number, "admin", "1000")...)
		s.MustRun(as(member, "mandate", "20"+number, "admin", "1000")...)
	}
	net := func(name string, flags ...string) (path string, args []string) {
		path = filepath.Join(s.dir, name)
		return path, append([]string{"net", "--asset", "C", "--settle-in", "EUR", "--output", path}, flags...)
	}
	s.MustRun(as("north", "transfer", "201", "202", "900")...)
	last := s.field("index", as("south", "transfer", "202", "201", "700")...)
	s.want(1, "decimal places", "net", "--asset", "C", "--settle-in", "USD")
	s.want(1, "no account holds", "net", "--asset", "CC")
	s.want(1, "past the log's end", "net", "--asset", "C", "--until", "index:20270105")
	s.want(1, "reader role", as("north", "net", "--asset", "C")...)
	first, args := net("first", "--until", time.Now().Add(time.Second).Format(time.RFC3339Nano))
	if out := s.want(0, "-200", args...); out != s.MustRun("verify", first) {
		t.Errorf("its proof gives another answer than:\n%s", out)
	}
	overlapping, args := net("overlapping", "--since", last)
	s.MustRun(args...)

	settle := []string{"settle", first, "--reference", "CYCLE-1"}
	s.want(4, "denied", as("north", settle...)...)
	out := s.Run(settle...)
	if out.Code != 4 || !strings.Contains(out.Stderr, "of EUR from 101 to 102 of south: overdraft") {
		t.Fatalf("while north lacks the funds: %+v", out)
	}
	s.MustFail(4, []string{"settle", overlapping, "--reference", "SKIPS"}, "no cycle could settle those before it", "--skip-earlier")
	s.MustRun("transfer", "3", "101", "150")
	words := strings.Fields(out.Stderr)
	s.want(0, "has settled", append(settle, "--after", words[len(words)-1])...)
	s.want(0, "nothing was moved now", settle...)
	s.want(0, "nothing was moved now", "settle", first, "--reference", "CYCLE-1B")
	s.want(4, "has settled up to", "settle", overlapping, "--reference", "CYCLE-2")
	for account, balance := range map[int]int{101: 50, 102: 300, 201: 0, 202: 0} {
		s.wantBalance(account, balance)
	}

	s.MustRun(as("south", "transfer", "202", "201", "30")...)
	s.MustRun("open", "203", "--owner", "south", "--asset", "C")
	second, args := net("second")
	s.want(1, "--account", args...)
	s.MustRun(append(args, "--account", "202")...)
	s.MustRun("settle", second, "--reference", "CYCLE-2")
	s.wantBalance(101, 80)

	s.MustRun(as("north", "hold", "101", "102", "1", "--for", "1ms", "--reference", "ORDER")...)
	s.Await(func() error {
		if statement := s.MustRun(as("north", "statement", "101")...); !strings.Contains(statement, `"holds expired"`) {
			return errors.New(statement)
		}
		return nil
	})
	s.want(0, `"admin","settle the cycle of C from index 0`, as("north", "statement", "101")...)
	s.want(0, `"CYCLE-1"`, as("north", "statement", "101")...)
	prepared := regexp.MustCompile(`prepared in entry (\d+)`).FindStringSubmatch(s.MustRun(as("north", "history", "101")...))[1]
	s.want(1, "reader role", as("north", "entry", prepared)...)
}

func TestAFirstCycleSkipsEarlierPaymentsIfAsked(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "2", "--issuing", "--asset", "C", "--decimals", "0")
	since, path := s.field("index", "open", "3", "--issuing", "--asset", "EUR", "--decimals", "0"), filepath.Join(s.dir, "first")
	s.MustRun("net", "--asset", "C", "--settle-in", "EUR", "--since", since, "--output", path)
	s.want(0, ", in EUR.", "settle", path, "--reference", "CYCLE-1", "--skip-earlier")
	s.want(0, "nothing was moved now", "settle", path, "--reference", "CYCLE-1")
}
