package main

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"tally/internal/testing/lab/report"
	"tally/internal/testing/lab/scenario"
)

const (
	trialsFile = "trials.csv"
	// trialsHeader is a comment, so that files of trials can be joined with cat.
	trialsHeader = "# system,measure,checks held,rate,submitted,saved,saved a second,p50,p99,p99.9,slowest,p99 in a,p99 in b,p99 in c,longest gap,CPU s,notaries' CPU s,% withheld by the host,p99 of each second...\n"
)

// trial is one run of one system, which is saved as one line. Times are in milliseconds,
// and a percentile that landed on a command that was never saved is infinite.
type trial struct {
	system, measure        string
	ok                     bool
	rate, submitted, saved float64
	savedPerSecond         float64
	p50, p99, p999         float64
	slowest                float64
	regionP99              [len(scenario.Regions)]float64
	longestGap, cpuSeconds float64
	// These two are NaN in trials that did not measure them.
	notarySeconds, withheld float64
	secondP99               []float64
}

func newTrial(system, measure string, rate float64, r *report.Report) trial {
	t := trial{
		system: system, measure: measure, ok: r.OK, rate: rate, submitted: float64(r.Submitted), saved: float64(r.Saved),
		p50: orNever(r.Latency.P50), p99: orNever(r.Latency.P99), p999: orNever(r.Latency.P999), slowest: orNever(r.Latency.Max),
		savedPerSecond: r.SavedPerSecond, longestGap: r.LongestGap, withheld: r.Cores.WithheldPercent,
	}
	for i, region := range scenario.Regions {
		t.regionP99[i] = orNever(r.LatencyByRegion[string(region)].P99)
	}
	for _, voter := range r.Voters {
		t.cpuSeconds += voter.CPUSeconds
	}
	for _, notary := range r.Notaries {
		t.notarySeconds += notary.CPUSeconds
	}
	for _, second := range r.Seconds {
		t.secondP99 = append(t.secondP99, orNever(second.Latency.P99))
	}
	return t
}

func orNever(ms *float64) float64 {
	if ms == nil {
		return math.Inf(1)
	}
	return *ms
}

func (t *trial) held() bool { return t.ok && t.p99 < latencyBudget }

// numbers lists the columns that follow the first three.
func (t *trial) numbers() []*float64 {
	all := []*float64{
		&t.rate, &t.submitted, &t.saved, &t.savedPerSecond, &t.p50, &t.p99, &t.p999, &t.slowest,
		&t.regionP99[0], &t.regionP99[1], &t.regionP99[2], &t.longestGap, &t.cpuSeconds, &t.notarySeconds, &t.withheld,
	}
	for i := range t.secondP99 {
		all = append(all, &t.secondP99[i])
	}
	return all
}

func (t *trial) line() string {
	columns := []string{t.system, t.measure, strconv.FormatBool(t.ok)}
	for _, number := range t.numbers() {
		columns = append(columns, strconv.FormatFloat(math.Round(*number*10)/10, 'f', -1, 64))
	}
	return strings.Join(columns, ",") + "\n"
}

func parseTrial(line string) (t trial, err error) {
	columns := strings.Split(line, ",")
	seconds := len(columns) - 3 - len(t.numbers())
	if seconds < 0 {
		return t, errors.New("too few columns")
	}
	t.system, t.measure, t.secondP99 = columns[0], columns[1], make([]float64, seconds)
	if err := errors.Join(checkSystem(t.system), checkMeasure(t.measure)); err != nil {
		return t, err
	}
	t.ok, err = strconv.ParseBool(columns[2])
	for i, number := range t.numbers() {
		if err == nil {
			*number, err = strconv.ParseFloat(columns[3+i], 64)
		}
	}
	return t, err
}

func (t *trial) save(dir string) error {
	file, err := os.OpenFile(filepath.Join(dir, trialsFile), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	text := t.line()
	if info, err := file.Stat(); err == nil && info.Size() == 0 {
		text = trialsHeader + text
	}
	_, err = file.WriteString(text)
	return errors.Join(err, file.Close())
}

func loadTrials(dir string) (trials []trial, err error) {
	path := filepath.Join(dir, trialsFile)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s has no trials: name some -measures, or another folder with -out", dir)
	} else if err != nil {
		return nil, err
	}
	for i, line := range strings.Split(string(text), "\n") {
		if line = strings.TrimSpace(line); line == "" || line[0] == '#' {
			continue
		}
		t, err := parseTrial(line)
		if err != nil {
			return nil, fmt.Errorf("%s:%d is not a trial, so mend or remove it: %w", path, i+1, err)
		}
		trials = append(trials, t)
	}
	return trials, nil
}
