package enrolment

import (
	"context"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	"tally/internal/base/budget"
	"tally/internal/base/wait"
	"tally/internal/credentials/enrol"
	"tally/internal/net/frame"
	"tally/internal/state"
	"tally/verify"
)

// logTimeout is how long a caller waits for the log.
const logTimeout = 5 * time.Second

// ServeJoin answers one request of somebody who has shown no credential.
func (s *Service) ServeJoin(conn net.Conn) {
	var request enrol.Request
	raw, err := frame.Read(conn, nil, enrol.MaxRequest)
	if err != nil || json.Unmarshal(raw, &request) != nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), logTimeout)
	defer cancel()
	response, err := s.answer(ctx, request, conn)
	if err != nil {
		response = failed(err)
	}
	if request.HaveEpoch != nil && request.Cluster == s.Keeper.Genesis.ID() && s.listing(s.Replica.Facts()) {
		response.Unlogged = s.Keeper.Unlogged()
	}
	raw, err = json.Marshal(response)
	tab := s.Bytes.Open(budget.Anonymous)
	defer tab.Close()
	if err == nil {
		err = tab.Charge(int64(len(raw)))
	}
	if err != nil {
		raw, _ = json.Marshal(failed(err)) // it holds only plain values
	}
	_ = frame.Write(conn, raw) // the caller asks again
}

func failed(err error) enrol.Response {
	if coded, ok := errors.AsType[*connect.Error](err); ok {
		return enrol.Response{Error: coded.Message(), Final: coded.Code() == connect.CodePermissionDenied}
	}
	return enrol.Response{Error: err.Error()}
}

func (s *Service) answer(ctx context.Context, request enrol.Request, rest io.Reader) (response enrol.Response, err error) {
	genesis := s.Keeper.Genesis
	switch {
	case request.Cluster != genesis.ID():
		return response, errors.New("this node belongs to another cluster")
	case request.Introduction != nil:
		response.Epoch = new(s.Keeper.Meet(*request.Introduction))
		return response, nil
	case request.Report != nil && s.Hear == nil:
		return response, nil
	case request.Report != nil:
		response.Epoch = new(s.Hear(*request.Report))
		return response, nil
	case request.Enclosure != nil:
		return response, s.hearReminder(ctx, *request.Enclosure, rest)
	case request.Used != nil:
		return response, s.hearOfUse(request.Used)
	case request.Have == s.credentials.Logged().Digest() && s.Replica.Status().NotReady == "":
		response.Handovers = s.newsSince(request.HaveEpoch)
		return response, nil
	case request.Renew != nil:
		response.Certificate, err = s.renew(ctx, *request.Renew)
		return response, err
	case request.Join != nil:
		if response.Certificate, response.Address, err = s.join(ctx, *request.Join); err != nil {
			return response, err
		}
	}
	if request.Genesis {
		response.Genesis = &genesis
	}
	err = s.proveTrust(ctx, &response, request.Listing)
	if len(response.Proofs) == 0 {
		response.Handovers = s.newsSince(request.HaveEpoch)
	}
	if later := slices.IndexFunc(response.Handovers, func(h verify.Handover) bool { return uint64(h.Membership.Epoch) > request.KnownEpoch }); later >= 0 {
		response.Handovers = response.Handovers[later:]
	} else {
		response.Handovers = nil
	}
	return response, err
}

// newsSince returns all the handovers if a caller that follows them lacks one. A move changes no trust, so no proof would bring it.
func (s *Service) newsSince(epoch *uint64) []verify.Handover {
	if history := s.Replica.Trust().History(); epoch != nil && uint64(history.Membership().Epoch) > *epoch {
		return history.Handovers()
	}
	return nil
}

// proveTrust adds the rows of trust, that of the listing and a holder's, as the newest agreed state has them.
func (s *Service) proveTrust(ctx context.Context, response *enrol.Response, listing *enrol.Listing) error {
	facts := s.Replica.Facts()
	rows := slices.Collect(facts.Of(verify.FactTrust))
	if len(rows) == 0 && s.Replica.Status().NotReady != "" {
		return errors.New("this node has not caught up")
	}
	if proof, err := s.Replica.ProveFact(verify.FactListing, ""); err == nil { // It comes first, so the holder's row is no older.
		rows = append(rows, proof.Fact)
	}
	if listing != nil {
		row, err := s.provableRow(ctx, *listing)
		if err != nil {
			return err
		}
		rows = append(rows, row)
	}
	for _, row := range rows {
		proof, err := s.Replica.ProveFact(row.Type, row.Key)
		if errors.Is(err, state.ErrNoRow) {
			continue
		}
		if err != nil {
			return fmt.Errorf("this node cannot prove its trust yet: %w", err)
		}
		// One list of handovers serves all the proofs only if they are of one epoch.
		if len(response.Proofs) > 0 && len(proof.Handovers) != len(response.Handovers) {
			return errors.New("the membership has just changed; ask again")
		}
		response.Handovers, proof.Handovers = proof.Handovers, nil
		response.Proofs = append(response.Proofs, proof)
	}
	return nil
}

// provableRow returns the row of a key's name. If that has only just listed the key, it waits for the next agreed state.
func (s *Service) provableRow(ctx context.Context, listing enrol.Listing) (verify.Fact, error) {
	ctx, cancel := context.WithTimeout(ctx, renewalPatience)
	defer cancel()
	for {
		proof, _ := s.Replica.ProveFact(verify.FactHolder, listing.Name)
		row := s.Replica.Facts().Get(verify.FactHolder, listing.Name)
		if enrol.Lists(proof.Fact, listing.Fingerprint) {
			return row, nil
		}
		if enrol.Lists(row, listing.Fingerprint) && wait.Sleep(ctx, proofPause) {
			continue
		}
		shown, err := x509.ParseCertificate(listing.Certificate)
		if err != nil || shown.Subject.CommonName != listing.Name || s.credentials.Trust().Check(shown) != nil {
			return row, errors.New("this node cannot prove that the log lists that key")
		}
		return row, nil
	}
}
