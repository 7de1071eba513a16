package replica

import (
	"cmp"
	"slices"
	"sync"
)

// maxRecentViews is some seconds of blocks. A read that needs an earlier view gets a later one, and waits until that is confirmed.
const maxRecentViews = 1024

// recentViews keeps the last view of each size, so that a read can be answered under the certificate of a confirmed prefix.
type recentViews struct {
	mu    sync.RWMutex
	views []*View // smallest first
}

// find returns the place of the first view with at least size entries. It needs mu.
func (l *recentViews) find(size uint64) int {
	i, _ := slices.BinarySearchFunc(l.views, size, func(v *View, size uint64) int { return cmp.Compare(v.Size, size) })
	return i
}

func (l *recentViews) add(v *View) {
	if !v.exposed {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.views = append(l.views[:l.find(v.Size)], v); len(l.views) > maxRecentViews {
		l.views[0] = nil
		l.views = l.views[1:]
	}
}

// ViewBetween returns the largest recent view that reads may see with least to most entries, or else the smallest with more.
// least must not be past a view that Fresh has returned.
func (r *Replica) ViewBetween(least, most uint64) *View {
	l := &r.recent
	l.mu.RLock()
	defer l.mu.RUnlock()
	newest := r.View() // It may not be in the list yet.
	if i := max(l.find(least), l.find(most+1)-1); i < len(l.views) && (newest.Size > most || !newest.exposed) {
		return l.views[i]
	}
	return newest
}
