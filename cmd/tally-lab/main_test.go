package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/lab/cluster"
	"tally/internal/testing/lab/record"
	labreport "tally/internal/testing/lab/report"
	"tally/internal/testing/lab/run"
	"tally/internal/testing/lab/scenario"
)

func write(t *testing.T, name, content string) string {
	path := filepath.Join(t.TempDir(), name)
	logtest.Must(0, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func lightScenario(t *testing.T, events string) string {
	return write(t, "scenario.json", `{"name": "test", "seed": 1, "duration": "5s", "warmup": "500ms",
		"network": {"rtt": {"a-b": "12ms", "a-c": "22ms", "b-c": "28ms"}, "jitter": "1ms", "learner_rtt": "10ms"},
		"learners": 2,
		"load": {"rate": [{"at": "0s", "per_second": 200}], "clients": 6, "accounts": 500, "zipf": 1.1,
			"resend_fraction": 0.05, "overdraft_fraction": 0.05},
		"reads": {"per_second": 100, "mix": {"balance": 4, "entry": 1, "history": 1, "proof": 1}, "after_own_write_fraction": 0.2},
		"events": [`+events+`]}`)
}

// lab runs a command and demands an exit status.
func lab(t *testing.T, want int, args ...string) string {
	t.Helper()
	var stdout, stderr strings.Builder
	if got := execute(t.Context(), args, &stdout, &stderr); got != want {
		t.Errorf("tally-lab %s: exit status %d, want %d\n%s%s", args[0], got, want, &stderr, &stdout)
	}
	return stderr.String() + stdout.String()
}

// reportOf runs a command that writes a report.
func reportOf(t *testing.T, want int, args ...string) (report run.Report) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "report.json")
	if lab(t, want, append(args, "--report", path)...); t.Failed() {
		t.FailNow()
	}
	logtest.Must(0, json.Unmarshal(logtest.Must(os.ReadFile(path)), &report))
	return report
}

func build(t *testing.T, flags ...string) string {
	binary := filepath.Join(t.TempDir(), "tally")
	args := append(append([]string{"build", "-buildvcs=false", "-tags=lab", "-o", binary}, flags...), "tally/cmd/tally")
	if output, err := exec.CommandContext(t.Context(), "go", args...).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	return binary
}

func TestRunWithFaults(t *testing.T) {
	t.Parallel()
	runWithFaults(t, lightScenario)
}

func TestRunWithFaultsAndNoNotaries(t *testing.T) {
	t.Parallel()
	runWithFaults(t, func(t *testing.T, events string) string {
		light := logtest.Must(os.ReadFile(lightScenario(t, events)))
		return write(t, "scenario.json", `{"no_notaries": true, `+string(light[1:]))
	})
}

func TestRunWithFaultsOfNotaries(t *testing.T) {
	t.Parallel()
	report := reportOf(t, 0, "run", "--dir", t.TempDir(), lightScenario(t, `
		{"at": "0.2s", "do": "pause", "target": "notary:a", "for": "500ms"},
		{"at": "1s", "do": "wipe", "target": "notary:b"},
		{"at": "4s", "do": "power_cut", "target": "voters"},
		{"at": "4s", "do": "power_cut", "target": "notaries", "for": "300ms"}`))
	if report.Saved != report.Submitted || report.Notaries["a-notary"].BytesSent == 0 || report.Checks[record.Restore] == 0 {
		t.Errorf("saved %d of %d, with the notaries %+v and the checks %v", report.Saved, report.Submitted, report.Notaries, report.Checks)
	}
}

func TestWithheldNodesAreJudgedAndTheirStalenessCounts(t *testing.T) {
	t.Parallel()
	report := reportOf(t, 0, "run", "--dir", t.TempDir(), "--duration", "3s", "--learners", "1", lightScenario(t, `
		{"at": "0s", "do": "withhold", "target": "learners:100%", "percent": 60, "turns": ["200ms", "300ms"]},
		{"at": "0s", "do": "withhold", "target": "voter:c", "percent": 25, "for": "1s"}`))
	own := report.Events[0].Staleness
	if own == nil || own.Max == nil || report.Staleness.Max == nil || *own.Max != *report.Staleness.Max || len(report.Seconds) != 3 {
		t.Errorf("in %d seconds the learner was stale by %+v, and all learners by %+v", len(report.Seconds), own, report.Staleness)
	}
}

