package client

import (
	"bytes"
	"encoding/binary"
	"sync"

	"tally/verify"
)

// checkedAttestations is how many verdicts a Trust holds. A busy voter gives several hundred a second, each of use for a few milliseconds.
const checkedAttestations = 256

// checkedAttestation is one attestation's verdict. Every client that meets it waits for the same check.
type checkedAttestation struct {
	once    sync.Once
	history *verify.History
	raw     []byte
	state   verify.ProvedState
	err     error
}

// attested is History.ProveAttested of the binary form, done once for each attestation. It keeps none of raw.
func (t *Trust) attested(raw []byte) (verify.ProvedState, error) {
	var random [2]byte // of its last signature
	copy(random[:], raw[max(0, len(raw)-16):])
	place := &t.attestations[binary.LittleEndian.Uint16(random[:])%checkedAttestations]
	history, verdict := t.History(), place.Load()
	if verdict == nil || verdict.history != history || !bytes.Equal(verdict.raw, raw) {
		verdict = &checkedAttestation{history: history, raw: bytes.Clone(raw)}
		place.Store(verdict)
	}
	verdict.once.Do(func() {
		var a verify.Attestation
		if a, verdict.err = verify.ParseAttestation(verdict.raw); verdict.err == nil {
			verdict.state, verdict.err = history.ProveAttested(a)
		}
	})
	return verdict.state, verdict.err
}
