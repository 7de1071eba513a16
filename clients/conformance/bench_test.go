package conformance_test

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

// BenchmarkPayments has one process pay at a fixed rate, or as fast as it can, and times each payment until its result is verified.
// Give the number of payments, as in -benchtime 200000x. As many are first paid untimed, so that compilers warm up.
func BenchmarkPayments(b *testing.B) {
	for _, rate := range []int{1000, 10_000, 40_000, 0} {
		for _, language := range languages(b) {
			b.Run(fmt.Sprintf("rate=%d/%s", rate, language), func(b *testing.B) {
				if b.N == 1 {
					return // the testing package's trial run
				}
				d := startDriver(b, language)
				alice := d.connect(startBank(b, testcluster.Options{}).UserDir("alice"))
				load := func(name string) []int {
					r := request{Op: "load", payment: rent(name), Count: b.N, Window: 20_000}
					if r.DateMS = time.Now().UnixMilli(); rate > 0 {
						r.GapNS = int64(time.Second) / int64(rate)
					}
					return slices.Sorted(slices.Values(d.must(alice.do(r)).WaitsUS))
				}
				load("warm-")
				before := d.processorTime()
				b.ResetTimer()
				waits := load("timed-")
				b.StopTimer()
				b.ReportMetric(float64((d.processorTime()-before).Microseconds())/float64(b.N), "cpu-µs/op")
				failures, _ := slices.BinarySearch(waits, 0)
				b.ReportMetric(float64(failures), "failures")
				b.ReportMetric(float64(b.N-failures)/b.Elapsed().Seconds(), "payments/s")
				b.ReportMetric(float64(waits[b.N/2])/1000, "p50-ms")
				b.ReportMetric(float64(waits[b.N*99/100])/1000, "p99-ms")
			})
		}
	}
}

// processorTime is what the driver's process has used, as Linux counts it.
func (d *driver) processorTime() (sum time.Duration) {
	const user, system, tick = 13, 14, 10 * time.Millisecond
	for _, ticks := range strings.Fields(string(logtest.Must(os.ReadFile(fmt.Sprintf("/proc/%d/stat", d.pid())))))[user : system+1] {
		sum += time.Duration(logtest.Must(strconv.Atoi(ticks))) * tick
	}
	return sum
}
