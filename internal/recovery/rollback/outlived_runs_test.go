package rollback

import (
	"bytes"
	"slices"
	"testing"

	"tally/internal/consensus/position"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

func TestAnOldMarkStillShowsACopyThatHasBeenElsewhere(t *testing.T) {
	log := logtest.New("trail")
	key := log.Genesis.Membership.Seats[0].Key
	mark := &Mark{Key: key, Write: Write{3, 20}, Floor: Write{3, 20}}
	for left, lost := range map[Write]bool{{3, 19}: true, {3, 20}: false, {3, 21}: false, {5, 40}: true} {
		trail := ParseTrail(Trail{}.After(Standing{Cause: CauseNoMark}, Stamp{Write: left}).Encode())
		last := Stamp{Write: Write{7, 2}}
		got := Assess(trail.Sift(mark, last, log.History()), last, []verify.PublicKey{key, {1}}, false, log.History())
		if got.Lost != lost || got.Cause == "" {
			t.Errorf("a disk that left at %v comes back as %+v", left, got)
		}
	}
}

func TestATrailKeepsItsBytes(t *testing.T) {
	trail, raw := Trail{{3, 20}}, []byte{1, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 3, 0, 0, 0, 0, 0, 0, 0, 20}
	if !bytes.Equal(trail.Encode(), raw) || !slices.Equal(ParseTrail(raw), trail) || ParseTrail(raw[:20]) != nil {
		t.Errorf("it is stored as %v", trail.Encode())
	}
}

func TestAnOwnSignatureShowsALossBeforeAnyCoreRuns(t *testing.T) {
	key := verify.PublicKey{1}
	cert := verify.Certificate{Tail: verify.Tail{Slot: 9}, Signatures: [2]verify.Signature{{}, {Seat: 2, KeyID: verify.KeyID(2, key)}}}
	var none *Origin
	if holder := (&Origin{next: position.Position{Slot: 10}}); !none.Forgot(cert, []verify.PublicKey{key}) || none.Forgot(cert, []verify.PublicKey{{2}}) || holder.Forgot(cert, []verify.PublicKey{key}) {
		t.Error("only a signature of its own key, on a slot that it never held, shows a loss")
	}
}
