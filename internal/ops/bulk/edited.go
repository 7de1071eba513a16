package bulk

import (
	"context"

	"tally/ledger"
)

// Version 4 kept only a batch's newest file, so an earlier one is not recognised under another name. Its payments stop it all the same.
// A line that makes none, and would take effect again, is looked for among the lines of each batch that may have had such a file.

// isSetting says that nothing but its file's digest keeps a line from being carried out twice.
func isSetting(line ledger.Command) bool {
	switch line.(type) {
	case ledger.Mandate, ledger.Limit, ledger.Freeze, ledger.Reserve:
		return true
	}
	return false
}

// findSettings raises each such line's entry to that of an equal one, and notes the newest batch that can no longer be searched.
func (j *Job) findSettings(ctx context.Context, c *comparison, left []uint32, entries []uint64) error {
	booked := map[ledger.Digest]uint64{}
	for i := 0; i < len(left) && c.below < c.before.Upgraded; i++ {
		if isSetting(j.line(left[i]).Command()) {
			booked[j.names[left[i]]] = 0
		}
	}
	for after, more := max(c.below, 1)-1, len(booked) > 0; more; {
		page, err := j.listBatches(ctx, ledger.EditedBatchesQuery(after))
		if err != nil {
			return err
		}
		for _, batch := range page {
			if after = batch.Began; batch.Name == j.Batch {
				continue
			}
			if err := j.searchBatch(ctx, c, batch.Name, booked); err != nil {
				return err
			}
		}
		more = len(page) == ledger.MaxOpenBatches
	}
	for i, place := range left {
		entries[i] = max(entries[i], booked[j.names[place]])
	}
	return nil
}

func (j *Job) searchBatch(ctx context.Context, c *comparison, batch string, booked map[ledger.Digest]uint64) error {
	state, err := j.readOther(ctx, batch)
	if err != nil {
		return err
	} else if state.Unlisted > 0 {
		c.unlisted = ledger.OpenBatch{Name: batch, Began: state.Began}
	}
	lines, err := j.listBooked(ctx, batch, state)
	for _, line := range lines {
		if entry, wanted := booked[line.Name]; wanted {
			booked[line.Name] = max(entry, line.Entry)
		}
	}
	return err
}
