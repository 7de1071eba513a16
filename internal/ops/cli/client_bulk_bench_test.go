package cli_test

import (
	"bufio"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"tally/client"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
)

var bulkLines = flag.Int("bulk-lines", 1_000_000, "the lines of the file in BenchmarkBulk")

// BenchmarkBulk times tally bulk as a process, from its start to its end, and counts the entries that it wastes.
// To move the lead, the leader is frozen for 300 ms in every second.
func BenchmarkBulk(b *testing.B) {
	for _, c := range []struct {
		name   string
		moving bool
		write  func(*testing.B) []string
	}{{"references", false, writePayroll}, {"moving-lead", true, writePayroll}, {"pain.001", false, writePain}} {
		b.Run(c.name, func(b *testing.B) {
			cluster := testcluster.Start(b, testcluster.Options{})
			cluster.MustRun("open", "1", "--issuing", "--asset", "EUR", "--decimals", "2")
			cluster.MustRun("open", "1000", "--count", "100000", "--asset", "EUR")
			sender := exec.CommandContext(b.Context(), logtest.Must(os.Executable()),
				append([]string{"bulk", "--batch", "may", "--connection", cluster.UserDir("admin")}, c.write(b)...)...)
			sender.Args[0], sender.Stderr = "tally", os.Stderr
			began, ended, moves := time.Now(), make(chan error, 1), 0
			testkit.Must(b, sender.Start())
			go func() { ended <- sender.Wait() }()
			for admin := cluster.Client("admin"); len(ended) == 0; time.Sleep(50 * time.Millisecond) {
				if payer, err := admin.Balance(b.Context(), 1, client.Freshness{}); err == nil && payer.Balance < 0 {
					break
				}
			}
			b.ReportMetric(time.Since(began).Seconds(), "s-to-first-line")
			for c.moving && len(ended) == 0 {
				time.Sleep(700 * time.Millisecond)
				name := cluster.Voters[0].Status().GetVoter().GetLeader()
				cluster.Node(name).Pause()
				time.Sleep(300 * time.Millisecond)
				cluster.Node(name).Resume()
				moves++
			}
			testkit.Must(b, <-ended)
			lines := float64(*bulkLines)
			b.ReportMetric(lines/time.Since(began).Seconds(), "lines/s")
			b.ReportMetric(float64(sender.ProcessState.SysUsage().(*syscall.Rusage).Maxrss)/1024, "MiB")
			b.ReportMetric((sender.ProcessState.UserTime()+sender.ProcessState.SystemTime()).Seconds()*1e6/lines, "cpu-µs/line")
			b.ReportMetric(float64(moves), "freezes")
			b.ReportMetric(100*float64(countOutOfTurn(b, cluster))/lines, "%out_of_turn")
		})
	}
}

// writePayroll has a few payees that are far busier than the rest. It streams, since a child's peak of memory starts at its parent's.
func writePayroll(b *testing.B) []string {
	file := logtest.Must(os.Create(filepath.Join(b.TempDir(), "pay.csv")))
	text, random := bufio.NewWriter(file), rand.New(rand.NewPCG(rand.Uint64(), 0))
	payees := rand.NewZipf(random, 1.1, 10, 99_999)
	fmt.Fprintln(text, "from,to,amount,reference,date,memo")
	today, total := time.Now().UTC().Format(time.DateOnly), 0
	for i := range *bulkLines {
		cents := 100 + random.IntN(500_000)
		total += cents
		fmt.Fprintf(text, "1,%d,%d.%02d,E2E-%09d,%s,invoice %d\n", 1000+payees.Uint64(), cents/100, cents%100, i, today, i)
	}
	fmt.Fprintf(text, "Total,,%d.%02d\n", total/100, total%100)
	testkit.Must(b, errors.Join(text.Flush(), file.Close()))
	return []string{file.Name()}
}

// writePain indents its payments, which take about 600 bytes each.
func writePain(b *testing.B) []string {
	file, table := logtest.Must(os.Create(filepath.Join(b.TempDir(), "pay.xml"))), filepath.Join(b.TempDir(), "ibans.csv")
	iban := func(account uint64) string { return fmt.Sprintf("XA00%018d", account) }
	rows := fmt.Appendf(nil, "iban,account\n%s,1\n", iban(1))
	for account := uint64(1000); account < 101_000; account++ {
		rows = fmt.Appendf(rows, "%s,%d\n", iban(account), account)
	}
	text, payees := bufio.NewWriter(file), rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.1, 10, 99_999)
	fmt.Fprintf(text, painHead, *bulkLines, fmt.Sprintf("%d.00", *bulkLines*125), time.Now().Format(time.DateOnly), iban(1))
	for i := range *bulkLines {
		fmt.Fprintf(text, painPayment, fmt.Sprintf("E2E-%09d", i), "125.00", iban(1000+payees.Uint64()), fmt.Sprint("invoice ", i))
	}
	fmt.Fprint(text, painTail)
	testkit.Must(b, errors.Join(text.Flush(), file.Close(), os.WriteFile(table, rows, 0o600)))
	return []string{file.Name(), "--ibans", table}
}

func countOutOfTurn(b *testing.B, cluster *testcluster.Cluster) (count int) {
	admin := cluster.Client("admin")
	end := logtest.Must(admin.Barrier(b.Context())).MinIndex
	for batch, err := range admin.Tail(b.Context(), client.TailQuery{Until: &end}) {
		testkit.Must(b, err)
		for _, raw := range batch.Results {
			if result, err := ledger.ParseResult(raw); err == nil && result.Code == ledger.OutOfTurn {
				count++
			}
		}
	}
	return count
}
