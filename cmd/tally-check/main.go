// Command tally-check tests Tally's promises from outside, on real clusters under load and faults.
// contributing/checker.md describes it.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"time"

	"tally/internal/testing/check"
	"tally/internal/testing/check/record"
	"tally/internal/testing/lab/packet"
	"tally/internal/testing/lab/process"
)

// scheduleThreads is what one schedule's process runs on. Its network keeps three of them to itself.
const scheduleThreads = 7

func main() {
	var run check.Run
	flag.DurationVar(&run.Time, "time", time.Minute, "start new schedules for this long, and then only while a check has met no case")
	flag.IntVar(&run.Clusters, "clusters", 2, "clusters side by side, up to 32")
	flag.DurationVar(&run.First.Length, "length", 30*time.Second, "how long each schedule starts faults, up to 5m")
	flag.IntVar(&run.First.Rate, "rate", 500, "new commands a second in each cluster, up to 5000")
	flag.Uint64Var(&run.First.Seed, "seed", 0, "the first schedule's seed (default: a fresh one)")
	flag.StringVar(&run.First.Trap, "trap", "", "spring this trap of contributing/checker.md (default: the seed draws one)")
	flag.StringVar(&run.First.Binary, "tally", "", "the binary to check; lies and lost writes need the build tag lab (default: build this checkout's)")
	flag.StringVar(&run.First.Earlier, "upgrade-from", "", "the last release's binary, built with the tag lab, from which each cluster is upgraded under faults")
	flag.StringVar(&run.Dir, "dir", "tally-check-runs", "where clusters run, and failed schedules stay")
	flag.BoolVar(&run.Keep, "keep", false, "keep the schedules that pass too")
	saved := flag.String("judge", "", "run nothing, and judge this saved record.json.gz again")
	only := flag.String("only-in", "", "run one schedule in this folder, and print its verdicts as JSON; the checker calls itself so")
	flag.Parse()
	s := run.First
	if flag.NArg() > 0 || run.Clusters < 1 || run.Clusters > 32 || s.Rate < 1 || s.Rate > 5000 || s.Length <= 0 || s.Length > 5*time.Minute {
		fmt.Fprintln(os.Stderr, "tally-check takes only these flags, within their limits:")
		flag.PrintDefaults()
		os.Exit(2)
	}
	var err error
	switch {
	case *saved != "":
		err = judgeAgain(*saved)
	case *only != "":
		if err = runOne(run, *only); err == nil {
			return
		}
	default:
		err = start(run)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "\nFAILED:", err)
		os.Exit(1)
	}
	fmt.Println("\nEvery promise that was checked held.")
}

func start(run check.Run) (err error) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if os.Geteuid() != 0 { // network namespaces need root, if only of a user namespace
		status, err := packet.Elevate(ctx)
		if err != nil {
			return err
		}
		os.Exit(status) //nolint:gocritic // The child has done everything.
	}
	if run.Dir, err = filepath.Abs(run.Dir); err != nil {
		return err
	}
	if run.First.Seed == 0 {
		run.First.Seed = 3 + 3*rand.Uint64N(1e11) // The first has a successor, which some checks need.
	}
	if run.First.Binary == "" {
		dir, err := os.MkdirTemp("", "tally-check-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(dir)
		run.First.Binary = filepath.Join(dir, "tally")
		fmt.Println("Building tally.")
		if output, err := exec.CommandContext(ctx, "go", "build", "-tags", "lab", "-o", run.First.Binary, "tally/cmd/tally").CombinedOutput(); err != nil {
			return fmt.Errorf("cannot build tally: run this in the checkout, or give --tally: %w: %s", err, output)
		}
	}
	fmt.Printf("Clusters side by side: %d, for %v, with seeds from %d. Each schedule is printed when it ends, after a minute or more.\n", run.Clusters, run.Time, run.First.Seed)
	run.Apart = func(ctx context.Context, seed uint64, dir string) (summary check.Summary, err error) {
		args := slices.Concat(os.Args[1:], []string{"--seed", fmt.Sprint(seed), "--tally", run.First.Binary, "--only-in", dir})
		child := process.Command(ctx, "/proc/self/exe", args...)
		child.Stderr, child.Cancel = os.Stderr, func() error { return child.Process.Signal(syscall.SIGTERM) }
		output, err := child.Output()
		if err == nil {
			err = json.Unmarshal(output, &summary)
		}
		return summary, err
	}
	return run.Do(ctx, os.Stdout)
}

func runOne(run check.Run, dir string) error {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	runtime.GOMAXPROCS(scheduleThreads)
	summary, err := run.One(ctx, dir)
	if err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(summary)
}

func judgeAgain(path string) error {
	rec, err := record.Load(path)
	if err != nil {
		return err
	}
	totals := check.Totals{Out: os.Stdout}
	summary, err := check.Summarize(rec)
	if err != nil {
		return err
	}
	return errors.Join(totals.Add(summary, 0, path), totals.Conclude())
}
