package keeper_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

const exitDamaged, exitIncomplete = 6, 7

// spoil flips a bit in, or else deletes, the files that match a pattern, and puts them back after check.
func spoil(t *testing.T, pattern string, deletes bool, check func()) {
	t.Helper()
	sound := map[string][]byte{}
	for _, name := range logtest.Must(filepath.Glob(pattern)) {
		sound[name] = logtest.Must(os.ReadFile(name))
		flipped := append([]byte{sound[name][0] ^ 1}, sound[name][1:]...)
		if testkit.Must(t, os.WriteFile(name, flipped, 0o600)); deletes {
			testkit.Must(t, os.Remove(name))
		}
	}
	if len(sound) == 0 {
		t.Fatalf("nothing matches %s", pattern)
	}
	check()
	for name, content := range sound {
		testkit.Must(t, os.WriteFile(name, content, 0o600))
	}
}

func TestAuditsAndBackupsCoverRunsAndRoots(t *testing.T) {
	t.Parallel()
	archive := t.TempDir()
	p := startPayer(t, testcluster.Options{Args: []string{"--archive", archive, "--retain", "1MiB"}})
	a, early, late := p.Voters[0], filepath.Join(t.TempDir(), "early.json"), filepath.Join(t.TempDir(), "late.json")
	p.pay(300, p.Voters...)
	p.MustRun("submit", "early", "--receipt", early)
	p.Await(func() error {
		if p.Fill(2000, 500); a.Status().GetStorage().GetFirstIndex() < 2*4096 {
			return errors.New("a has pruned too little")
		}
		return nil
	})
	archived := p.awaitRuns(filepath.Join(archive, "*", "runs"))
	for _, file := range archived {
		testkit.Must(t, os.Remove(file))
	}
	p.Await(func() error {
		if back, _ := filepath.Glob(filepath.Join(archive, "*", "runs", "*.run")); len(back) < len(archived) {
			return fmt.Errorf("%d of the %d runs that vanished from the archive are back", len(back), len(archived))
		}
		return nil
	})
	p.MustRun("submit", "late", "--receipt", late)
	p.MustRun("status", "--wait", "--timeout", "60s")
	for _, v := range p.Voters {
		v.Stop()
	}

	ofArchive, ofFolder := []string{"audit", archive, "--against", early}, []string{"audit", a.DataDir, "--against", late}
	p.MustRun(ofArchive...)
	p.MustRun(ofFolder...)
	for deletes, code := range map[bool]int{false: exitDamaged, true: exitIncomplete} {
		for kind, pattern := range map[string]string{"runs": "runs/*", "roots": "roots/*/*"} {
			spoil(t, filepath.Join(archive, "*", pattern), deletes, func() { p.MustFail(code, ofArchive, kind) })
		}
		for kind, pattern := range map[string]string{"runs": "runs/*", "roots": "index/roots-*"} {
			spoil(t, filepath.Join(a.DataDir, pattern), deletes, func() {
				p.MustFail(code, ofFolder, kind)
				backup, code := filepath.Join(t.TempDir(), "monday"), code
				if kind == "runs" { // A backup leaves those out that are damaged.
					code = exitIncomplete
				}
				p.MustFail(code, []string{"backup", backup, "--config", a.Dir}, kind)
				p.MustFail(code, []string{"backup", backup, "--check"}, kind)
				p.MustFail(code, []string{"audit", backup, "--against", late}, kind)
				p.MustRun("restore", backup, "--config", a.Dir, "--overwrite", "--risk-data-loss", "--dry-run")
			})
		}
	}
	testkit.Must(t, os.Mkdir(filepath.Join(logtest.Must(filepath.Glob(archive + "/*"))[0], "ledgers"), 0o700))
	p.MustFail(exitIncomplete, ofArchive, "ledgers")
}
