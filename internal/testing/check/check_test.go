package check_test

import (
	"errors"
	"io"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"tally/internal/testing/check"
	"tally/internal/testing/check/record"
)

// Only the rig, which starts processes and joins them, uses the lab's code.
func TestTheRecorderAndTheJudgeShareNoCodeWithWhatTheyCheck(t *testing.T) {
	output, err := exec.Command("go", "list", "-deps", "./judge", "./traffic").Output()
	if err != nil || !strings.Contains(string(output), "tally/internal/testing/check/spec") {
		t.Fatalf("%v: %s", err, output)
	}
	for path := range strings.FieldsSeq(string(output)) {
		if strings.HasPrefix(path, "tally/") && !strings.HasPrefix(path, "tally/internal/testing/check/") {
			t.Errorf("they depend on %s", path)
		}
	}
}

func TestTheRigSharesOnlyTheLabsProcessesNetworkAndDisk(t *testing.T) {
	output, err := exec.Command("go", "list", "-f", `{{join .Imports " "}}`, "./rig").Output()
	if err != nil || !strings.Contains(string(output), "tally/") {
		t.Fatalf("%v: %s", err, output)
	}
	allowed := regexp.MustCompile(`^tally/internal/testing/(check/.*|lab/(network|scenario|process|tracedisk))$`)
	for path := range strings.FieldsSeq(string(output)) {
		if strings.HasPrefix(path, "tally/") && !allowed.MatchString(path) {
			t.Errorf("it imports %s", path)
		}
	}
}

func TestARunFailsOnAViolationAndOnACheckWithNoCase(t *testing.T) {
	for want, change := range map[string]func(*record.Record){
		"":               func(*record.Record) {},
		"judged no case": func(r *record.Record) { r.Returns = nil },
		"was violated":   func(r *record.Record) { r.Log[20].Submitter = "eve" },
	} {
		rec, err := record.Load("judge/testdata/record.json.gz")
		if err != nil {
			t.Fatal(err)
		}
		change(rec)
		totals := check.Totals{Out: io.Discard}
		summary, err := check.Summarize(rec)
		if err = errors.Join(err, totals.Add(summary, 0, "")); err != nil || summary.Passed() == (want == "was violated") {
			t.Errorf("%q: passed is %t, with %v", want, summary.Passed(), err)
		}
		if err := totals.Conclude(); (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
