package api

import (
	"sync"
	"time"

	"tally/internal/replica"
	"tally/ledger"
)

const (
	// A held state costs the rows that are overwritten meanwhile, up to 1 KB for each entry. After so many, a copy takes its place.
	heldEntries = 500_000
	// copiedBytes is for all copies together. An account takes 48.
	copiedBytes = 1 << 30
	keptIdle    = 30 * time.Second
	keptStates  = 64
	keptCheck   = 200 * time.Millisecond
)

var listedTables = []string{ledger.AccountsTable, ledger.TermsTable, ledger.ExtrasTable, ledger.OwnersTable}

// kept has agreed states between the pages of listings. The zero value is ready.
type kept struct {
	mu     sync.Mutex
	bySize map[uint64]*keptState
}

type keptState struct {
	*replica.Proved
	current     func() bool
	logSize     func() uint64
	began, used time.Time
	copied      int64 // bytes
}

// keep takes a hold of its own on a state that has tables, unless there is no room.
func (k *kept) keep(state *replica.Proved, current func() bool, logSize func() uint64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if known := k.bySize[state.Size]; known != nil {
		known.used = time.Now()
		return
	} else if len(k.bySize) == keptStates {
		return
	} else if k.bySize == nil {
		k.bySize = map[uint64]*keptState{}
	}
	state.Hold()
	s := &keptState{Proved: state, current: current, logSize: logSize, began: time.Now(), used: time.Now()}
	k.bySize[state.Size] = s
	time.AfterFunc(keptCheck, func() { k.review(s) })
}

// review alone replaces or releases a kept state.
func (k *kept) review(s *keptState) {
	k.mu.Lock()
	defer k.mu.Unlock()
	wanted := k.bySize[s.Size] == s && s.current() && time.Since(s.used) < keptIdle
	if wanted && (s.copied > 0 || s.logSize() < s.Size+heldEntries || k.makeRoom(s) && k.replaceByCopy(s)) {
		time.AfterFunc(keptCheck, func() { k.review(s) })
		return
	}
	if k.bySize[s.Size] == s {
		delete(k.bySize, s.Size)
	}
	s.Release()
}

// makeRoom sets aside the bytes for a state's copy. No reader says when it has finished, so copies that nobody has read since this listing began give way.
func (k *kept) makeRoom(s *keptState) bool {
	size := s.CopySize(listedTables...)
	all, active := size, size
	for _, other := range k.bySize {
		if all += other.copied; !other.used.Before(s.began) {
			active += other.copied
		}
	}
	if active > copiedBytes {
		return false
	}
	for at, other := range k.bySize {
		if all > copiedBytes && other.copied > 0 && other.used.Before(s.began) {
			all -= other.copied
			delete(k.bySize, at)
		}
	}
	s.copied = size
	return true
}

// replaceByCopy needs k.mu, and lets go of it meanwhile.
func (k *kept) replaceByCopy(s *keptState) bool {
	k.mu.Unlock()
	own, err := s.Copy(listedTables...)
	if k.mu.Lock(); err != nil {
		return false
	}
	s.Release()
	s.Proved = own
	return true
}

// take gives a state for the caller to release, or nil.
func (k *kept) take(size uint64) *replica.Proved {
	k.mu.Lock()
	defer k.mu.Unlock()
	s := k.bySize[size]
	if s == nil || !s.current() {
		return nil
	}
	s.Hold()
	s.used = time.Now()
	return s.Proved
}
