package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/plotutil"
	"gonum.org/v1/plot/vg"

	"tally/internal/testing/lab/report"
)

// The scale of a run's plot, in ms. A time beyond either end is drawn at that end, and a command that was never saved at the top.
const shortest, longest = 10, 100_000

// drawReport plots each second of a run from the lab's report, in a file of the same name in dir.
func drawReport(path, dir string) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var r report.Report
	if err := json.Unmarshal(text, &r); err != nil {
		return fmt.Errorf("%s is not a report of tally-lab: %w", path, err)
	}
	if len(r.Seconds) == 0 {
		return fmt.Errorf("%s has no seconds of load; give the file that tally-lab writes for --report", path)
	}
	p := newPlot(r.Name, "seconds of load", "ms", shortest, 20, latencyBudget, 100, 300, 1000, 3000, 10_000, longest)
	for i, c := range curvesOf(r.Seconds) {
		if len(c.points) == 0 {
			continue
		}
		if err := addCurve(p, i, c.name, c.points); err != nil {
			return err
		}
	}
	if err := markEvents(p, r.Events); err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o750); err != nil {
		return err
	}
	return savePlot(p, filepath.Join(dir, strings.TrimSuffix(filepath.Base(path), ".json")+".svg"))
}

type curve struct {
	name   string
	points plotter.XYs
}

func curvesOf(seconds []report.Second) []curve {
	curves := []curve{{name: "receipts, p50"}, {name: "receipts, p99"}, {name: "learners' lag, p50"}, {name: "learners' lag, p99"}}
	add := func(to []curve, at int, s report.Spread) {
		for i, ms := range []*float64{s.P50, s.P99} {
			to[i].points = append(to[i].points, plotter.XY{X: float64(at), Y: min(max(orNever(ms), shortest), longest)})
		}
	}
	for at, s := range seconds {
		if s.Submitted > 0 {
			add(curves, at, s.Latency)
		}
		if s.Lag != nil {
			add(curves[2:], at, *s.Lag)
		}
	}
	return curves
}

// markEvents draws a line at the start of each event. The labels step down, since events may be close together.
func markEvents(p *plot.Plot, events []report.Event) error {
	for i, e := range events {
		at := e.At / 1000
		line, err := plotter.NewLine(plotter.XYs{{X: at, Y: shortest}, {X: at, Y: longest}})
		if err != nil {
			return err
		}
		line.Dashes, line.Width = plotutil.Dashes(2), vg.Points(0.5)
		label, err := plotter.NewLabels(plotter.XYLabels{XYs: plotter.XYs{{X: at, Y: longest}}, Labels: []string{fmt.Sprint(e.Do, " ", e.Target)}})
		if err != nil {
			return err
		}
		label.Offset = vg.Point{X: 2, Y: vg.Length(-11 * (1 + i%3))}
		p.Add(line, label)
	}
	return nil
}
