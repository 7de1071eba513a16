package bulk

import (
	"context"

	"tally/verify"
)

// Waves gives the order in which a job would send its lines by ids.
func (j *Job) Waves(ctx context.Context) ([][]int, error) {
	p, err := j.plan(ctx, j.File.lines, false)
	return p.waves, err
}

// Resume finishes a file whose only chunk has these ids, and says how many waves that took.
func (j *Job) Resume(ctx context.Context, ids []verify.ID) (waves int, _ error) {
	lines, record := j.File.lines, chunk{IDs: ids}
	outcomes, again := make([]outcome, len(lines)), func(left []line) (plan, error) { return j.plan(ctx, left, false) }
	p, err := again(lines)
	if err != nil {
		return 0, err
	}
	err = j.savedFirst(ctx, p, lines, ids).follow(lines, outcomes, func(wave []int) error {
		waves++
		j.send(ctx, record, lines, wave, outcomes)
		return nil
	}, again)
	return waves, err
}