func runWithFaults(t *testing.T, scenarioOf func(t *testing.T, events string) string) {
	dir := t.TempDir()
	report := reportOf(t, 0, "run", "--dir", dir, scenarioOf(t, `
		{"at": "0.2s", "do": "backup", "target": "voter:a", "name": "old"},
		{"at": "0.5s", "do": "kill", "target": "voter:fastest", "for": "300ms"},
		{"at": "0.5s", "do": "hold", "target": "learners:50%", "behind": 100},
		{"at": "1.5s", "do": "cut", "between": ["b", "c"], "for": "500ms"},
		{"at": "2s", "do": "restore", "target": "voter:a", "name": "old"},
		{"at": "2s", "do": "wipe", "target": "voter:c"},
		{"at": "3s", "do": "replace", "target": "voter:b"},
		{"at": "4s", "do": "power_cut", "target": "voters"}`))
	if report.Saved == 0 || report.Saved != report.Submitted || len(report.Events) != 8 {
		t.Fatalf("saved %d of %d, with %d events", report.Saved, report.Submitted, len(report.Events))
	}
	if far := report.LatencyByRegion["c"].P50; far == nil || *far < 22 {
		t.Errorf("region c has no p50, or one below its round trip to any other voter: %s", labreport.Figure(far))
	}
	hold, wipe, replace := report.Events[2], report.Events[5], report.Events[6]
	if hold.HeldTo == nil || wipe.Delayed == 0 || wipe.RecoveredAfter == nil || replace.Index == nil {
		t.Errorf("events lack their figures: %+v", report.Events)
	}
	if used := report.Voters["a"]; used.CPUSeconds == 0 || used.PeakMemoryBytes == 0 || used.BytesSent == 0 {
		t.Errorf("voter a used %+v", used)
	}
	if left := logtest.Must(os.ReadDir(dir)); len(left) > 0 {
		t.Errorf("the run left %v behind", left)
	}
}

func TestBuildThatSkipsItsSyncsFailsAPowerCut(t *testing.T) {
	t.Parallel()
	source := logtest.Must(filepath.Abs("../../internal/testing/lab/tracedisk/file.go"))
	honest := string(logtest.Must(os.ReadFile(source)))
	planted := strings.Replace(honest, "Sync() error {", "Sync() error {\n\treturn nil", 1)
	overlay := write(t, "overlay.json", fmt.Sprintf(`{"Replace": {%q: %q}}`, source, write(t, "file.go", planted)))
	binary := build(t, "-overlay", overlay)
	for _, kind := range []string{`{`, `{"no_notaries": true, `} {
		file := write(t, "scenario.json", kind+`"duration": "2s", "patience": "4s", "load": {"rate": [{"at": "0s", "per_second": 200}], "clients": 3},
		"events": [{"at": "2s", "do": "power_cut", "target": "voters"}]}`)
		report := reportOf(t, 1, "run", file, "--dir", t.TempDir(), "--tally", binary)
		if !slices.ContainsFunc(report.Violations, func(v record.Violation) bool { return v.Promise == record.Saved }) {
			t.Errorf("%s}: no receipted command was found lost: %v", kind, report.Violations)
		}
	}
}

func TestRunAcrossMachines(t *testing.T) {
	t.Parallel()
	file := lightScenario(t, `
		{"at": "0.5s", "do": "hold", "target": "learners:100%", "behind": 200},
		{"at": "1s", "do": "replace", "target": "voter:b"},
		{"at": "3s", "do": "kill", "target": "voter:fastest", "for": "500ms"}`)
	site, records := playAcrossMachines(t, file, "")
	if t.Failed() {
		return
	}

	report := reportOf(t, 0, "judge", "--site", site, filepath.Dir(records[0]))
	if kill := report.Events[2]; report.Saved != report.Submitted || len(kill.Seats) != 1 || kill.RecoveredAfter == nil {
		t.Errorf("saved %d of %d; the kill was %+v", report.Saved, report.Submitted, kill)
	}
	if size := logtest.Must(os.Stat(records[5])).Size(); size > 50_000 {
		t.Errorf("a learner's record has %d bytes", size)
	}
	logtest.Must(0, os.Truncate(records[0], 10))
	if said := lab(t, 3, "judge", "--site", site, filepath.Dir(records[0])); !strings.Contains(said, "no record from the machine in place 0 (a)") {
		t.Error(said)
	}
	other := filepath.Join(t.TempDir(), "site")
	lab(t, 0, "prepare", lightScenario(t, ""), "--site", other, "--host", "127.0.0.1 voter notary learner clients")
	lab(t, 2, append([]string{"judge", "--site", other}, records[1:]...)...)
}

