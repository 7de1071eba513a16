package learner

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"tally/internal/credentials/enrol"
	"tally/internal/credentials/pki"
	"tally/internal/feed/local"
	"tally/internal/feed/mesh"
	"tally/internal/feed/roster"
	"tally/internal/recovery/witness"
	"tally/internal/replica"
	"tally/internal/state"
	"tally/verify"
)

// replicaLog shows a replica as the feed and the mesh want it.
type replicaLog struct {
	mesh.Attester
	replica *replica.Replica
	memory  *witness.Memory
	logger  *slog.Logger

	mu     sync.Mutex
	facts  *state.Facts // that roster was read from
	roster roster.Roster
}

func (r *replicaLog) Head() local.Head {
	v := r.replica.View()
	return local.Head{Size: v.Size, Certificate: v.Certificate, Order: v.Order, Trust: v.Trust, Next: v.Next}
}

func (r *replicaLog) Rules() uint64 { return r.replica.Facts().Rules() }

func (r *replicaLog) Oldest() uint64 { return r.replica.Store().First() }

func (r *replicaLog) Read(from uint64, maxBytes int) (local.Span, error) {
	span, err := r.replica.Store().Read(from, maxBytes)
	r.awaitView(span.Certificate.Size)
	return local.Span{First: span.First, Entries: span.Entries, Certificate: span.Certificate, Order: span.Order}, err
}

// viewTime bounds the wait for a block that is stored, and that a replica which halts never shows.
const viewTime = time.Second

// awaitView waits for a block to be shown, which it is just after it is stored. Only then do the revocations in it count.
func (r *replicaLog) awaitView(size uint64) {
	for v := r.replica.View(); v.Size < size; v = r.replica.View() {
		select {
		case <-v.Next:
		case <-time.After(viewTime):
			return
		}
	}
}

func (r *replicaLog) Accept(b verify.Block) error {
	r.memory.Taking()
	_, err := r.replica.Accept(b, nil)
	return err
}

func (r *replicaLog) Prove(old, size uint64) (verify.Hash, []verify.Hash, error) {
	return r.replica.ProvePrefix(old, size)
}

func (r *replicaLog) Confront(c verify.Certificate, root verify.Hash, proof []verify.Hash) {
	r.replica.Confront(c, root, proof)
}

func (r *replicaLog) Roster() roster.Roster {
	r.mu.Lock()
	defer r.mu.Unlock()
	facts := r.replica.Facts()
	if facts == r.facts {
		return r.roster
	}
	r.facts, r.roster = facts, roster.Roster{Version: facts.Changed(verify.FactRoster)}
	for row := range facts.Of(verify.FactRoster) {
		member, err := roster.Parse(row.Key, row.Value)
		if err != nil { // That learner is fed as a guest.
			r.logger.Warn("a row of the roster was left out", "cause", err)
			continue
		}
		r.roster.Members = append(r.roster.Members, member)
	}
	return r.roster
}

// amendRoster logs changes that were planned on one version of the roster, unless that is no longer the newest.
func (l *Learner) amendRoster(ctx context.Context, version uint64, set []roster.Member, remove []string) error {
	facts := l.cfg.Replica.Facts()
	if facts.Changed(verify.FactRoster) != version {
		return state.ErrConflict
	}
	changes := rosterChanges(facts, set, remove)
	if len(changes) == 0 {
		return pki.ErrRevoked
	}
	_, err := l.cfg.Voter.Amend(ctx, "", changes...)
	return err
}

// rosterChanges gives no row to a revoked name that has no new holder. A voter that was paused passes on its request however late.
func rosterChanges(facts *state.Facts, set []roster.Member, remove []string) (changes []verify.Change) {
	revoked := sync.OnceValue(func() pki.Revocations {
		trust, _ := enrol.ParseTrust(slices.Collect(facts.Of(verify.FactTrust))) // Package enrolment reports trust that cannot be read.
		return trust.Revoked
	})
	for _, m := range set {
		row := facts.Get(verify.FactRoster, m.Name)
		if len(row.Value) > 0 || len(facts.Get(verify.FactHolder, m.Name).Value) > 0 || !revoked().NameWasRevoked(m.Name) {
			changes = append(changes, row.Set(m.Value()))
		}
	}
	for _, name := range remove {
		changes = append(changes, facts.Get(verify.FactRoster, name).Set(nil))
	}
	return changes
}
