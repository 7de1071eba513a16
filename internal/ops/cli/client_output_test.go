package cli_test

import (
	"bytes"
	"context"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"tally/internal/ops/cli"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

func TestAFileThatIsPaidIntoAClosedPipeExitsAsSaved(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "2")
	reader, writer, err := os.Pipe()
	testkit.Must(t, err)
	testkit.Must(t, reader.Close())
	defer writer.Close()
	run := s.sender(s.writePayable("pay", transferLine(1, 2, 5)), "may")
	run.Stdout = writer
	if err := run.Run(); run.ProcessState.ExitCode() != 8 {
		t.Errorf("it ended with %v", err)
	}
	s.wantBalance(2, 5)
}

func TestFollowLeavesOnlyWholeEntriesInAFileThatCannotGrow(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "2")
	var entries []string
	for range 8 { // Their lines pass 1 KiB.
		entries = append(entries, s.field("index", "transfer", "1", "2", "5", "--memo", strings.Repeat("x", 100)))
	}
	feed := s.write("feed", "")
	out, _ := exec.CommandContext(s.Context(), "bash", "-c", `ulimit -f 1; exec -a tally "$@" >>"$0"`, feed,
		logtest.Must(os.Executable()), "follow", "1", "2", "--from", entries[0], "--connection", s.UserDir("admin"), "--timeout", "1m").CombinedOutput()
	got := s.read(feed)
	if lines := strings.Count(got, "\n"); lines%2 != 0 || !strings.HasSuffix(got, "\n") || !strings.Contains(string(out), "; carry on with --from "+entries[lines/2]) {
		t.Errorf("the file has %q, and it said: %s", got, out)
	}
}

func TestStreamsOutlastAnOutageThatIsShorterThanTheirTimeout(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	for _, voter := range s.Voters {
		voter.Kill()
	}
	ctx, cancel := context.WithTimeout(s.Context(), 13*time.Second) // which is over the default
	defer cancel()
	failures := make(chan string)
	for _, stream := range [][]string{{"tail"}, {"follow", "1"}} {
		go func() {
			var stderr bytes.Buffer
			cli.Main(ctx, append(stream, "--from", "0", "--connection", s.UserDir("admin"), "--timeout", "5m"), nil, io.Discard, &stderr)
			failures <- stderr.String()
		}()
	}
	for range 2 {
		if failure := <-failures; failure != "" {
			t.Error(failure)
		}
	}
}
