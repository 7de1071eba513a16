package client

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"sync"
	"sync/atomic"

	"tally/internal/base/jsonfile"
	"tally/verify"
)

// checkedCertificates is how many verdicts a Trust holds: about a second's worth on a busy cluster.
const checkedCertificates = 4096

// checkedStates is how many state hashes it remembers. Nodes differ by a few at most.
const checkedStates = 16

// Trust is what a process knows about one cluster: its genesis, its memberships so far, and the
// certificates checked lately. It is safe for concurrent use.
type Trust struct {
	history atomic.Pointer[verify.History]

	mu           sync.Mutex // orders changes of history
	checked      [checkedCertificates]atomic.Pointer[checked]
	states       [checkedStates]atomic.Pointer[agreedState]
	attestations [checkedAttestations]atomic.Pointer[checkedAttestation]
	witness      witness
	dials        dialTurns
	swamp        swamp
	sawSwitch    atomic.Bool
}

// checked is one certificate's verdict. Every client that meets the certificate waits for the same check.
type checked struct {
	done        chan struct{}   // Closing it wakes hundreds at once, where a lock would pass from each to the next.
	history     *verify.History // a retired membership vouches for nothing new, so a verdict holds only under this
	certificate verify.Certificate
	err         error
}

// NewTrust trusts the cluster that a genesis describes.
func NewTrust(genesis verify.Genesis) (*Trust, error) {
	history, err := verify.NewHistory(genesis)
	if err != nil {
		return nil, err
	}
	t := new(Trust)
	t.dials.init()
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

// Switched reports whether the cluster is known to be past the switch, so that every node can prove balances and barriers.
func (t *Trust) Switched() bool { return t.sawSwitch.Load() || t.History().Genesis().BornSwitched() }

func (t *Trust) lost() verify.Lost { return t.History().Genesis().Lost() }

func (t *Trust) epoch() verify.Epoch { return t.History().Membership().Epoch }

// Advance follows membership changes. It passes over those that it knows.
// One that drops entries which this process has seen certified is [ErrConflict].
func (t *Trust) Advance(handovers ...verify.Handover) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	next, err := t.History().Advance(handovers...)
	if err != nil || next.Membership().Epoch == t.epoch() {
		t.doubt(err)
		return err
	}
	if err := t.seeHandover(next.Handovers()[len(t.History().Handovers())].Certificate); err != nil {
		return err
	}
	t.history.Store(next)
	return nil
}

func (t *Trust) advanceEncoded(encoded [][]byte) error {
	handovers, err := parseHandovers(encoded)
	if err != nil || len(handovers) == 0 {
		return err
	}
	return t.Advance(handovers...)
}

func parseHandovers(encoded [][]byte) (_ []verify.Handover, err error) {
	handovers := make([]verify.Handover, len(encoded))
	for i, raw := range encoded {
		if handovers[i], err = verify.ParseHandover(raw); err != nil {
			return nil, err
		}
	}
	return handovers, nil
}

// check is History.Check, done once for each certificate. It returns a copy that callers share.
func (t *Trust) check(c verify.Certificate) (*verify.Certificate, error) {
	verdict, fresh := t.verdictOf(&c)
	if fresh {
		if verdict.err = verdict.history.Check(verdict.certificate); verdict.err == nil {
			t.see(verdict.certificate)
		}
		close(verdict.done)
	}
	<-verdict.done
	t.doubt(verdict.err)
	return &verdict.certificate, cmp.Or(verdict.err, t.conflictError())
}

// verdictOf takes no lock, since all the clients of a process come here at the same moment. The one that gets a fresh verdict must fill it in.
func (t *Trust) verdictOf(c *verify.Certificate) (_ *checked, fresh bool) {
	random := binary.LittleEndian.Uint16(c.Signatures[0].Bytes[:]) ^ binary.LittleEndian.Uint16(c.Signatures[1].Bytes[2:])
	place := &t.checked[random%checkedCertificates]
	for {
		history, known := t.History(), place.Load()
		if known != nil && known.history == history && known.certificate == *c {
			return known, false
		}
		if verdict := (&checked{done: make(chan struct{}), history: history, certificate: *c}); place.CompareAndSwap(known, verdict) {
			return verdict, true
		}
	}
}
