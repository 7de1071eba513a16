// Package run carries a scenario out from start to finish: it starts the cluster, offers the load,
// plays the faults, has the record judged, and cleans up.
//
// A run on one machine is a run across machines with a single machine in it. Either way each machine
// yields a [Record], and [Judge] turns the records into the report. An error means that the run could
// not be carried out; a broken promise is in the report.
package run

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"tally/internal/base/wait"
	"tally/internal/testing/lab/cluster"
	"tally/internal/testing/lab/process"
	"tally/internal/testing/lab/scenario"
)

// Options are the choices that are not the scenario's. The zero value is the standard run.
type Options struct {
	// Tally is the binary to run. The default is the one beside this program, or else a fresh build.
	Tally string
	// Race builds tally with the race detector; a race then counts as a crash.
	Race       bool
	NoFastPath bool
	TCPOnly    bool
	// Dir is where the nodes' data goes, in a folder of the run's own.
	Dir string
	// Keep leaves that folder in place.
	Keep bool
	// Logs is a folder for the nodes' logs. Without one they are kept only if something went wrong.
	Logs string
	// Profiles is a folder for CPU profiles of the voters, one learner and the lab.
	Profiles string
	// Archive replaces the run's own folder as the archive of a scenario with retention.
	Archive string
	// VoterCores sets that many processors apart for each voter, and others for the learners; zero shares them all.
	VoterCores int
	// Progress hears what the run is doing.
	Progress io.Writer
}

// Run carries out a scenario on this machine.
func Run(ctx context.Context, sc *scenario.Scenario, options Options) (*Report, error) {
	layout, claim, err := cluster.OnOneMachine(ctx, sc)
	if err != nil {
		return nil, err
	}
	defer claim.Close()
	var verdict *Report
	m := &machine{Options: options, sc: sc, layout: layout}
	err = m.run(ctx, func(_ context.Context, own *Record) (ok bool, err error) {
		verdict, err = Judge(sc, layout, []*Record{own})
		return err == nil && verdict.OK, err
	})
	return verdict, err
}

// Part is one machine's place in a run across several.
type Part struct {
	Machine int
	// Site is a copy of the folder that [Plan.Prepare] made.
	Site string
	// Start is when the load begins. The nodes start at once, and must be ready by then.
	Start time.Time
	// Linger is how long after the load the nodes stay up, so that other machines can finish their checks.
	// This machine's own checks are cut short if they take longer.
	Linger time.Duration
	// RecordFile is where this machine's Record goes.
	RecordFile string
}

// Play carries out one machine's part.
func Play(ctx context.Context, part Part, options Options) error {
	if late := time.Since(part.Start); late > 0 {
		return fmt.Errorf("the start time passed %s ago", late.Round(time.Second))
	}
	plan, err := LoadPlan(part.Site)
	if err != nil {
		return err
	}
	if part.Machine < 0 || part.Machine >= plan.Layout.Machines {
		return fmt.Errorf("the place must be from 0 to %d, as the hosts were listed for %s", plan.Layout.Machines-1, part.Site)
	}
	m := &machine{Options: options, sc: plan.Scenario, layout: plan.Layout, direct: plan.Direct, place: part.Machine, site: part.Site, start: part.Start}
	m.end = part.Start.Add(m.sc.Duration.D() + part.Linger)
	return m.run(ctx, func(ctx context.Context, own *Record) (bool, error) {
		if err := own.Save(part.RecordFile); err != nil {
			return false, err
		}
		m.say("wrote %s", part.RecordFile)
		if len(cluster.Local(m.cluster.Nodes)) > 0 {
			wait.Sleep(ctx, time.Until(m.end))
		}
		return len(own.Failures)+len(own.Part.Violations)+len(own.Part.Unjudged) == 0, nil
	})
}

// run gives the machine a workspace and nodes for as long as it plays and then concludes.
func (m *machine) run(ctx context.Context, conclude func(context.Context, *Record) (ok bool, err error)) (err error) {
	if m.workspace, err = process.NewWorkspace(m.Dir); err != nil {
		return err
	}
	ok, caller := false, ctx
	defer func() { err = errors.Join(err, m.cleanUp(ok || caller.Err() != nil)) }() // an interrupt leaves nothing to look into
	ctx, m.abort = context.WithCancelCause(ctx)
	defer m.abort(nil)
	go m.guard(ctx)

	var own *Record
	if err = m.startCluster(ctx); err == nil {
		own, err = m.play(ctx)
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	} else if err != nil {
		return err
	}
	ok, err = conclude(ctx, own)
	return err
}

func (m *machine) cleanUp(ok bool) error {
	if m.cluster != nil && ok {
		m.cluster.Close(syscall.SIGKILL)
	} else if m.cluster != nil {
		m.cluster.Close(syscall.SIGQUIT)
	}
	if m.Keep {
		m.say("the run's folder is %s", m.workspace.Dir)
		return m.workspace.Keep()
	}
	if !ok && m.Logs == "" && m.cluster != nil {
		kept := filepath.Join(filepath.Dir(m.workspace.Dir), "logs-of-"+filepath.Base(m.workspace.Dir))
		if os.Rename(m.cluster.Logs, kept) == nil {
			m.say("the nodes' logs are in %s", kept)
		}
	}
	return m.workspace.Remove()
}
