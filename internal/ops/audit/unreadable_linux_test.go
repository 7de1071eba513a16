package audit_test

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"tally/internal/ops/audit"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
)

func TestAFileThatMayNotBeReadGivesNoVerdict(t *testing.T) {
	if os.Getuid() == 0 { // Root reads every file, so the test runs again as a plain user.
		again := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		user := []syscall.SysProcIDMap{{ContainerID: 1000, HostID: 0, Size: 1}}
		again.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWUSER, UidMappings: user, GidMappings: user}
		if out, err := again.CombinedOutput(); again.Process == nil {
			t.Skipf("no user namespace: %v", err)
		} else if err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		return
	}
	b := sample()
	for _, part := range []string{"log", "index"} {
		dir := b.folder(t, 0)
		for _, name := range logtest.Must(filepath.Glob(filepath.Join(dir, part, "*"))) {
			testkit.Must(t, os.Chmod(name, 0))
		}
		report, err := audit.Folder(t.Context(), dir, b.options())
		if report.Fault != nil {
			t.Fatalf("%s: %v", part, report.Fault)
		}
		testkit.WantError(t, err, fs.ErrPermission)
	}
}
