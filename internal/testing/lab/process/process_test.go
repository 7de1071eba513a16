package process

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"tally/internal/testing/kit"
)

func shell(t *testing.T, script string) (*Service, chan error) {
	crashes := make(chan error, 1)
	s := &Service{Program: "sh", Args: []string{"-c", script}, Log: filepath.Join(t.TempDir(), "log"), Crashed: func(err error) { crashes <- err }}
	t.Cleanup(func() { s.Close(syscall.SIGKILL) })
	testkit.Must(t, s.Release())
	return s, crashes
}

func TestOverlappingHoldsKeepAServiceDown(t *testing.T) {
	s, crashes := shell(t, "exec sleep 600")
	s.Pause()
	s.Hold(syscall.SIGTERM)
	s.Hold(syscall.SIGKILL)
	testkit.Must(t, s.Release())
	if s.current != nil {
		t.Fatal("the service runs while one hold is left")
	}
	testkit.Must(t, s.Release())
	if s.current == nil || len(crashes) > 0 {
		t.Fatal("the service did not start again, or a hold was taken for a crash")
	}
}

func TestCrashIsReportedWithTheLog(t *testing.T) {
	_, crashes := shell(t, "echo the cause >&2; exit 3")
	if err := <-crashes; !strings.Contains(err.Error(), "exit status 3") || !strings.Contains(err.Error(), "the cause") {
		t.Errorf("got %v", err)
	}
}

func TestOnlyAbandonedWorkspacesAreSwept(t *testing.T) {
	parent := t.TempDir()
	open := func() *Workspace {
		w, err := NewWorkspace(parent)
		testkit.Must(t, err)
		t.Cleanup(func() { testkit.Must(t, w.Remove()) })
		return w
	}
	live, kept, abandoned := open(), open(), open()
	survives := map[string]bool{live.Dir: true, kept.Dir: true, abandoned.Dir: false}
	testkit.Must(t, kept.Keep())
	testkit.Must(t, abandoned.locks[0].Close())
	open()
	for dir, want := range survives {
		if _, err := os.Stat(dir); (err == nil) != want {
			t.Errorf("%s: %v, want it there: %t", dir, err, want)
		}
	}
	if err := live.CheckRoom(1 << 60); err == nil {
		t.Error("an exbibyte was said to fit")
	}
}
