package witness

import (
	"context"
	"log/slog"
	"path/filepath"
	"sync"
	"time"

	"tally/internal/api/admin"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/base/wait"
	"tally/internal/base/wire"
	"tally/internal/replica"
	"tally/internal/storage/disk"
	"tally/verify"
)

const (
	heldFile    = "held"
	heldVersion = 1
	// stillAfter is how long a log must stand for the voters to be in doubt. Even an idle one moves five times a second.
	stillAfter = 1500 * time.Millisecond
	// liveWithin is how soon a barrier must come back. A slower one may have been logged before the voters went back.
	liveWithin = 5 * time.Second
	// raiseEvery paces the record while it must be a bound.
	raiseEvery = time.Second
)

// log is what a Memory needs of a replica.
type log interface {
	View() *replica.View
	SeeLogGoOn(ctx context.Context) error
}

// Memory tells what a learner has seen for itself from what it may have copied from restored voters, for which it is no witness.
// All that it takes after a start or a standstill is in doubt, until a barrier shows that the log goes on.
// A suspension of its host is a standstill too, though only the wall clock shows it.
// After a standstill, a block that was certified just as it came is its own too, since the log may stop again before any barrier.
type Memory struct {
	replica log
	fs      disk.FS
	path    string
	logger  *slog.Logger
	doubted chan struct{}
	now     func() time.Time

	taking  sync.Mutex
	takenAt time.Time

	saving  sync.Mutex // taken after taking, and before mu
	mu      sync.Mutex
	inDoubt bool
	stood   bool  // the doubt began with a standstill
	open    bool  // the record sets no bound
	held    int64 // the log's time when the doubt began, or a bound was last raised
}

// Remember reads a learner's memory. Call it before the learner takes any block.
func Remember(r *replica.Replica, fsys disk.FS, dir string, logger *slog.Logger) *Memory {
	m := &Memory{replica: r, fs: fsys, path: filepath.Join(dir, heldFile), logger: logger, doubted: make(chan struct{}, 1), now: time.Now, held: r.View().Certificate.Time}
	raw, _ := disk.ReadFile(fsys, m.path) // With no record, an earlier build may have copied any part of the log.
	stored := wire.NewReader(raw)
	stored.Version(m.path, heldVersion)
	switch bounded, held := stored.Bool(), stored.I64(); {
	case r.Store().Restored() || stored.Done() != nil:
		m.held = 0
	case bounded:
		m.held = min(m.held, held)
	}
	m.set(true)
	m.save()
	return m
}

// set changes what save will write. The caller holds mu.
func (m *Memory) set(inDoubt bool) {
	m.inDoubt, m.open = inDoubt, !inDoubt && !m.mayGoBack()
	if inDoubt {
		wait.Nudge(m.doubted)
	}
}

// mayGoBack reports that the next process may be of an earlier build, which copies and leaves the record as it is.
// The record must then always be a bound.
func (m *Memory) mayGoBack() bool { return m.replica.View().Facts.Rules() < verify.ThirdRules }

// save records that the learner's own log ends at held, or, if open, that all of it is its own. Whichever call is last writes the newest state.
// It must not hold mu while it syncs: a block that waited for that would take the wait for another standstill.
func (m *Memory) save() {
	m.saving.Lock()
	defer m.saving.Unlock()
	m.mu.Lock()
	bounded, held := !m.open, m.held
	m.mu.Unlock()
	w := wire.Writer{heldVersion}
	w.Bool(bounded)
	w.I64(held)
	// In place, so that it needs no room. A torn record says that the learner held nothing.
	if err := disk.Overwrite(m.fs, m.path, w); err != nil {
		m.logger.Warn("this learner could not note how far its log had come", "cause", err)
	}
}

// Taking comes before each block or snapshot. A voter's memory is nil, and notes nothing.
func (m *Memory) Taking() {
	if m == nil {
		return
	}
	m.taking.Lock()
	defer m.taking.Unlock()
	m.mu.Lock()
	end := m.replica.View().Certificate.Time
	doubts := !m.inDoubt && replica.Age(m.takenAt) > stillAfter
	saw := m.inDoubt && m.stood && end-m.held > raiseEvery.Milliseconds() && m.takenAt.Sub(time.UnixMilli(end)).Abs() < stillAfter
	if doubts || saw {
		m.held = end
	}
	if doubts {
		m.stood = true
		m.set(true)
	}
	m.mu.Unlock()
	if doubts || saw {
		m.save() // before the block is durable, so that a restart does not make a copy the learner's own
	}
	m.takenAt = m.now()
}

// Run ends each doubt once the log is seen to go on, until ctx ends.
func (m *Memory) Run(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(raiseEvery):
			m.raise(false)
		case <-m.doubted:
			for pause := 2 * lookEvery; !m.seesLogGoOn(ctx); pause = min(2*pause, liveWithin) {
				if !wait.Sleep(ctx, pause) {
					return nil
				}
			}
			m.raise(true)
		}
	}
}

// raise moves a bound up to the log's end, unless that is still in doubt.
func (m *Memory) raise(doubtEnds bool) {
	m.mu.Lock()
	end := m.replica.View().Certificate.Time
	due := doubtEnds || !m.inDoubt && !m.open && (end > m.held || !m.mayGoBack())
	if due {
		m.held = end
		m.set(false)
	}
	m.mu.Unlock()
	if due {
		m.save()
	}
}

// seesLogGoOn sends barriers until one comes back soon, or fails.
func (m *Memory) seesLogGoOn(ctx context.Context) bool {
	for {
		asked := m.now()
		if err := m.replica.SeeLogGoOn(ctx); err != nil || replica.Age(asked) < liveWithin {
			return err == nil
		}
	}
}

// Report shows the node's newest certificate, with the handovers after an epoch.
func (m *Memory) Report(knownEpoch uint64) *tallyv1.TestifyResponse {
	view := m.replica.View()
	report := admin.CertificateReport(view.Certificate, view.Trust.History(), knownEpoch)
	m.mu.Lock()
	defer m.mu.Unlock()
	report.CopiedMs = new(int64(0))
	if m.inDoubt {
		*report.CopiedMs = max(0, view.Certificate.Time-m.held)
	}
	return report
}
