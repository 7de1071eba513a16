package testcluster

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/gofrs/flock"

	testkit "tally/internal/testing/kit"
)

// places is how many tests may run clusters at once, over all test binaries. Left alone, go test runs the square of
// the number of cores, and hundreds of nodes that sync to one disk stall each other for seconds.
func places() int {
	if testkit.RaceDetector {
		return max(runtime.NumCPU()/3, 1) // Three voters and their notaries need that much under the detector.
	}
	return min(2*runtime.NumCPU(), 32)
}

// allowedProcessors is the process's affinity mask. Runs that are pinned apart do not wait for each other's places.
func allowedProcessors() string {
	status, _ := os.ReadFile("/proc/self/status")
	if found := regexp.MustCompile(`Cpus_allowed:\s*(\S+)`).FindSubmatch(status); found != nil {
		return string(found[1])
	}
	return "all"
}

var placed sync.Map // of the tests that have a place

// awaitPlace returns once the test has a place, which it keeps until it ends. The kernel frees that of a process that dies.
func awaitPlace(t testing.TB) {
	t.Helper()
	_, has := placed.LoadOrStore(t, true)
	if has {
		return
	}
	// Not under TMPDIR, which differs between runs that go on side by side.
	dir := filepath.Join("/dev/shm", fmt.Sprint("tally-test-places-", os.Getuid(), "-", allowedProcessors()))
	testkit.Must(t, os.MkdirAll(dir, 0o700))
	for ; ; time.Sleep(100 * time.Millisecond) {
		for i := range places() {
			place := flock.New(filepath.Join(dir, fmt.Sprint(i)))
			free, err := place.TryLock()
			testkit.Must(t, err)
			if free {
				t.Cleanup(func() {
					placed.Delete(t)
					_ = place.Close()
				})
				return
			}
		}
	}
}
