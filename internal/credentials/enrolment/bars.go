package enrolment

import (
	"context"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"tally/internal/base/wait"
	"tally/internal/credentials/enrol"
	"tally/internal/credentials/pki"
	"tally/internal/net/frame"
	"tally/internal/net/frame/jsonframe"
	"tally/verify"
)

// keepLoggingBars has a voter log the revocations that only its own files hold, until ctx ends. They are made while the
// log is stopped, and would otherwise last only as long as those files, and hold only where they were copied.
func (s *Service) keepLoggingBars(ctx context.Context) {
	for logged := ""; wait.Sleep(ctx, pki.ReloadInterval); {
		digest := s.credentials.Status().TrustDigest
		if digest != logged && s.Replica.Facts().Listing() && s.holdsASeat() && s.logBars(ctx) == nil {
			logged = digest
		}
	}
}

// keepReminding calls remind while that is due, until ctx ends. Its pauses grow as a renewal's do, and begin anew when
// the log moves after a standstill: the voters may have come back without a revocation that this node alone has kept.
func keepReminding(ctx context.Context, logTime func() int64, due func() bool, remind func(context.Context)) {
	for ctx.Err() == nil {
		stretch, end := context.WithCancel(ctx)
		var reminding sync.WaitGroup
		reminding.Go(func() { keepRenewed(stretch, due, func(context.Context, bool) { remind(ctx) }) })
		awaitEndOfStandstill(ctx, logTime)
		end()
		reminding.Wait()
	}
}

// awaitEndOfStandstill returns once log time has stood for longer than lagging and then moved, or ctx has ended.
func awaitEndOfStandstill(ctx context.Context, logTime func() int64) {
	for seen, moved := logTime(), time.Now(); wait.Tick(ctx, renewalPause/2); {
		if now := logTime(); now != seen {
			if time.Since(moved) > lagging {
				return
			}
			seen, moved = now, time.Now()
		}
	}
}

// keepProvingRevocations has a learner keep their proofs, for a successor that inherits less than it holds, until ctx ends.
func (s *Service) keepProvingRevocations(ctx context.Context) {
	for kept := uint64(0); wait.Tick(ctx, pki.ReloadInterval/2); {
		var response enrol.Response
		changed := s.Replica.Facts().Changed(verify.FactTrust)
		if changed == kept || s.proveTrust(ctx, &response, nil) != nil {
			continue
		}
		if slices.ContainsFunc(response.Proofs, func(p verify.FactProof) bool { return p.Fact.Index >= changed }) {
			s.Keeper.KeepProofs(response)
			kept = changed
		}
	}
}

var errStopped = errors.New("the log does not run here yet; ask again")

func (s *Service) logBars(ctx context.Context) error {
	if s.Replica.Status().NotReady != "" {
		return errStopped
	}
	return s.change(ctx, "", func(d *draft) error {
		d.revoke(s.credentials.Trust().Revoked)
		return nil
	})
}

// hearReminder puts revocations in force at once, and succeeds when their holder need not bring them again.
func (s *Service) hearReminder(ctx context.Context, enclosure enrol.Enclosure, from io.Reader) error {
	if !s.holdsASeat() {
		return errNoSeat
	}
	reminder, err := s.readReminder(enclosure, from)
	view, genesis := s.Replica.View(), s.Keeper.Genesis
	switch {
	case err != nil:
		return err
	case view.Size < genesis.Inherited():
		return errStopped
	case !s.listing(view.Facts): // Such a log takes revocations only from an admin.
		return nil
	}
	known := s.credentials.Trust().Revoked
	revoked, err := s.Keeper.KeepUnlogged(reminder.Files)
	if err != nil {
		return err
	}
	started := view.Certificate.Cluster == genesis.ID() && view.Size > genesis.Inherited()
	if reminder.Inherited != nil {
		inherited, _ := reminder.Inherited.Open(genesis) // Another try would prove no more.
		revoked = revoked.With(s.sparingNodes(inherited, started))
	}
	if !known.Include(revoked) {
		s.Logger.Warn("a holder has shown revocations that the log lacks, and they now hold here")
		pki.Enforce(s.credentials, revoked)
	}
	for started && !s.credentials.Logged().Revoked.Include(revoked) {
		started = s.Replica.Status().NotReady == "" && wait.Sleep(ctx, proofPause)
	}
	if !started {
		return errStopped
	}
	return nil
}

// sparingNodes leaves out the revocations of the voters that a successor's founder has seated,
// and until it has started those of all nodes, since it may be copying its log from one.
func (s *Service) sparingNodes(revoked pki.Revocations, started bool) pki.Revocations {
	members := s.Replica.Trust().History().Membership()
	for row := range s.Replica.Facts().Of(verify.FactHolder) {
		holder, _ := enrol.ParseHolder(row)
		roles, _ := pki.ParseRoles(holder.Roles...)
		if _, seated := members.SeatOf(row.Key); seated || !started && roles.Has(pki.Server) {
			revoked.Spare(row.Key)
			for _, key := range holder.Keys {
				revoked.Spare(key.Serial)
			}
		}
	}
	for _, seat := range members.Seats { // A new one has no row yet.
		revoked.Spare(seat.Identity)
	}
	return revoked
}

func (s *Service) readReminder(e enrol.Enclosure, from io.Reader) (reminder enrol.Reminder, _ error) {
	sender, err := x509.ParseCertificate(e.Certificate)
	if err != nil || e.Size < 0 || e.Size > enrol.MaxReminder || !pki.Signed(sender, enrol.RemindPurpose, e.Digest[:], e.Signature) {
		return reminder, denied("the reminder is too long, or not signed by the certificate's key")
	}
	id, err := s.credentials.Verify(sender)
	if err != nil {
		return reminder, err
	}
	tab := s.Bytes.Open(id.Name)
	defer tab.Close()
	if err := tab.Charge(int64(e.Size)); err != nil {
		return reminder, err
	}
	body, err := frame.Read(from, nil, e.Size)
	if err != nil || sha256.Sum256(body) != e.Digest {
		return reminder, denied("the reminder is not the one that was announced")
	}
	err = jsonframe.Unmarshal(body, &reminder)
	return reminder, err
}
