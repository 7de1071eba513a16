package keeper

import (
	"context"
	"sync"
	"time"

	"tally/internal/references"
)

// maxUnchecked bounds the memory of the searches that wait to be checked, in bytes. Further ones are left to the third voter and the audit.
const maxUnchecked = 64 << 20

// uncheckedSearch is one that this voter has taken on another seat's word.
type uncheckedSearch struct {
	seat   string
	search references.Search
}

type uncheckedSearches struct {
	mu       sync.Mutex
	searches []uncheckedSearch
	bytes    int
}

func (u *uncheckedSearches) add(s uncheckedSearch) {
	const overhead = 128
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.bytes < maxUnchecked {
		u.searches, u.bytes = append(u.searches, s), u.bytes+s.search.Size()+overhead
	}
}

func (u *uncheckedSearches) take() (searches []uncheckedSearch) {
	u.mu.Lock()
	defer u.mu.Unlock()
	searches, u.searches, u.bytes = u.searches, nil, 0
	return searches
}

// checkAgain repeats those searches once this voter can. It is too late to stop a false one, but not to tell the operator.
func (k *Keeper) checkAgain(ctx context.Context, c *references.Catalog) {
	reach := k.folder.Next(c.First)
	for _, u := range k.unchecked.take() {
		switch {
		case ctx.Err() != nil, u.search.First < c.First: // Some of its runs are forgotten.
		case u.search.Next > reach:
			k.unchecked.add(u)
		default:
			if whole, err := k.folder.Verify(&u.search, queryPatience); err != nil {
				k.dispute.Store(&dispute{seat: u.seat, search: u.search, cause: err, at: time.Now(), outcome: "could not check that batch in time, so a reference may have been booked twice"})
			} else if !whole {
				k.unchecked.add(u)
			}
		}
	}
}
