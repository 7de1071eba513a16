package check

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"

	"tally/internal/testing/check/judge"
	"tally/internal/testing/check/record"
)

// maxFailures ends a run early, since each failed schedule is kept on disk.
const maxFailures = 10

// Run is many schedules, with seeds that count up from the first.
type Run struct {
	First    Schedule
	Clusters int           // side by side
	Time     time.Duration // after which no schedule starts; each cluster runs at least one
	Dir      string        // where schedules run, and failed ones stay
	Keep     bool          // passed ones too
}

// Do runs the schedules, and prints a line for each and then the totals. It fails if a promise was broken or not tested.
func (r Run) Do(ctx context.Context, out io.Writer) error {
	if err := os.MkdirAll(r.Dir, 0o700); err != nil {
		return err
	}
	totals := &Totals{Out: out}
	end := time.Now().Add(r.Time)
	var started atomic.Uint64
	group, ctx := errgroup.WithContext(ctx)
	for range r.Clusters {
		group.Go(func() error {
			for {
				schedule := r.First
				schedule.Seed += started.Add(1) - 1
				if err := r.one(ctx, schedule, totals); err != nil || time.Now().After(end) {
					return err
				}
			}
		})
	}
	err := group.Wait()
	_ = os.Remove(r.Dir) // only if nothing was kept
	return errors.Join(err, totals.Conclude())
}

func (r Run) one(ctx context.Context, s Schedule, totals *Totals) error {
	dir, err := os.MkdirTemp(r.Dir, fmt.Sprintf("seed-%d-", s.Seed))
	if err != nil {
		return err
	}
	rec, err := s.Run(ctx, dir)
	if err != nil {
		return errors.Join(err, os.RemoveAll(dir))
	}
	passed, err := totals.Add(rec, s.Length, dir)
	if passed && !r.Keep {
		return os.RemoveAll(dir)
	}
	story := strings.Join(rec.Story, "\n") + "\n"
	return errors.Join(err, rec.Save(filepath.Join(dir, "record.json.gz")), os.WriteFile(filepath.Join(dir, "story.txt"), []byte(story), 0o600))
}

// Totals adds up the verdicts of records.
type Totals struct {
	Out io.Writer

	mu                       sync.Mutex
	schedules, failed, calls int
	withRetention            int
	underFaults              time.Duration
	faults, steps            map[string]int
	verdicts                 []judge.Verdict
}

// Add judges a record, and prints its line. The record is kept at where if it fails.
func (t *Totals) Add(rec *record.Record, length time.Duration, where string) (passed bool, err error) {
	verdicts, err := judge.Judge(rec)
	if err != nil {
		return false, err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.verdicts == nil {
		t.verdicts, t.faults, t.steps = make([]judge.Verdict, len(verdicts)), map[string]int{}, map[string]int{}
	}
	t.schedules, t.calls, t.underFaults = t.schedules+1, t.calls+len(rec.Calls), t.underFaults+length
	if rec.Retention {
		t.withRetention++
	}
	for kind, count := range rec.Faults {
		t.faults[kind] += count
	}
	for kind, count := range rec.Steps {
		t.steps[kind] += count
	}
	var broken string
	for i, v := range verdicts {
		t.verdicts[i] = judge.Verdict{Check: v.Check, Cases: t.verdicts[i].Cases + v.Cases, Violations: t.verdicts[i].Violations + v.Violations}
		for _, example := range v.Examples {
			broken += fmt.Sprintf("\n    %s: %q", v.Check, example)
		}
	}
	outcome := "ok"
	if broken != "" {
		outcome = "FAILED, see " + where + broken
		if t.failed++; t.failed >= maxFailures {
			err = fmt.Errorf("stopped after %d failed schedules", t.failed)
		}
	}
	fmt.Fprintf(t.Out, "seed %d: %d faults, %d calls, %d entries, %d epochs: %s\n", rec.Seed, sum(rec.Faults), len(rec.Calls), len(rec.Log), len(rec.Handovers), outcome)
	return broken == "", err
}

// Conclude prints the totals, and fails if any check was violated or judged no case.
func (t *Totals) Conclude() (err error) {
	fmt.Fprintf(t.Out, "\n%d schedules (%d on old clusters), %d failed; %.1f cluster-minutes under faults, %d faults, %d calls\n\n",
		t.schedules, t.withRetention, t.failed, t.underFaults.Minutes(), sum(t.faults), t.calls)
	table := tabwriter.NewWriter(t.Out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "FAULT\tCOUNT")
	for _, kind := range slices.Sorted(maps.Keys(t.faults)) {
		fmt.Fprintf(table, "%s\t%d\n", kind, t.faults[kind])
	}
	fmt.Fprintln(table, "\nOPERATOR'S STEP\tCOUNT")
	for _, kind := range slices.Sorted(maps.Keys(t.steps)) {
		fmt.Fprintf(table, "%s\t%d\n", kind, t.steps[kind])
	}
	fmt.Fprintln(table, "\nCHECK\tCASES\tVIOLATIONS")
	for _, v := range t.verdicts {
		fmt.Fprintf(table, "%s\t%d\t%d\n", v.Check, v.Cases, v.Violations)
		if v.Violations > 0 {
			err = errors.Join(err, fmt.Errorf("%q was violated", v.Check))
		} else if v.Cases == 0 {
			err = errors.Join(err, fmt.Errorf("%q judged no case: run for longer", v.Check))
		}
	}
	return errors.Join(err, table.Flush())
}

func sum(counts map[string]int) (total int) {
	for _, count := range counts {
		total += count
	}
	return total
}
