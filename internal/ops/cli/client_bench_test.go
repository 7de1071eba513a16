package cli_test

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tally/internal/testing/kit/testcluster"
)

var fileLines = flag.Int("lines", 500_000, "the lines of the file in BenchmarkFile")

// BenchmarkFile submits a file whose every line depends on the one before, and then exports and verifies a statement of it.
func BenchmarkFile(b *testing.B) {
	var sheet strings.Builder
	sheet.WriteString("from,to,amount,reference,date,memo\n")
	cents := 0
	for i := range *fileLines {
		cents += 100_050 + 100*(i/2%1000)
		fmt.Fprintf(&sheet, "%d,%d,\"1,%03d.50\",E2E-%d,22.12.2025,invoice %d\n", 1+2*(i%2), 3-i%2, i/2%1000, i, i)
	}
	dir := b.TempDir()
	jsonl, csv, statement := filepath.Join(dir, "in.jsonl"), filepath.Join(dir, "in.csv"), filepath.Join(dir, "statement.json")
	for path, text := range map[string]string{jsonl: payable(payments(*fileLines / 2)), csv: sheet.String()} {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			b.Fatal(err)
		}
	}
	c := testcluster.Start(b, testcluster.Options{})
	c.MustRun("open", "1", "--issuing")
	for _, step := range []struct {
		name  string
		times int
		args  []string
	}{
		{"bulk-jsonl", 1, []string{"bulk", jsonl, "--batch", "jsonl"}},
		{"bulk-csv", 1, []string{"bulk", csv, "--batch", "csv", "--total", fmt.Sprintf("%d.%02d", cents/100, cents%100), "--decimals", "2"}},
		{"statement-csv", 2, []string{"statement", "3", "--output", filepath.Join(dir, "statement.csv")}},
		{"statement-json", 2, []string{"statement", "3", "--output", statement}},
		{"verify", 2, []string{"verify", statement}},
	} {
		began := time.Now()
		c.MustRun(step.args...)
		b.ReportMetric(float64(step.times**fileLines)/time.Since(began).Seconds(), step.name+"-lines/s")
	}
}
