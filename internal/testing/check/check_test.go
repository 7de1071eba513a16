package check_test

import (
	"context"
	"io"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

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

func summarize(t *testing.T, sample string, change func(*record.Record)) check.Summary {
	rec, err := record.Load("judge/testdata/" + sample + ".json.gz")
	if err != nil {
		t.Fatal(err)
	}
	change(rec)
	summary, err := check.Summarize(rec)
	if err != nil {
		t.Fatal(err)
	}
	return summary
}

func TestARunGoesOnForACheckWithNoCaseAndFailsIfItFindsNoneOrAViolation(t *testing.T) {
	files := summarize(t, "files", func(r *record.Record) { // It is of a build whose learners' balances did go back, as the judge's tests show.
		r.Calls = slices.DeleteFunc(r.Calls, func(c *record.Call) bool {
			return c.Node.Learner && slices.Contains([]string{record.GetBalance, record.GetHistory, record.GetHold, record.GetMandate}, c.Method)
		})
	})
	successor := summarize(t, "record", func(*record.Record) {})
	broken := summarize(t, "record", func(r *record.Record) { r.Log[20].Submitter = "eve" })
	for name, c := range map[string]struct {
		time      time.Duration
		schedules []check.Summary // all that it may run
		want      string
	}{
		"a late successor":  {1, []check.Summary{files, files, files, successor}, ""},
		"no successor":      {1, slices.Repeat([]check.Summary{files}, 10), "judged no case"},
		"a violation":       {1, []check.Summary{files, broken}, "was violated"},
		"a single schedule": {0, []check.Summary{files}, "judged no case"},
	} {
		var ran int
		run := check.Run{Clusters: 1, Time: c.time, Dir: t.TempDir(), Apart: func(context.Context, uint64, string) (check.Summary, error) {
			ran++
			return c.schedules[min(ran, len(c.schedules))-1], nil
		}}
		err := run.Do(t.Context(), io.Discard)
		if ran != len(c.schedules) || (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: %d schedules ended with %v", name, ran, err)
		}
	}
}
