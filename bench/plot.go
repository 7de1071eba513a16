package main

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"strconv"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/plotutil"
	"gonum.org/v1/plot/vg"
)

// ceiling is where a plot puts a p99 that is longer, or that landed on a lost command.
const ceiling = 10_000

// drawPlots draws p99 against the offered rate, and p99 through the failover scenario.
func drawPlots(trials []trial, dir string) error {
	return errors.Join(
		draw(filepath.Join(dir, "rate.svg"), "p99 against the offered rate (median trial)", "thousand commands/s",
			func(s system) plotter.XYs { return rateCurve(atRates(trials, s)) }),
		draw(filepath.Join(dir, "failover.svg"), "p99 of each second: the leader is killed, paused, then slowed", "seconds",
			func(s system) plotter.XYs { return timeline(matching(trials, s.name, failover)) }),
	)
}

// atRates counts a peer's steady trials too: with no learners, they differ from its peak trials only in length.
func atRates(trials []trial, s system) []trial {
	if s.peer == nil {
		return matching(trials, s.name, peak)
	}
	return append(matching(trials, s.name, peak), matching(trials, s.name, steady)...)
}

func rateCurve(trials []trial) (points plotter.XYs) {
	byRate := map[float64][]float64{}
	for _, t := range trials {
		byRate[t.rate] = append(byRate[t.rate], math.Min(t.p99, ceiling))
	}
	for _, rate := range slices.Sorted(maps.Keys(byRate)) {
		slices.Sort(byRate[rate])
		points = append(points, plotter.XY{X: rate / 1000, Y: byRate[rate][len(byRate[rate])/2]})
	}
	return points
}

// timeline follows the trial with the median longest gap.
func timeline(trials []trial) (points plotter.XYs) {
	if len(trials) == 0 {
		return nil
	}
	slices.SortFunc(trials, func(x, y trial) int { return cmp.Compare(x.longestGap, y.longestGap) })
	for at, p99 := range trials[len(trials)/2].secondP99 {
		points = append(points, plotter.XY{X: float64(at), Y: math.Min(p99, ceiling)})
	}
	return points
}

func draw(path, title, across string, curve func(system) plotter.XYs) error {
	p := newPlot(title, across, "p99, ms", 10, 20, latencyBudget, 100, 300, 1000, 3000, ceiling)
	drawn := false
	for i, s := range systems {
		points := curve(s)
		if len(points) == 0 {
			continue
		}
		if err := addCurve(p, i, s.title, points); err != nil {
			return err
		}
		drawn = true
	}
	if !drawn {
		return nil
	}
	return savePlot(p, path)
}

// newPlot has a logarithmic scale of times, from the first tick to the last.
func newPlot(title, across, up string, ms ...int) *plot.Plot {
	p := plot.New()
	p.Title.Text, p.X.Label.Text, p.Y.Label.Text = title, across, up
	var ticks plot.ConstantTicks
	for _, at := range ms {
		ticks = append(ticks, plot.Tick{Value: float64(at), Label: strconv.Itoa(at)})
	}
	p.Y.Scale, p.Y.Tick.Marker, p.Y.Min, p.Y.Max = plot.LogScale{}, ticks, ticks[0].Value, ticks[len(ticks)-1].Value
	p.Legend.Top, p.Legend.Left = true, true
	p.Add(plotter.NewGrid())
	return p
}

// addCurve draws points in the colour and shape of a number.
func addCurve(p *plot.Plot, style int, name string, points plotter.XYs) error {
	line, marks, err := plotter.NewLinePoints(points)
	if err != nil {
		return err
	}
	color := plotutil.DarkColors[style%len(plotutil.DarkColors)]
	line.Color, marks.Color, marks.Shape, marks.Radius = color, color, plotutil.Shape(style), 2
	p.Add(line, marks)
	p.Legend.Add(name, line, marks)
	return nil
}

func savePlot(p *plot.Plot, path string) error {
	return p.Save(24*vg.Centimeter, 10*vg.Centimeter, path)
}
