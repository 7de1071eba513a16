package convert

import (
	"context"
	"errors"

	"tally/client"
	"tally/internal/storage/archive"
	"tally/verify"
)

// readLog notes every entry before end that a node can serve, from its log or the archive, with a proved result.
func (t *Texts) readLog(ctx context.Context, end uint64) error {
	for t.next < end {
		_, served, err := t.entry(ctx, t.next)
		if served { // A tail that cannot begin would use up its patience first.
			err = t.tail(ctx, end)
		}
		if err != nil && !errors.Is(err, client.ErrPruned) {
			return err
		}
		if err := t.readByIndex(ctx, min(end, (t.next/archive.PackSize+1)*archive.PackSize)); err != nil {
			return err
		}
		t.options.Progress(t.next, end)
	}
	return nil
}

func (t *Texts) tail(ctx context.Context, end uint64) error {
	query := client.TailQuery{From: t.next, Until: &end, ReadIn: t.options.Reader.Trust().History().Cluster()}
	for batch, err := range t.options.Reader.Tail(ctx, query) {
		for i := 0; err == nil && i < batch.Entries.Len(); i++ {
			err = t.note(batch.Entries.Entry(i), batch.Results[i])
			t.next++
		}
		if err != nil {
			return err
		}
		t.options.Progress(t.next, end)
	}
	return nil
}

// readByIndex goes through the rest of a pack that the archive lacks. Nodes may still hold its start or its end.
func (t *Texts) readByIndex(ctx context.Context, end uint64) error {
	for t.next < end {
		found, served, err := t.entry(ctx, t.next)
		if served {
			err = t.note(found.Entry, found.Result)
			t.next++
		} else if err == nil {
			err = t.skipHole(ctx, end)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// skipHole moves from an entry that no node serves to the first one of the pack's served end.
func (t *Texts) skipHole(ctx context.Context, end uint64) error {
	lost, resume := t.next, end
	for probe := end - 1; probe > lost; probe = (lost + resume) / 2 {
		_, served, err := t.entry(ctx, probe)
		if err != nil {
			return err
		}
		if served {
			resume = probe
		} else {
			lost = probe
		}
	}
	if last := len(t.Holes) - 1; last >= 0 && t.Holes[last].Last+1 == t.next {
		t.Holes[last].Last = lost
	} else {
		t.Holes = append(t.Holes, verify.Range{First: t.next, Last: lost})
	}
	t.next = resume
	return nil
}

func (t *Texts) entry(ctx context.Context, index uint64) (_ client.Found, served bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, t.options.Patience)
	defer cancel()
	found, err := t.options.Reader.Entry(ctx, index, client.Freshness{MinIndex: index + 1})
	if errors.Is(err, client.ErrPruned) {
		return found, false, nil
	}
	return found, err == nil, err
}
