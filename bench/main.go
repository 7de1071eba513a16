// Command bench runs Tally, etcd, NATS JetStream and hashicorp/raft in turn under the same
// load and delays, and prints the comparison as a table, with plots beside the saved trials.
//
// Run it from this folder, or as `go run -C bench .`. It builds every program that it needs.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"tally/bench/peer"
)

type options struct {
	systems, measures []string
	runs              int
	rate              float64
	hold, batch       time.Duration
	out, work, etcd   string
	memoryGiB         uint64
}

func main() {
	var err error
	if len(os.Args) > 1 && os.Args[1] == peer.RaftNodeCommand {
		err = peer.ServeRaft(os.Args[2:])
	} else {
		err = compare(parseFlags())
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "bench:", err)
		os.Exit(1)
	}
}

func parseFlags() (o options) {
	systems := flag.String("systems", "tally,etcd,nats,raft", "the systems to run")
	measures := flag.String("measures", "steady,failover,peak", "what to measure; empty only prints the trials already in -out")
	flag.IntVar(&o.runs, "runs", 3, "trials behind each figure")
	flag.Float64Var(&o.rate, "rate", 0, "for peak: try only this many commands/s, in place of a search")
	flag.DurationVar(&o.hold, "hold", 30*time.Second, "for peak: how long a rate must be held")
	flag.DurationVar(&o.batch, "batch", 0, "how long a peer's commands are gathered into one write (default: each peer's best)")
	flag.StringVar(&o.out, "out", "results", "the folder for trials and plots; the table covers every trial in it")
	flag.StringVar(&o.work, "work", os.TempDir(), "a folder on the disk to be measured; a trial needs up to 50 GB")
	flag.StringVar(&o.etcd, "etcd", "", "an etcd binary to use in place of the version in go.mod")
	flag.Uint64Var(&o.memoryGiB, "memory", 12, "the hard cap on each peer node's memory, in GiB")
	flag.Parse()
	comma := func(r rune) bool { return r == ',' }
	o.systems, o.measures = strings.FieldsFunc(*systems, comma), strings.FieldsFunc(*measures, comma)
	return o
}

func compare(o options) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := o.check(); err != nil {
		return err
	}
	work, err := os.MkdirTemp(o.work, "tally-bench-")
	if err = errors.Join(err, os.MkdirAll(o.out, 0o750)); err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(work) }()
	b := &bench{options: o, dir: work}
	for _, measure := range o.measures {
		for _, system := range o.systems {
			if err := b.measure(ctx, system, measure); err != nil {
				return fmt.Errorf("%s, %s: %w", system, measure, err)
			}
		}
	}
	trials, err := loadTrials(o.out)
	if err != nil {
		return err
	}
	fmt.Print(table(trials))
	return drawPlots(trials, o.out)
}

func (o options) check() error {
	for _, name := range o.systems {
		if _, known := systemNamed(name); !known {
			return fmt.Errorf("unknown system %q: use tally, etcd, nats or raft", name)
		}
	}
	for _, name := range o.measures {
		if name != steady && name != failover && name != peak {
			return fmt.Errorf("unknown measure %q: use %s, %s or %s", name, steady, failover, peak)
		}
	}
	if o.runs < 1 || o.rate < 0 || o.hold <= 0 || o.batch < 0 || o.memoryGiB == 0 || flag.NArg() > 0 {
		return errors.New("-runs, -hold and -memory must be positive, -rate and -batch not negative, and there are no other arguments")
	}
	return nil
}
