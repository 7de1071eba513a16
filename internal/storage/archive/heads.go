package archive

import (
	"context"
	"strconv"
	"time"
)

const (
	// readAhead is how many heads are fetched ahead of a reader that walks back through the packs, as a statement does.
	readAhead = 6
	// headTimeout bounds a fetch that may outlive the reader that began it.
	headTimeout = time.Minute
)

// table returns what the archive claims of a pack's leaves. It is not verified.
func (a *Archive) table(ctx context.Context, pack uint64) (*table, error) {
	if last := a.lastTable.Swap(pack); last > pack && last-pack <= readAhead/2 {
		for earlier := pack - min(pack, readAhead); earlier < pack; earlier++ {
			if !a.tables.Contains(earlier) {
				a.fetches.DoChan(a.fetchHead(ctx, earlier))
			}
		}
	}
	if t, ok := a.tables.Get(pack); ok {
		return t, nil
	}
	select {
	case got := <-a.fetches.DoChan(a.fetchHead(ctx, pack)):
		return got.Val.(*table), got.Err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// fetchHead is the one fetch that all readers of a pack share.
func (a *Archive) fetchHead(ctx context.Context, pack uint64) (key string, fetch func() (any, error)) {
	return strconv.FormatUint(pack, 10), func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), headTimeout)
		defer cancel()
		t, err := a.readTable(ctx, pack)
		if err == nil {
			a.tables.Add(pack, t)
		}
		return t, err
	}
}

// readHead reads a whole head in one request. It keeps the summaries too, which the table's proof starts with.
func (a *Archive) readHead(ctx context.Context, pack uint64) (*table, error) {
	tableAt := prefaceSize(pack) + idsSize
	raw, err := a.objects.Get(ctx, a.headName(pack), 0, tableAt+int64(maxTableSize))
	if err != nil {
		return nil, err
	}
	size := int64(len(raw))
	t, err := parseTable(raw[min(tableAt, size):])
	if err != nil {
		return nil, damaged(a.headName(pack), err)
	}
	if p, err := parsePreface(raw[:prefaceSize(pack)], pack); err == nil {
		a.summaries.Add(pack, p.own)
	}
	return t, nil
}
