package run

import (
	"context"
	"sync"
	"time"

	"tally/internal/base/wait"
	"tally/internal/stage"
	"tally/internal/stage/stagepb"
	"tally/internal/testing/lab/cluster"
	"tally/internal/testing/lab/report"
)

// measureStages returns, for each voter of this machine that took commands after the warm-up, where they spent their time.
// It also returns every voter's seconds.
func (m *machine) measureStages(ctx context.Context, start time.Time) (map[string][]report.Stage, map[string][]report.VoterSecond) {
	voters := cluster.Local(m.cluster.Voters)
	sums, seconds := make([]stage.Histograms, len(voters)), make([][]report.VoterSecond, len(voters))
	var asking sync.WaitGroup
	for i, voter := range voters {
		asking.Go(func() { sums[i], seconds[i] = m.sumStages(ctx, voter, start) })
	}
	asking.Wait()
	byVoter, secondsByVoter := map[string][]report.Stage{}, map[string][]report.VoterSecond{}
	for i, voter := range voters {
		secondsByVoter[voter.Name] = seconds[i]
		if sums[i][stage.Total].Count() > 0 {
			byVoter[voter.Name] = report.Stages(&sums[i])
		}
	}
	return byVoter, secondsByVoter
}

// sumStages asks every second, since a voter that restarts counts from zero again.
func (m *machine) sumStages(ctx context.Context, voter *cluster.Node, start time.Time) (sum stage.Histograms, seconds []report.VoterSecond) {
	var last stage.Histograms
	var started, called int64
	warmup, end := m.sc.Warmup.D(), m.sc.Duration.D()
	for at := warmup; at < end+time.Second && wait.Sleep(ctx, time.Until(start.Add(min(at, end)))); at += time.Second {
		// A voter that is paused must not hold up the end of the run.
		asking, cancel := context.WithDeadline(ctx, start.Add(min(at, end)+time.Second))
		status, err := voter.Status(asking)
		cancel()
		if err != nil {
			continue
		}
		if status.GetStartedMs() != started {
			started, last = status.GetStartedMs(), stage.Histograms{}
		}
		now, calls := stagepb.Read(status.GetVoter()), voter.Host.Calls()
		if at > warmup {
			gained := now.Since(&last)
			sum.Add(gained)
			seconds = append(seconds, report.NewVoterSecond(min(at, end).Seconds(), &gained, calls-called, status))
		}
		last, called = now, calls
	}
	return sum, seconds
}
