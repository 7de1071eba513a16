package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
)

func plantCommand() *cobra.Command {
	var seeds int
	var rule string
	cmd := &cobra.Command{
		Use: "plant", Short: "Break each rule in turn, and show that the simulator, the checker or a test catches it", Args: cobra.NoArgs,
		Long:    "Run it in the root of the source tree. Each bug is planted through a build overlay, so no file changes.\nThe core's assertions are off meanwhile, so that the checks from outside must catch it.",
		Example: "  go run ./cmd/tally-sim plant --rule R9",
		RunE: func(cmd *cobra.Command, _ []string) error {
			tried, missed := 0, 0
			for _, b := range allBugs() {
				if rule != "" && !strings.EqualFold(rule, b.rule) {
					continue
				}
				verdict, err := b.try(cmd.Context(), seeds)
				if err != nil {
					return fmt.Errorf("%s, %s: %w", b.rule, b.what, err)
				}
				tried++
				if verdict == "" {
					verdict = "MISSED"
					missed++
				}
				fmt.Printf("%-4s %-70s %s\n", b.rule, b.what, verdict)
			}
			if tried == 0 {
				return fmt.Errorf("there is no rule %q; name one of R1 to R18, or one of copy_bugs.go", rule)
			}
			if missed > 0 {
				return fmt.Errorf("%d planted bugs were not caught in %d seeds", missed, seeds)
			}
			return nil
		},
	}
	cmd.Flags().IntVar(&seeds, "seeds", 200000, "the most seeds for each bug")
	cmd.Flags().StringVar(&rule, "rule", "", "only this rule's bugs")
	return cmd
}

var (
	brokenPromise  = regexp.MustCompile(`broken: (\w+, seed \d+)`)
	failedTest     = regexp.MustCompile(`--- FAIL: (\w+)`)
	passedSchedule = regexp.MustCompile(`(?m)^seed .*: ok$`)
)

// try returns the check and seed, or the test, that caught the bug, or "".
func (b trial) try(ctx context.Context, seeds int) (verdict string, err error) {
	dir, err := os.MkdirTemp("", "tally-sim")
	if err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	overlay, err := b.overlay(".", dir)
	if err != nil {
		return "", err
	}
	args, caught := []string{"run", "-overlay", overlay, "./cmd/tally-sim", "run", "--faults", string(b.faults), "--seeds", strconv.Itoa(seeds)}, brokenPromise
	if b.test != "" {
		args, caught = []string{"test", "-overlay", overlay, "-tags", "slow", "-vet=off", "./" + b.pkg, "-run", b.test}, failedTest
	}
	if b.trap != "" {
		binary := filepath.Join(dir, "tally")
		if out, err := exec.CommandContext(ctx, "go", "build", "-overlay", overlay, "-tags", "lab", "-o", binary, "./cmd/tally").CombinedOutput(); err != nil {
			return "", fmt.Errorf("%w\n%s", err, out)
		}
		args = []string{"run", "./cmd/tally-check", "--tally", binary, "--seed", strconv.Itoa(b.seed), "--trap", b.trap,
			"--clusters", "1", "--time", "0", "--length", "1ms", "--rate", "200", "--dir", filepath.Join(dir, "runs")}
		caught = regexp.MustCompile("(" + b.says + ")")
	}
	out, err := exec.CommandContext(ctx, "go", args...).CombinedOutput()
	if match := caught.FindSubmatch(out); match != nil {
		return "caught: " + string(match[1]), nil
	}
	if err != nil && !passedSchedule.Match(out) { // A single schedule leaves some check with no case.
		return "", fmt.Errorf("%w\n%s", err, out)
	}
	return "", nil
}

func unasserted(file string) edit { return edit{file, "if !holds {", "if !holds && false {"} }

// overlay writes the edited files and the list of them into dir, and returns the list's path.
func (b bug) overlay(root, dir string) (string, error) {
	replace := map[string]string{}
	for i, e := range append(slices.Clip(b.edits), unasserted(core+"assert.go"), unasserted(guard+"guard.go")) {
		source, err := os.ReadFile(filepath.Join(root, e.file))
		if err != nil {
			return "", err
		}
		if n := strings.Count(string(source), e.old); n != 1 {
			return "", fmt.Errorf("%s holds %q %d times, not once", e.file, e.old, n)
		}
		replace[e.file] = filepath.Join(dir, strconv.Itoa(i)+".go")
		if err := os.WriteFile(replace[e.file], []byte(strings.Replace(string(source), e.old, e.new, 1)), 0o600); err != nil {
			return "", err
		}
	}
	list, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return "", err
	}
	path := filepath.Join(dir, "overlay.json")
	return path, os.WriteFile(path, list, 0o600)
}
