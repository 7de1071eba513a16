package bulk

import (
	"context"

	"tally/client"
	"tally/verify"
)

// SendWaves sends a file as one chunk, under the ids of an earlier run if there are any, and gives the waves that it took.
func (j *Job) SendWaves(ctx context.Context, ids []verify.ID) (waves [][]int, _ error) {
	now, err := j.Client.Barrier(ctx)
	if err != nil {
		return nil, err
	}
	lines, record := j.File.lines, chunk{IDs: ids}
	for _, l := range lines[len(ids):] {
		record.IDs = append(record.IDs, l.id())
	}
	p := (&idRun{Job: j, seen: now.MinIndex}).plan(ctx, lines, record.IDs, ids != nil)
	err = p.follow(func(wave []int) error {
		waves = append(waves, wave)
		j.send(ctx, record, lines, wave, p.outcomes)
		return nil
	})
	return waves, err
}

// FirstWave gives the lines that a job would send first.
func (j *Job) FirstWave(ctx context.Context, seen uint64) (first []int) {
	_ = (&idRun{Job: j, seen: seen}).plan(ctx, j.File.lines, nil, false).follow(func(wave []int) error {
		first = wave
		return nil
	})
	return first
}

// SendAndStop sends the file's only line under an id, calls then, and ends the run.
func (j *Job) SendAndStop(ctx context.Context, id verify.ID, then func()) error {
	outcomes := make([]outcome, 1)
	j.send(ctx, chunk{IDs: []verify.ID{id}}, j.File.lines, []int{0}, outcomes)
	then()
	return (&idRun{Job: j, s: new(Summary)}).stop(ctx, 0, outcomes)
}

// StopUnsent ends a run whose first line has a fault, and which has sent no other.
func (j *Job) StopUnsent(ctx context.Context) (s Summary, _ error) {
	err := (&idRun{Job: j, s: &s}).stop(ctx, 0, []outcome{{err: client.ErrInvalid}})
	return s, err
}

// StopAt ends a run whose only line, which has no id of its own, has failed.
func (j *Job) StopAt(ctx context.Context, failure error) error {
	j.File = &File{lines: []line{{number: 1}}}
	return (&idRun{Job: j, s: new(Summary)}).stop(ctx, 0, []outcome{{err: failure}})
}
