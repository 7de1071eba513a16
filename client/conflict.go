package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tally/internal/api/gen/tallyv1"
	"tally/verify"
)

const (
	// crossCheckEvery is the least time between two checks that the certificates seen are of one log.
	crossCheckEvery = time.Second
	crossCheckTime  = 10 * time.Second
)

// witness looks for two certificates that cannot be of one log. Each is compared with the longest so far.
// That settles some cases at once. For the rest a node is asked, in the background, to prove that its log extends both.
type witness struct {
	conflict atomic.Pointer[verify.Conflict]

	mu        sync.Mutex
	longest   verify.Certificate   // seen
	anchor    verify.Certificate   // the longest that a cross-check has passed, or else the first
	unpassed  verify.Certificate   // the longest at the last cross-check, if that failed, as all do while no node can prove the anchor
	latest    verify.Certificate   // seen, whatever its size
	closing   []verify.Certificate // the longest seen of each membership that has ended, until a cross-check has passed it
	checking  bool
	checkedAt time.Time
	doubting  bool
	doubtedAt time.Time
	readers   []*Reader // that are open
}

// Conflict returns the evidence, if this process has met two certificates of different histories. Save it as JSON
// for `tally evidence`. From then on every check fails with [ErrConflict].
func (t *Trust) Conflict() *verify.Conflict { return t.witness.conflict.Load() }

func (t *Trust) conflictError() error {
	if c := t.Conflict(); c != nil {
		return fmt.Errorf("%w: two valid certificates, of %d and %d entries, are not of one log", ErrConflict, c.Shorter.Size, c.Longer.Size)
	}
	return nil
}

// convict keeps evidence that a third party would accept.
func (t *Trust) convict(c verify.Conflict) { t.convictUnder(t.History().Handovers(), c) }

func (t *Trust) convictUnder(handovers []verify.Handover, c verify.Conflict) {
	c.Version, c.Handovers = verify.ConflictVersion, handovers
	if c.Check(t.History().Genesis()) == nil {
		t.witness.conflict.CompareAndSwap(nil, &c)
	}
}

// see takes a certificate whose signatures are good.
func (t *Trust) see(c verify.Certificate) {
	w := &t.witness
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.anchor.Size == 0 {
		w.anchor, w.longest = c, c
	}
	if evidence, found := verify.Contradiction(w.longest, c); found {
		t.convict(evidence)
	}
	w.latest = c
	if c.Size >= w.longest.Size {
		w.longest = c
	}
	if !w.checking && len(w.readers) > 0 && c.Size != w.anchor.Size {
		w.checking = true
		time.AfterFunc(crossCheckEvery-time.Since(w.checkedAt), t.crossCheck)
	}
}

// seeHandover takes the certificate that ends the newest membership, before the history moves on: after that, one past
// that end would no longer count as evidence. A false resume forks the log just there.
func (t *Trust) seeHandover(end verify.Certificate) error {
	w := &t.witness
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.longest.Cluster != end.Cluster || w.longest.Epoch != end.Epoch {
		return nil
	}
	if evidence, found := verify.Contradiction(w.longest, end); found {
		t.convict(evidence)
	}
	switch {
	case t.Conflict() != nil:
		return t.conflictError()
	case w.longest.Size > end.Size: // Their times make no evidence of it, but nothing after this handover will ever be believed.
		return fmt.Errorf("%w: epoch %d ends at %d entries, and has certified %d", ErrConflict, end.Epoch, end.Size, w.longest.Size)
	case w.longest.Size > w.anchor.Size && w.longest.Size < end.Size:
		w.closing = append(w.closing, w.longest)
	}
	return nil
}

func (t *Trust) crossCheck() {
	w := &t.witness
	w.mu.Lock()
	anchor, latest, longest, closing, readers := w.anchor, w.latest, w.longest, w.closing, slices.Clone(w.readers)
	all := slices.Concat([]verify.Certificate{latest, w.unpassed}, closing, []verify.Certificate{anchor}) // The oldest may wait for an archive.
	w.mu.Unlock()
	all = slices.Compact(slices.DeleteFunc(all, func(c verify.Certificate) bool { return c.Size == 0 }))
	passed := slices.ContainsFunc(readers, func(r *Reader) bool { return r.extendsAll(all) })
	w.mu.Lock()
	defer w.mu.Unlock()
	if passed && latest.Size > anchor.Size {
		w.anchor = latest
	}
	w.unpassed = longest
	if passed {
		w.closing, w.unpassed = w.closing[len(closing):], verify.Certificate{}
	}
	w.checking, w.checkedAt = false, time.Now()
}

// extendsAll reports whether one node's log has been proved to start with that of each certificate.
// One that it cannot prove does not keep the others from giving evidence.
func (r *Reader) extendsAll(certificates []verify.Certificate) bool {
	ctx, cancel := context.WithTimeout(r.life, crossCheckTime)
	defer cancel()
	_, _, err := race(ctx, r, course{targets: r.candidates(), start: int(r.favourite.Load())}, func(ctx context.Context, n *node) (none struct{}, err error) {
		for _, c := range certificates {
			err = cmp.Or(err, r.extends(ctx, n, c))
		}
		return none, err
	})
	return err == nil
}

// extends has a node prove that its log starts with a certificate's. Proof of the opposite is kept as evidence.
func (r *Reader) extends(ctx context.Context, n *node, old verify.Certificate) error {
	evidence, err := compare(ctx, n, old)
	if err != nil {
		return err
	}
	if evidence.Root != old.Root {
		r.trust.convict(evidence)
	}
	return unverified(r.trust.History().CheckPrefix(old, evidence.Proof, evidence.Longer))
}

// compare asks a node what its log is at a certificate's size. It checks nothing.
func compare(ctx context.Context, n *node, old verify.Certificate) (verify.Conflict, error) {
	evidence := verify.Conflict{Shorter: old}
	response, err := n.log.ProveConsistency(ctx, &tallyv1.ProveConsistencyRequest{OldSize: old.Size})
	if err != nil {
		return evidence, err
	}
	if evidence.Longer, err = verify.ParseNote([]byte(response.GetCertificate())); err != nil {
		return evidence, unverified(err)
	}
	if evidence.Root, err = toHash(response.GetOldRoot()); err != nil {
		return evidence, unverified(err)
	}
	evidence.Proof, err = toHashes(response.GetProof())
	return evidence, unverified(err)
}

// enlist lets cross-checks use a reader until its life ends.
func (w *witness) enlist(r *Reader) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.readers = append(w.readers, r)
	context.AfterFunc(r.life, func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.readers = slices.DeleteFunc(w.readers, func(other *Reader) bool { return other == r })
	})
}
