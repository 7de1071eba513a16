package voter

import (
	"context"

	"tally/internal/consensus"
	"tally/verify"
)

// A voter whose disk or notary hangs still follows the log and answers reads. Its barriers then go through its peers' lanes.

// maxPassedNonces may wait for the core. More are dropped, and their readers send them again.
const maxPassedNonces = 64

// passNonces takes no lock, since Log's callers may hold the replica's.
func (v *Voter) passNonces(nonces []byte) {
	for ; len(nonces) >= verify.NonceSize; nonces = nonces[verify.NonceSize:] {
		select {
		case v.nonces <- [verify.NonceSize]byte(nonces):
		default:
			return
		}
	}
}

func (s *session) keepPassingNonces(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case nonce := <-s.voter.nonces:
			s.step(func(now consensus.Clock) { s.core.PassNonce(now, nonce) })
		}
	}
}

// logPassedNonces never passes them on again.
func (v *Voter) logPassedNonces(from string, messages []consensus.Message) {
	var nonces []byte
	for _, m := range messages {
		nonces = append(nonces, consensus.NonceOf(m)...)
	}
	if len(nonces) == 0 {
		return
	}
	if _, seated := v.cfg.Replica.Trust().History().Membership().SeatOf(from); seated {
		_ = v.logHere(verify.KindBarrier, nonces) // Their readers send them again.
	}
}
