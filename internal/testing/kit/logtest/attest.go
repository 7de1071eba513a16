package logtest

import (
	"crypto/ed25519"

	"tally/verify"
)

// Endorse signs a statement, with so many of its spans, for a seat of the newest membership.
func (l *Log) Endorse(s verify.Statement, seat, spans uint8) verify.Endorsement {
	signature := ed25519.Sign(l.Keys[seat], s.Cut(int(spans)).Text(l.Tail.Cluster))
	return verify.Endorsement{Seat: seat, Spans: spans, Bytes: [ed25519.SignatureSize]byte(signature)}
}

// Attest signs a statement for seats a and c of the newest membership.
func (l *Log) Attest(s verify.Statement) verify.Attestation {
	s.Epoch = l.Membership.Epoch
	spans := uint8(len(s.Spans))
	return verify.Attestation{Statement: s, Endorsements: [2]verify.Endorsement{l.Endorse(s, 0, spans), l.Endorse(s, 2, spans)}}
}
