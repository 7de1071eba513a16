package gate_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"
	"time"

	"tally/internal/testing/kit"
	"tally/internal/testing/lab/process"
)

var timedFor = flag.Duration("abuse-for", 8*time.Second, "how long BenchmarkBesideAbuse times each abuse")

// BenchmarkBesideAbuse times 500 commands a second, while two of the voters are abused at ten times the size
// that once stopped a cluster. Each voter has 2 GiB, 4,096 files and the cores named. The timing client has
// two more cores, and the abusers have the rest, as if all were on machines of their own.
func BenchmarkBesideAbuse(b *testing.B) {
	sets := [][]abuse{nil, abuses}
	for _, a := range abuses {
		sets = append(sets, []abuse{a})
	}
	for _, cores := range []int{1, 4} {
		for i, set := range sets {
			name := []string{"none", "all", ""}[min(i, 2)]
			if name == "" {
				name = set[0].name
			}
			b.Run(fmt.Sprintf("%d-cores/%s", cores, name), func(b *testing.B) { timeBeside(b, cores, set) })
		}
	}
}

func timeBeside(b *testing.B, cores int, set []abuse) {
	const timerCores, abusersCores = 2, 2
	cpus, err := process.Allowed(3*cores + timerCores + abusersCores)
	if err != nil {
		b.Skip(err)
	}
	timers, rest := cpus[3*cores:][:timerCores], cpus[3*cores+timerCores:]
	testkit.Must(b, process.Confine(rest))
	defer process.Unconfine()
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(len(rest)))

	c := startTarget(b, 2<<30, func(voter int) string { return "ulimit -n 4096; " + moveTo(cpus[voter*cores:][:cores]) })
	timed := c.startTimer(timers)
	var abusers []*abuser
	for _, a := range set {
		for _, n := range c.Voters[:2] {
			under, stop := c.start(a, n, 10*a.count)
			defer stop()
			abusers = append(abusers, under)
		}
	}
	p50, p99 := timed()
	var refused int64
	for _, a := range abusers {
		refused += a.refused.Load()
	}
	b.ReportMetric(p50, "p50-ms")
	b.ReportMetric(p99, "p99-ms")
	b.ReportMetric(float64(c.peak()>>20), "peak-MiB")
	b.ReportMetric(float64(refused), "refusals")
}

// moveTo is a line of Bash that keeps the shell, and so the program that it becomes, to some processors.
func moveTo(cpus []int) string {
	return "taskset --pid --cpu-list " + strings.ReplaceAll(strings.Trim(fmt.Sprint(cpus), "[]"), " ", ",") + " $$ >/dev/null"
}

// startTimer starts tally bench in a process of its own, which the abusers' goroutines cannot delay.
func (c *target) startTimer(cpus []int) (finish func() (p50, p99 float64)) {
	self, err := os.Executable()
	testkit.Must(c.t, err)
	var output bytes.Buffer
	bench := exec.CommandContext(c.t.Context(), "bash", "-c", moveTo(cpus)+`; exec -a tally "$0" "$@"`,
		self, "bench", "--connection", c.UserDir("admin"), "--rate", "500", "--duration", timedFor.String(), "--json")
	bench.Stdout, bench.Stderr = &output, os.Stderr
	testkit.Must(c.t, bench.Start())
	time.Sleep(time.Second / 2) // for its connections, which it makes before it starts its clock
	return func() (p50, p99 float64) {
		var result struct {
			P50 float64 `json:"p50_ms"`
			P99 float64 `json:"p99_ms"`
		}
		testkit.Must(c.t, errors.Join(bench.Wait(), json.Unmarshal(output.Bytes(), &result)))
		return result.P50, result.P99
	}
}
