package mark

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"tally/internal/recovery/mark/marktest"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
)

// The limit is the whole process's, so this test runs beside no other.
func TestRunningOutOfDescriptorsChangesNeitherHostNorBoot(t *testing.T) {
	host := hostIn(os.DirFS("/"))
	logtest.Must(Boot())
	var usual syscall.Rlimit
	testkit.Must(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual))
	path := filepath.Join(marktest.Dir(t), "mark")
	for name, call := range map[string]func() error{
		"the boot": func() error { _, err := Boot(); return err },
		"the host": func() error {
			if Host() != host {
				return errors.New("it is another")
			}
			return nil
		},
		"the file": func() error {
			f, err := openLocked(path)
			if err != nil {
				return err
			}
			return f.Close()
		},
	} {
		restored := make(chan error)
		testkit.Must(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: usual.Max}))
		time.AfterFunc(100*time.Millisecond, func() { restored <- syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual) })
		err := call()
		if testkit.Must(t, <-restored); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}
