package bulk

import "context"

// Waves gives the order in which a job would send its lines by ids.
func (j *Job) Waves(ctx context.Context) ([][]int, error) {
	p, err := j.plan(ctx, j.File.lines, false)
	return p.waves, err
}
