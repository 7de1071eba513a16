package enrol

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"tally/internal/base/wait"
	"tally/internal/net/frame"
	"tally/internal/net/frame/jsonframe"
	"tally/internal/net/transport"
	"tally/verify"
)

// A connection carries one Request and one Response, each a frame of JSON.
const (
	MaxRequest  = 8 << 10
	maxResponse = 16 << 20
	callTimeout = 10 * time.Second
)

// Request asks for the trust that a node can prove, or, with Join or Renew, for a certificate.
type Request struct {
	Cluster verify.ClusterID `json:"cluster"`
	// Genesis asks for that file too.
	Genesis bool `json:"genesis,omitempty"`
	// Have is the digest of the logged trust that the caller has. If it is the node's too, no proofs come.
	Have string `json:"have,omitempty"`
	// HaveEpoch asks for the handovers even if no proofs come, provided that the node knows a later epoch.
	HaveEpoch *uint64 `json:"have_epoch,omitempty"`
	// KnownEpoch is the newest that the caller has verified. Only later handovers come, unless the node is of an earlier release.
	KnownEpoch uint64 `json:"known_epoch,omitempty"`
	// Listing asks for the row of a holder too.
	Listing *Listing `json:"listing,omitempty"`
	Join    *Joining `json:"join,omitempty"`
	Renew   *Renewal `json:"renew,omitempty"`
	// Used tells a voter of a certificate that has been used, for the log to list it, or to end the keys that it replaces.
	Used []byte `json:"used,omitempty"`
	// Enclosure asks a voter to log the revocations of a Reminder.
	Enclosure *Enclosure `json:"enclosure,omitempty"`
	enclosed  []byte
	// Memberships asks a notary for the handovers alone.
	Memberships bool `json:"memberships,omitempty"`
	// Introduction asks for the node's epoch. It comes from a voter whose credential the node may refuse.
	Introduction *Introduction `json:"introduction,omitempty"`
	// Report asks for nothing. It comes from a learner whose credential the node may refuse.
	Report *Report `json:"testimony,omitempty"`
}

// Report is an encoded certificate of the log, with the handovers that lead to it.
type Report struct {
	Certificate []byte   `json:"certificate"`
	Handovers   [][]byte `json:"handovers,omitempty"`
}

// MaxHandovers is how many bytes of them fit in a request.
const MaxHandovers = MaxRequest / 2

// SendReport shows a report to a node that nothing authenticates. It returns the newest epoch that this one claims to know.
func SendReport(ctx context.Context, dial transport.DialFunc, address string, cluster verify.ClusterID, t Report) (knownEpoch uint64, _ error) {
	response, err := call(ctx, dial, address, Request{Cluster: cluster, Report: &t})
	if err != nil || response.Epoch == nil {
		return 0, errors.Join(errors.New("it took no report"), err)
	}
	return *response.Epoch, nil
}

// Listing names a certificate.
type Listing struct {
	Name        string `json:"name"`
	Fingerprint []byte `json:"fingerprint"`
	// Certificate, if a trusted CA has signed it, gets the row whatever that lists.
	Certificate []byte `json:"certificate,omitempty"`
}

// Joining asks for the first certificate of a key, with the signature of an invitation's token.
type Joining struct {
	Name      string `json:"name"`
	Key       []byte `json:"key"` // PKIX
	Signature []byte `json:"signature"`
}

// Signed is what the token signs.
func (j Joining) Signed(cluster verify.ClusterID) []byte {
	return fmt.Appendf(nil, "tally join 1\x00%s\x00%s\x00%s", cluster, j.Name, j.Key)
}

// Renewal asks for the next certificate, with the signature of the present one's key.
type Renewal struct {
	Certificate []byte `json:"certificate"`
	// Key, in PKIX form, is the one to certify. Without it, or while the log cannot list it, the present key stays.
	Key []byte `json:"key,omitempty"`
	// Signature is on the cluster id, and KeySignature on that and Key. Voters of earlier releases read only the first.
	Signature    []byte `json:"signature"`
	KeySignature []byte `json:"key_signature,omitempty"`
}

