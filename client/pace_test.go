package client

import (
	"testing"
	"testing/synctest"
	"time"

	"tally/verify"
)

// The node's certificates move on throughout, so only what it owes can count against it.
func TestANodeIsLeftOnlyWhileItGoesOnOwingEntries(t *testing.T) {
	for name, lasting := range map[string]bool{"once": false, "always": true} {
		synctest.Test(t, func(t *testing.T) {
			s := newStreaming(nil)
			pace, certificate, owes := s.newPace(), new(verify.Certificate), true
			var err error
			for began := time.Now(); err == nil && time.Since(began) < 3*tailStandstill; time.Sleep(rowsPoll) {
				certificate.Slot, certificate.Time = certificate.Slot+1, time.Now().UnixMilli()
				err, owes = pace.note(certificate, false, !owes), lasting || certificate.Slot < 2
			}
			if moved := time.Since(s.moved) < tailHeldBack; (err != nil) != lasting || moved == lasting {
				t.Errorf("it owed entries %s: %v, and the stream counts as moving: %t", name, err, moved)
			}
		})
	}
}
