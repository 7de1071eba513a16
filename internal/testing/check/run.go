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

// maxOvertime is how many schedules may start after a run's time, for checks that have met no case. It holds at least three successors.
const maxOvertime = 9

// Run is many schedules, with seeds that count up from the first.
type Run struct {
	First    Schedule
	Clusters int           // side by side
	Time     time.Duration // after which schedules start only while a check has met no case; with 0, each cluster runs one
	Dir      string        // where schedules run, and failed ones stay
	Keep     bool          // passed ones too
	// Apart runs [Run.One] in a process of its own. A schedule's network and clients live in its process,
	// so another schedule's judge or garbage collector would stall them.
	Apart func(ctx context.Context, seed uint64, dir string) (Summary, error)
}

// Do runs the schedules, and prints a line for each and then the totals. It fails if a promise was broken or not tested.
func (r Run) Do(ctx context.Context, out io.Writer) error {
	if err := os.MkdirAll(r.Dir, 0o700); err != nil {
		return err
	}
	totals := &Totals{Out: out}
	end := time.Now().Add(r.Time)
	var started, overtime atomic.Uint64
	group, ctx := errgroup.WithContext(ctx)
	for range r.Clusters {
		group.Go(func() error {
			for {
				if err := r.next(ctx, r.First.Seed+started.Add(1)-1, totals); err != nil {
					return err
				}
				// How many schedules fit in the time is up to the machine, and so must not decide the verdict.
				if time.Now().After(end) && (r.Time == 0 || !totals.lacksOnlyCases() || overtime.Add(1) > maxOvertime) {
					return nil
				}
			}
		})
	}
	err := group.Wait()
	_ = os.Remove(r.Dir) // only if nothing was kept
	return errors.Join(err, totals.Conclude())
}

func (r Run) next(ctx context.Context, seed uint64, totals *Totals) error {
	dir, err := os.MkdirTemp(r.Dir, fmt.Sprintf("seed-%d-", seed))
	if err != nil {
		return err
	}
	summary, err := r.Apart(ctx, seed, dir)
	if err != nil {
		return errors.Join(err, os.RemoveAll(dir))
	}
	return totals.Add(summary, r.First.Length, dir)
}

// One runs and judges the first schedule in dir, which it removes unless that is to be kept.
func (r Run) One(ctx context.Context, dir string) (Summary, error) {
	rec, err := r.First.Run(ctx, dir)
	if err != nil {
		return Summary{}, err
	}
	summary, err := Summarize(rec)
	if err == nil && summary.Passed() && !r.Keep {
		return summary, os.RemoveAll(dir)
	}
	story := strings.Join(rec.Story, "\n") + "\n"
	return summary, errors.Join(err, os.WriteFile(filepath.Join(dir, "story.txt"), []byte(story), 0o600), rec.Save(filepath.Join(dir, "record.json.gz")))
}

// Summary is what remains of a record that has been judged.
type Summary struct {
	Seed                   uint64
	Old                    bool
	Calls, Entries, Epochs int
	Faults, Steps          map[string]int
	Stalled                time.Duration
	Verdicts               []judge.Verdict
}

// Summarize judges a record.
func Summarize(rec *record.Record) (Summary, error) {
	verdicts, err := judge.Judge(rec)
	return Summary{rec.Seed, rec.Retention, len(rec.Calls), len(rec.Log), len(rec.Handovers), rec.Faults, rec.Steps, rec.Stalled, verdicts}, err
}

// Passed reports whether no check was violated.
func (s Summary) Passed() bool {
	return !slices.ContainsFunc(s.Verdicts, func(v judge.Verdict) bool { return v.Violations > 0 })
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

// Add prints a schedule's line. It was kept at where if it failed.
func (t *Totals) Add(s Summary, length time.Duration, where string) (err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.verdicts == nil {
		t.verdicts, t.faults, t.steps = make([]judge.Verdict, len(s.Verdicts)), map[string]int{}, map[string]int{}
	}
	t.schedules, t.calls, t.underFaults = t.schedules+1, t.calls+s.Calls, t.underFaults+length
	if s.Old {
		t.withRetention++
	}
	for kind, count := range s.Faults {
		t.faults[kind] += count
	}
	for kind, count := range s.Steps {
		t.steps[kind] += count
	}
	var broken string
	for i, v := range s.Verdicts {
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
	fmt.Fprintf(t.Out, "seed %d: %d faults, %d calls, %d entries, %d epochs, checker stalled for %v: %s\n",
		s.Seed, sum(s.Faults), s.Calls, s.Entries, s.Epochs, s.Stalled.Round(100*time.Millisecond), outcome)
	return err
}

func (t *Totals) lacksOnlyCases() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.failed == 0 && slices.ContainsFunc(t.verdicts, func(v judge.Verdict) bool { return v.Cases == 0 })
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