// Response answers a Request.
type Response struct {
	// Error says why the node did not do it. Final is set if the others would say the same.
	Error string `json:"error,omitempty"`
	Final bool   `json:"final,omitempty"`

	Genesis *verify.Genesis `json:"genesis,omitempty"`
	// Handovers serve all the proofs, which are of the rows of trust and of the holder that was asked for.
	Handovers []verify.Handover  `json:"handovers,omitempty"`
	Proofs    []verify.FactProof `json:"proofs,omitempty"`
	// Unlogged are the root's lists of revocations that the log lacks. They go to nodes, and come with an Error too.
	Unlogged []byte `json:"unlogged,omitempty"`

	Certificate []byte `json:"certificate,omitempty"`
	// Address is the one in a node's invitation.
	Address string `json:"address,omitempty"`
	// Epoch answers a Report or an Introduction.
	Epoch *uint64 `json:"epoch,omitempty"`
}

// ErrRefused marks a request that asking again will not get through.
var ErrRefused = errors.New("refused")

func call(ctx context.Context, dial transport.DialFunc, address string, request Request) (response Response, err error) {
	switch err = exchange(ctx, dial, address, request, jsonframe.Unmarshal, &response); {
	case err != nil:
		return response, err
	case response.Final:
		return response, fmt.Errorf("%s %w: %.500s", address, ErrRefused, response.Error)
	case response.Error != "":
		return response, fmt.Errorf("%s: %.500s", address, response.Error)
	}
	return response, nil
}

// exchange sends a request, and decodes the answer into a Response, or a part of one.
func exchange(ctx context.Context, dial transport.DialFunc, address string, request Request, decode func([]byte, any) error, response any) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	conn, err := transport.DialJoin(ctx, dial, address)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.SetDeadline(time.Now()) })()
	raw, err := json.Marshal(request)
	if err == nil {
		err = frame.Write(conn, raw)
	}
	if err == nil && request.enclosed != nil {
		err = frame.Write(conn, request.enclosed)
	}
	if err == nil {
		raw, err = frame.Read(conn, nil, maxResponse)
	}
	if err == nil {
		err = decode(raw, response)
	}
	if err != nil {
		return fmt.Errorf("no answer from %s: %w", address, err)
	}
	return nil
}

// hedgeDelay is how long a node may take before the next is asked too. It is shorter where silent hosts would
// otherwise use up the time before the last address has had its turn.
func hedgeDelay(ctx context.Context, addresses int) time.Duration {
	const shortest, longest = 250 * time.Millisecond, time.Second
	deadline, limited := ctx.Deadline()
	if !limited {
		return longest
	}
	return min(max(time.Until(deadline)/time.Duration(addresses+1), shortest), longest)
}

// firstOf asks the nodes in turn, each when the one before has failed or is slow, until one succeeds.
// One node's refusal does not end it, since that node may be behind, or lie.
func firstOf[T any](ctx context.Context, addresses []string, ask func(context.Context, string) (T, error)) (T, error) {
	succeeded := func(err error) bool { return err == nil }
	return wait.Hedge(ctx, len(addresses), hedgeDelay(ctx, len(addresses)), succeeded, func(ctx context.Context, i int) (T, error) {
		return ask(ctx, addresses[i])
	})
}

// proved checks a response's proofs, and returns their rows and the memberships.
func (r Response) proved(genesis verify.Genesis) (rows []verify.Fact, _ *verify.History, err error) {
	history, err := verify.NewHistory(genesis)
	if err == nil {
		history, err = history.Advance(r.Handovers...)
	}
	if err != nil {
		return nil, nil, err
	}
	for _, proof := range r.Proofs {
		if _, err := history.CheckFact(proof); err != nil {
			return nil, nil, err
		}
		rows = append(rows, proof.Fact)
	}
	return rows, history, nil
}

func addressesOf(membership verify.Membership) (addresses []string) {
	for _, seat := range membership.Seats {
		addresses = append(addresses, seat.Address)
	}
	return addresses
}
