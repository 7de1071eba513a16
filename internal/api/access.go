package api

import (
	"context"
	"crypto/x509"
	"errors"
	"time"

	"connectrpc.com/connect/v2"

	"tally/internal/api/gate"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/credentials/pki"
	"tally/internal/net/framedrpc"
	"tally/internal/replica"
	"tally/internal/storage/store"
	"tally/ledger"
	"tally/machine"
	"tally/verify"
)

// Who may call what.
const (
	submitters = pki.Client
	// readsAll see every entry and account. Nodes hold the whole log anyway.
	readsAll = pki.Reader | pki.Node
	// readsOwn are let in, and then a client sees only its own commands and accounts.
	readsOwn = readsAll | pki.OfOwner
	// readsHeads see certificates and memberships, which say nothing of any command.
	readsHeads = readsOwn | pki.Admin
)

// maxWait is how long a read may wait to be as fresh as it asks.
const maxWait = 5 * time.Second

// await gives the context for a read's wait, which is no work. The read then needs a new [gate.Turn].
func (s *Server) await(ctx context.Context) (context.Context, context.CancelFunc) {
	gate.Rest(ctx)
	return s.Replica.Await(ctx, maxWait)
}

// reading is one read that has been let in.
type reading struct {
	*Server
	store       *store.Store // its reads end with the call
	caller      machine.Caller
	certificate *x509.Certificate
	fresh       demand
	floor       uint64            // the fewest entries that it may answer for
	newest      *replica.View     // all that the node has verified, which may be more than it shows
	view        *replica.View     // whose certificate it answers under; nil until it has passed the gate in exposed.go
	confirmed   *tallyv1.Verified // the prefix that it answers for, if that is not the view's
}

// demand is what a read asks of the state that answers it.
type demand struct {
	replica.Freshness
	unproved bool // it need not be confirmed
	toEnd    bool // it asks how far the log goes, so a voter holds nothing back
}

func admit(ctx context.Context, roles pki.Roles) (machine.Caller, error) {
	id := pki.IdentityFrom(ctx)
	if err := id.Require(roles); err != nil {
		return machine.Caller{}, connect.NewError(connect.CodePermissionDenied, err.Error())
	}
	return machine.Caller{Name: id.Name, ReadsAll: id.Roles.Has(readsAll)}, nil
}

// begin checks the caller's role, and waits for a view that is fresh enough.
func (s *Server) begin(ctx context.Context, roles pki.Roles, fresh demand) (r reading, err error) {
	if r.caller, err = admit(ctx, roles); err != nil {
		return r, err
	}
	if s.Replica.AwaitsContinuity() && framedrpc.IsQuick(ctx) {
		return r, framedrpc.ErrWouldWait
	}
	s.reads.Add(1)
	r.store = s.store.For(ctx)
	waiting := ctx
	if fresh.Barrier || fresh.MinSize > s.Replica.View().Size { // no other read waits
		var cancel context.CancelFunc
		waiting, cancel = s.await(ctx)
		defer cancel()
	}
	r.Server, r.fresh = s, fresh
	if r.newest, err = s.Replica.Fresh(waiting, fresh.Freshness); err != nil {
		return r, s.notFresh(ctx, err)
	}
	if err := gate.Turn(ctx); err != nil {
		return r, err
	}
	if r.floor = max(s.shown.floor(r.newest), fresh.MinSize); fresh.Barrier || fresh.toEnd && s.Voter != nil {
		r.floor = r.newest.Size
	}
	r.caller.Name = verify.Owner(r.caller.Name) // Each credential of an owner reads all that is the owner's.
	r.certificate = pki.CertificateFrom(ctx)
	return r, r.checkHolder()
}

func (s *Server) notFresh(ctx context.Context, cause error) error {
	return connect.Errorf(connect.CodeUnavailable, "no answer fresh enough, at verified index %d: %v", s.heldAt(ctx, s.Replica.View()), cause)
}

