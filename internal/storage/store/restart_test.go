package store_test

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"sync"
	"testing"
	"time"

	"tally/client"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

// BenchmarkNodeAge kills and restarts real nodes that retain 256 MiB, with a log of one length and of ten times that.
// What a start replays depends on how long ago the last checkpoint and snapshot were, so it takes the mean of several moments.
func BenchmarkNodeAge(b *testing.B) {
	const moments, apart, step = 12, 20_000, 4000
	c := testcluster.Start(b, testcluster.Options{Learners: 1, Horizon: time.Second, Args: []string{"--retain", "256MiB", "--archive", b.TempDir()}})
	admin, saved := c.Client("admin"), 0
	for _, entries := range []int{400_000, 4_000_000} {
		means := map[string]float64{}
		for moment := range moments {
			for ; saved < entries+(moment-moments/2)*apart; saved += step {
				submitMany(b, admin, step)
			}
			time.Sleep(2 * time.Second) // For retention to catch up, and ids to be forgotten.
			for role, n := range map[string]*testcluster.Node{"voter": c.Voters[2], "learner": c.Learners[0]} {
				n.Kill()
				began := time.Now()
				n.Start()
				n.AwaitReady()
				means[role+"-start-ms"] += time.Since(began).Seconds() * 1000 / moments
				means[role+"-memory-MiB"] += residentMiB(n) / moments
				means[role+"-disk-MiB"] += folderMiB(n.DataDir) / moments
			}
		}
		b.Run(fmt.Sprint(entries), func(b *testing.B) {
			for unit, mean := range means {
				b.ReportMetric(mean, unit)
			}
		})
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
