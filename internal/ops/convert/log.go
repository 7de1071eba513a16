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

// skipHole moves on from an entry that no node serves. A node that began at a snapshot holds only the end of its first pack.
func (t *Texts) skipHole(ctx context.Context, end uint64) error {
	resume, err := servedFrom(t.next, end, func(index uint64) (bool, error) {
		_, served, err := t.entry(ctx, index)
		return served, err
	})
	if err != nil {
		return err
	}
	if last := len(t.Holes) - 1; last >= 0 && t.Holes[last].Last+1 == t.next {
		t.Holes[last].Last = resume - 1
	} else {
		t.Holes = append(t.Holes, verify.Range{First: t.next, Last: resume - 1})
	}
	t.next = resume
	return nil
}

// servedFrom finds where the entries that are served up to end begin, after one that is lost.
// It asks for the last entry first, since a lost pack is mostly lost whole.
func servedFrom(lost, end uint64, isServed func(uint64) (bool, error)) (uint64, error) {
	for probe := end - 1; probe > lost; probe = (lost + end) / 2 {
		switch served, err := isServed(probe); {
		case err != nil:
			return 0, err
		case served:
			end = probe
		default:
			lost = probe
		}
	}
	return end, nil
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