// checkHolder follows each move to a newer view. A node that has just caught up may not have closed a revoked holder's connection yet.
func (r reading) checkHolder() error {
	if r.certificate == nil {
		return nil
	}
	_, _, err := r.checkCaller(r.certificate, r.newest.Time)
	return turnAway(err)
}

// beginProof is begin for a read whose answer needs a certificate.
func (s *Server) beginProof(ctx context.Context, roles pki.Roles, fresh demand) (reading, error) {
	r, err := s.begin(ctx, roles, fresh)
	if err == nil {
		err = r.exposeLog(ctx, 0)
	}
	if err != nil {
		return r, err
	}
	return r, r.certified()
}

func (r reading) certified() error {
	if r.view.Certificate.Cluster == (verify.ClusterID{}) {
		return connect.NewError(connect.CodeUnavailable, "this node holds no certificate yet; try again, or ask another")
	}
	return nil
}

func freshness(m *tallyv1.Freshness) demand {
	return demand{unproved: m.GetUnproved(), Freshness: replica.Freshness{
		MinSize:      m.GetMinIndex(),
		MaxStaleness: time.Duration(m.GetMaxStalenessMs()) * time.Millisecond,
		Barrier:      m.GetBarrier(),
	}}
}

// record returns the entry at an index below the view's size, if the caller may see it.
func (r reading) record(index uint64) (store.Record, error) {
	record, err := r.store.Record(index)
	if err != nil {
		return record, failure(err)
	}
	// The voters' own entries carry a seat's name, which a client could share.
	if e := record.Entry; r.caller.ReadsAll || verify.Owner(e.Submitter) == r.caller.Name && e.Kind.FromClient() {
		return record, nil
	}
	if shown, err := r.inOwnHistory(record); shown || err != nil {
		return record, err
	}
	if shown, err := r.isPartyToApproval(index, record); shown || err != nil {
		return record, err
	}
	return record, connect.Errorf(connect.CodePermissionDenied, "%q did not submit that entry, and lacks the reader role", r.caller.Name)
}

// inOwnHistory reports whether the history of one of the caller's accounts shows an entry whole, as it does a payment to it.
func (r reading) inOwnHistory(record store.Record) (bool, error) {
	if !r.runsLedger || ledger.SightOf(record.Entry, r.caller.Name) != ledger.Shown {
		return false, nil
	}
	for _, account := range touchedBy(record.Entry.Command, verify.ParseOutcome(record.Result)) {
		if location, err := r.locate(&account); connect.CodeOf(err) != connect.CodePermissionDenied && (err != nil || location.Open) {
			return err == nil, err
		}
	}
	return false, nil
}

// touchedBy lists the accounts that a command has changed. Of a range that it has opened, which has one owner, it lists the first.
func touchedBy(command []byte, outcome verify.Outcome) (accounts []uint64) {
	for _, line := range outcome.Lines {
		accounts = append(accounts, line.Account)
	}
	parsed, _ := ledger.ParseCommand(command)                                      // Bytes that are no command have changed nothing.
	if t, isTransfer := parsed.(ledger.Transfer); isTransfer && !outcome.Stamped { // Rules 1 have no lines.
		if result, err := ledger.ParseResult(outcome.Result); err == nil && result.Code == ledger.OK {
			return []uint64{t.From, t.To}
		}
	}
	return accounts
}

// failure gives an error of the layers below its code. What is not the caller's fault is
// unavailable, or out of range if this node lacks the old entries. Another node may be able to answer either.
func failure(err error) error {
	code := connect.CodeUnavailable
	pruned, isPruned := errors.AsType[store.PrunedError](err)
	switch _, coded := errors.AsType[*connect.Error](err); {
	case err == nil || coded:
		return err
	case isPruned:
		return connect.Errorf(connect.CodeOutOfRange, "first index %d: %v", pruned.First, err)
	case errors.Is(err, machine.ErrDenied):
		code = connect.CodePermissionDenied
	case errors.Is(err, machine.ErrBadQuery):
		code = connect.CodeInvalidArgument
	}
	return connect.NewError(code, err.Error())
}
