package enrol

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"tally/internal/base/jsonfile"
	"tally/internal/net/frame"
	"tally/internal/net/transport"
	"tally/verify"
)

// mostShown bounds an answer to a stranger. The first handover already proves that its epoch is over.
const mostShown = 16

// Memberships are the handovers that a node with no log has learned. It shows them to anybody, as other nodes do, since they prove themselves.
// Retired voters that come back on old disks may have no credential that it takes. It is safe for concurrent use.
type Memberships struct {
	// Certified gives the newest certificate to show with them, encoded. Set it before Serve.
	Certified func() []byte
	// Meet is [Keeper.Meet]. Set it before Serve.
	Meet func(Introduction) uint64

	path    string
	saving  sync.Mutex
	history atomic.Pointer[verify.History]
}

// RecallMemberships takes a file that is missing, damaged or another cluster's for none. The voters prove them again.
func RecallMemberships(path string, genesis verify.Genesis) (*Memberships, error) {
	var handovers []verify.Handover
	_ = jsonfile.Read(path, &handovers)
	history, err := verify.NewHistory(genesis, handovers...)
	if err != nil {
		history, err = verify.NewHistory(genesis)
	}
	m := &Memberships{path: path}
	m.history.Store(history)
	return m, err
}

// Keep takes a verified history, if it is newer.
func (m *Memberships) Keep(history *verify.History) error {
	m.saving.Lock()
	defer m.saving.Unlock()
	if history.Membership().Epoch <= m.history.Load().Membership().Epoch {
		return nil
	}
	m.history.Store(history)
	return jsonfile.Write(m.path, history.Handovers(), 0o644)
}

// History is the newest that was kept.
func (m *Memberships) History() *verify.History { return m.history.Load() }

// LastHandover returns the certificate that ended the last epoch that is known to be over, or zero.
func (m *Memberships) LastHandover() verify.Certificate {
	if handovers := m.history.Load().Handovers(); len(handovers) > 0 {
		return handovers[len(handovers)-1].Certificate
	}
	return verify.Certificate{}
}

// Serve is the handler of [transport.Join]. It answers only AskMemberships and introductions.
func (m *Memberships) Serve(conn net.Conn) {
	var request Request
	raw, err := frame.Read(conn, nil, MaxRequest)
	if err != nil || json.Unmarshal(raw, &request) != nil || request.Cluster != m.history.Load().Cluster() {
		return
	}
	if request.Introduction != nil {
		raw, _ = json.Marshal(Response{Epoch: new(m.Meet(*request.Introduction))}) // It holds only plain values.
		_ = frame.Write(conn, raw)                                                 // The caller asks again.
	}
	if !request.Memberships {
		return
	}
	later := slices.DeleteFunc(m.history.Load().Handovers(), func(h verify.Handover) bool { return uint64(h.Membership.Epoch) <= request.KnownEpoch })
	raw, _ = json.Marshal(Response{Handovers: later[:min(len(later), mostShown)], Certificate: m.Certified()}) // It holds only plain values.
	_ = frame.Write(conn, raw)                                                                                 // The caller asks again.
}

// AskMemberships has a notary prove some memberships after the known ones, and returns its newest certificate if they prove that, or else the last handover's.
func AskMemberships(ctx context.Context, dial transport.DialFunc, address string, known *verify.History) (verify.Certificate, *verify.History, error) {
	var answer struct {
		Handovers   json.RawMessage `json:"handovers"`
		Certificate []byte          `json:"certificate"`
	}
	request := Request{Cluster: known.Genesis().ID(), KnownEpoch: uint64(known.Membership().Epoch), Memberships: true}
	if err := exchange(ctx, dial, address, request, json.Unmarshal, &answer); err != nil {
		return verify.Certificate{}, nil, err
	}
	history, err := followHandovers(ctx, known, answer.Handovers)
	if c, unread := verify.ParseCertificate(answer.Certificate); err == nil && unread == nil && c.Epoch == history.Membership().Epoch && history.CheckSignatures(c) == nil {
		return c, history, nil
	}
	if err != nil || history.Membership().Epoch == known.Membership().Epoch {
		return verify.Certificate{}, nil, fmt.Errorf("%s proves no later membership", address)
	}
	handovers := history.Handovers()
	return handovers[len(handovers)-1].Certificate, history, nil
}