func TestALearnersMachineThatNeverStartsCostsOnlyItsRecord(t *testing.T) {
	t.Parallel()
	file := lightScenario(t, "")
	site, records := playAcrossMachines(t, file, "learner-2")
	if t.Failed() {
		return
	}
	report := reportOf(t, 3, append([]string{"judge", "--site", site}, records...)...)
	if report.Saved == 0 || len(report.Unjudged) != 2 || !strings.Contains(report.Unjudged[0].Detail, "learner-2") || report.Unjudged[1].Promise != record.CatchUp {
		t.Errorf("saved %d, and did not judge %v", report.Saved, report.Unjudged)
	}
}

// playAcrossMachines gives each node a machine, and plays all but that of the absent one.
func playAcrossMachines(t *testing.T, file, absent string) (site string, records []string) {
	free, claim, err := cluster.OnOneMachine(t.Context(), logtest.Must(scenario.Load(file)))
	logtest.Must(0, err)
	defer claim.Close()
	var lines, idle []string
	for _, member := range free.Members {
		if line := member.Address + " " + string(member.Role); member.Name == absent {
			idle = append(idle, line)
		} else {
			lines = append(lines, line)
		}
	}
	lines = append(lines, "127.0.0.1 clients", "127.0.0.1 clients")
	dir := t.TempDir()
	site = filepath.Join(dir, "site")
	lab(t, 0, "prepare", file, "--hosts", write(t, "hosts", strings.Join(append(lines, idle...), "\n")), "--site", site)

	shared := []string{"--site", site, "--tally", build(t), "--dir", dir}
	// The machines cannot tell each other when they are ready, so a busy host needs a later start.
	for lead := 5 * time.Second; records == nil && !t.Failed(); lead *= 3 {
		records = playAll(t, len(lines), lead, shared)
	}
	return site, records
}

// playAll plays every machine's part, and returns their records, or nil if one was not ready in time.
func playAll(t *testing.T, machines int, lead time.Duration, args []string) (records []string) {
	ctx, stop := context.WithCancel(t.Context())
	var playing sync.WaitGroup
	defer playing.Wait()
	defer stop()
	dir, start := t.TempDir(), time.Now().Add(lead).Format(time.RFC3339)
	for place := range machines {
		record := filepath.Join(dir, strconv.Itoa(place)+".record")
		records = append(records, record)
		playing.Go(func() {
			var output strings.Builder
			own := []string{"play", "--place", strconv.Itoa(place), "--start", start, "--record", record, "--linger", "1h"}
			if execute(ctx, append(own, args...), &output, &output) == 0 {
				return
			}
			if late := strings.Contains(output.String(), "start time") && lead < 2*time.Minute; !late && ctx.Err() == nil {
				t.Errorf("place %d: %s", place, &output)
			}
			stop()
		})
	}
	for _, record := range records {
		exists := func() error { _, err := os.Stat(record); return err }
		if cluster.Poll(ctx, 50*time.Millisecond, exists) != nil {
			return nil
		}
	}
	return records
}

func TestRunThatCannotBeCarriedOut(t *testing.T) {
	for want, args := range map[string][]string{
		`unknown action "melt"`: {"run", lightScenario(t, `{"at": "1s", "do": "melt", "target": "voters"}`)},
		"after the load ends":   {"run", lightScenario(t, `{"at": "4s", "do": "kill", "target": "voters"}`), "--duration", "3s"},
		"no such file":          {"run", filepath.Join(t.TempDir(), "missing.json")},
		"ended by itself":       {"run", lightScenario(t, ""), "--dir", t.TempDir(), "--tally", logtest.Must(exec.LookPath("false"))},
		"is a directory":        {"run", lightScenario(t, ""), "--report", t.TempDir()},
		"not a record":          {"judge", "--site", t.TempDir(), write(t, "record", "text")},
	} {
		if output := lab(t, 2, args...); !strings.Contains(output, want) {
			t.Errorf("got %q, want %q", output, want)
		}
	}
}
