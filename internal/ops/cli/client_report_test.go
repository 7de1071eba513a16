package cli_test

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"tally/internal/base/widejson"
	"tally/internal/ops/cli"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

type fullDisk struct{}

func (fullDisk) Write([]byte) (int, error) { return 0, syscall.ENOSPC }

func TestASubmitWhoseOutputFailsStillGivesItsIDAndOutcome(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "2")
	for want, args := range map[int][]string{8: {"transfer", "1", "2", "5"}, 4: {"transfer", "2", "1", "500", "--json"}} {
		var stderr bytes.Buffer
		code := cli.Main(s.Context(), append(args, "--connection", s.UserDir("admin"), "--timeout", "1m"), nil, fullDisk{}, &stderr)
		before, _, saved := strings.Cut(stderr.String(), " is saved as entry")
		if code != want || !saved {
			t.Fatalf("tally %q: exit code %d, want %d:\n%s", args, code, want, &stderr)
		}
		s.want(map[int]int{8: 0, 4: 4}[want], "transfer", "lookup", before[len(before)-36:])
	}
}

func TestAHangUpDoesNotEndASubmitBeforeItsOutcome(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "2")
	// A paused voter still takes connections, so the command cannot end before the hang-up.
	for _, voter := range s.Voters {
		voter.Pause()
	}
	submit := exec.CommandContext(s.Context(), logtest.Must(os.Executable()), "transfer", "1", "2", "5", "--connection", s.UserDir("admin"), "--timeout", "1m")
	submit.Args[0] = "tally"
	stdout, stderr := logtest.Must(submit.StdoutPipe()), logtest.Must(submit.StderrPipe())
	testkit.Must(t, submit.Start())
	announced := strings.Fields(logtest.Must(bufio.NewReader(stderr).ReadString('\n')))
	testkit.Must(t, errors.Join(stdout.Close(), stderr.Close(), submit.Process.Signal(syscall.SIGHUP)))
	for _, voter := range s.Voters {
		voter.Resume()
	}
	if err := submit.Wait(); submit.ProcessState.ExitCode() != 8 {
		t.Errorf("the submit ended with %v", err)
	}
	s.want(0, "transfer 5 from 1 to 2", "lookup", announced[len(announced)-1])
}

func TestJSONShowsFieldsAndHidesNothing(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	const memo = "a\u009b2J\u202eb\U000e0041é"
	index := s.field("index", "open", "2", "--amount", "7", "--from", "1", "--memo", memo)
	for _, text := range []string{s.MustRun("entry", index, "--json"), s.MustRun("tail", "--json", "--memos", "--from", index, "--until", s.next(index))} {
		var got struct {
			Memo   string
			Ledger struct {
				Open struct{ Account, Amount, From string }
			}
		}
		err := widejson.Unmarshal([]byte(text), &got)
		if open := got.Ledger.Open; err != nil || got.Memo != memo || open.Account+open.Amount+open.From != "271" || strings.ContainsAny(text, "\u009b\u202e\U000e0041") {
			t.Errorf("%q: %v", text, err)
		}
	}
	s.want(2, "no credential can have", "open", "3", "--owner", "alice ")
}

// GNU timeout signals the process, and then its group.
func TestASignalThatComesTwiceAtOnceLetsASubmitReport(t *testing.T) {
	s := startAlone(t, testcluster.Options{})
	for _, voter := range s.Voters {
		voter.Pause()
	}
	output, input, err := os.Pipe()
	testkit.Must(t, err)
	defer output.Close()
	submit := exec.CommandContext(s.Context(), logtest.Must(os.Executable()), "transfer", "1", "2", "5", "--connection", s.UserDir("admin"), "--timeout", "1m")
	submit.Args[0], submit.Stderr = "tally", input
	testkit.Must(t, submit.Start())
	reader := bufio.NewReader(output)
	logtest.Must(reader.ReadString('\n'))
	// A full pipe keeps the process from ending between the signals.
	filled := make(chan error)
	go func() {
		_, err := input.Write(make([]byte, 1<<20))
		filled <- errors.Join(err, input.Close())
	}()
	logtest.Must(reader.Peek(1))
	began := time.Now()
	for range 5 {
		time.Sleep(20 * time.Millisecond)
		_ = submit.Process.Signal(syscall.SIGTERM) // It may have ended.
	}
	took := time.Since(began)
	said := bytes.ReplaceAll(logtest.Must(io.ReadAll(reader)), []byte{0}, nil)
	testkit.Must(t, <-filled)
	if err := submit.Wait(); submit.ProcessState.ExitCode() != 3 || len(said) == 0 {
		t.Errorf("after five signals in %v it ended with %v, and said %q", took, err, said)
	}
}

func TestJSONKeepsAnAccountThatNeedsOver53Bits(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	const account = "370400440532013001"
	s.MustRun("open", account, "--amount", "5", "--from", "1")
	for _, args := range [][]string{{"balance", account}, {"history", account}, {"statement", account}} {
		var anyNumber any // As in JavaScript, it has 53 bits.
		testkit.Must(t, json.Unmarshal([]byte(s.MustRun(append(args, "--json")...)), &anyNumber))
		if again, _ := json.Marshal(anyNumber); !strings.Contains(string(again), `"account":"`+account+`"`) || strings.Contains(string(again), "370400440532013000") {
			t.Errorf("tally %s: %s", args[0], again)
		}
	}
}
