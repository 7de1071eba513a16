package store_test

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"tally/client"
	"tally/internal/logtest"
	"tally/internal/testcluster"
)

// BenchmarkNodeAge kills and restarts real nodes that retain 256 MiB, with a log of one length and of ten times that.
func BenchmarkNodeAge(b *testing.B) {
	c := testcluster.Start(b, testcluster.Options{Learners: 1, Horizon: 2 * time.Second, Args: []string{"--retain", "256MiB", "--archive", b.TempDir()}})
	admin, saved := c.Client("admin"), 0
	for _, entries := range []int{400_000, 4_000_000} {
		for ; saved < entries; saved += 4000 {
			submitMany(b, admin, 4000)
		}
		time.Sleep(10 * time.Second) // For retention to catch up, and ids to be forgotten.
		for _, n := range []*testcluster.Node{c.Voters[2], c.Learners[0]} {
			b.Run(fmt.Sprint(entries, "/", n.Name), func(b *testing.B) {
				var starts []time.Duration
				for b.Loop() {
					n.Kill()
					began := time.Now()
					n.Start()
					n.AwaitReady()
					starts = append(starts, time.Since(began))
				}
				slices.Sort(starts)
				b.ReportMetric(starts[len(starts)/2].Seconds()*1000, "start-ms")
				b.ReportMetric(residentMiB(n), "memory-MiB")
				b.ReportMetric(folderMiB(n.DataDir), "disk-MiB")
			})
		}
	}
}

func submitMany(b *testing.B, user *client.Client, count int) {
	var done sync.WaitGroup
	attachment := make([]byte, 1000)
	for count > 0 {
		done.Add(1)
		err := user.SubmitAsync(b.Context(), client.Command{ID: client.NewID(), Opaque: true, Data: []byte("x"), Attachment: attachment}, func(_ client.Receipt, err error) {
			defer done.Done()
			if err != nil {
				b.Error(err)
			}
		})
		if err == nil {
			count--
		} else if done.Done(); errors.Is(err, client.ErrFull) {
			done.Wait()
		} else {
			b.Fatal(err)
		}
	}
	done.Wait()
}

func residentMiB(n *testcluster.Node) float64 {
	status := logtest.Must(os.ReadFile(fmt.Sprintf("/proc/%d/status", n.PID())))
	return logtest.Must(strconv.ParseFloat(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1]), 64)) / 1024
}

func folderMiB(dir string) (size float64) {
	_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			size += float64(info.Size()) / (1 << 20)
		}
		return nil
	})
	return size
}
