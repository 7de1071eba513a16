package run

import (
	"context"
	"debug/buildinfo"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"

	"tally/internal/testing/lab/process"
)

// labTag gives a node the switches that the lab needs for faults of the disk, lies and profiles.
const labTag = "lab"

// findTally returns the absolute path of the binary to run.
func (m *machine) findTally(ctx context.Context) (string, error) {
	if m.Tally != "" && m.Race {
		return "", errors.New("--race builds tally, so it cannot be used with --tally")
	} else if m.Tally != "" {
		return filepath.Abs(m.Tally)
	}
	if self, err := os.Executable(); err == nil && !m.Race {
		if beside := filepath.Join(filepath.Dir(self), "tally"); m.canUse(beside) {
			m.say("using %s", beside)
			return beside, nil
		}
	}
	m.say("building tally")
	built := filepath.Join(m.workspace.Dir, "tally")
	build := process.Command(ctx, "go", "build", "-buildvcs=false", "-tags="+labTag, fmt.Sprint("-race=", m.Race), "-o", built, "tally/cmd/tally")
	if m.Race {
		build.Env = append(os.Environ(), "CGO_ENABLED=1")
	}
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build tally (run the lab inside the source tree, or give --tally a binary built with -tags %s): %w\n%s", labTag, err, output)
	}
	return built, nil
}

// canUse reports whether there is a binary at the path with all the switches that this run needs.
func (m *machine) canUse(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.Mode().IsRegular() && (isLabBuild(path) || !m.NoFastPath && !m.TCPOnly && m.Profiles == "" && !m.sc.NeedsLabBuild())
}

func isLabBuild(path string) bool {
	info, err := buildinfo.ReadFile(path)
	return err == nil && slices.ContainsFunc(info.Settings, func(s debug.BuildSetting) bool {
		return s.Key == "-tags" && slices.Contains(strings.Split(s.Value, ","), labTag)
	})
}
