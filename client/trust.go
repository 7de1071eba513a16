package client

import (
	"fmt"
	"sync"
	"sync/atomic"

	"tally/internal/jsonfile"
	"tally/verify"
)

// checkedCertificates is how many certificates each of a Trust's two generations holds: about a
// second's worth on a busy cluster.
const checkedCertificates = 2048

// Trust is what a process knows about one cluster: its genesis, its memberships so far, and the
// certificates checked lately. It is safe for concurrent use.
type Trust struct {
	history atomic.Pointer[verify.History]

	mu            sync.Mutex
	recent, older map[verify.Certificate]*checked
}

// checked is one certificate's verdict. Every client that meets the certificate waits for the same check.
type checked struct {
	once        sync.Once
	certificate verify.Certificate
	err         error
}

// NewTrust trusts the cluster that a genesis describes.
func NewTrust(genesis verify.Genesis) (*Trust, error) {
	history, err := verify.NewHistory(genesis)
	if err != nil {
		return nil, err
	}
	t := &Trust{recent: map[verify.Certificate]*checked{}}
	t.history.Store(history)
	return t, nil
}

// LoadTrust trusts the cluster of a genesis file.
func LoadTrust(genesisPath string) (*Trust, error) {
	var genesis verify.Genesis
	if err := jsonfile.Read(genesisPath, &genesis); err != nil {
		return nil, err
	}
	t, err := NewTrust(genesis)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", genesisPath, err)
	}
	return t, nil
}

// History is the memberships known so far.
func (t *Trust) History() *verify.History { return t.history.Load() }

func (t *Trust) epoch() verify.Epoch { return t.History().Membership().Epoch }

// Advance follows membership changes. It passes over those that it knows.
func (t *Trust) Advance(handovers ...verify.Handover) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	next, err := t.History().Advance(handovers...)
	if err != nil || next.Membership().Epoch == t.epoch() {
		return err
	}
	t.history.Store(next)
	// Verdicts were reached under the old membership, which no longer vouches for anything new.
	t.recent, t.older = map[verify.Certificate]*checked{}, nil
	return nil
}

func (t *Trust) advanceEncoded(encoded [][]byte) error {
	if len(encoded) == 0 {
		return nil
	}
	handovers := make([]verify.Handover, len(encoded))
	for i, raw := range encoded {
		var err error
		if handovers[i], err = verify.ParseHandover(raw); err != nil {
			return err
		}
	}
	return t.Advance(handovers...)
}

// check is History.Check, done once for each certificate. It returns a copy that callers share.
func (t *Trust) check(c verify.Certificate) (*verify.Certificate, error) {
	verdict := t.verdictOf(c)
	verdict.once.Do(func() { verdict.err = t.History().Check(c) })
	return &verdict.certificate, verdict.err
}

func (t *Trust) verdictOf(c verify.Certificate) *checked {
	t.mu.Lock()
	defer t.mu.Unlock()
	if verdict := t.recent[c]; verdict != nil {
		return verdict
	}
	verdict := t.older[c]
	if verdict == nil {
		verdict = &checked{certificate: c}
	}
	if len(t.recent) >= checkedCertificates {
		t.recent, t.older = make(map[verify.Certificate]*checked, checkedCertificates), t.recent
	}
	t.recent[c] = verdict
	return verdict
}
