package rollback

import (
	"bytes"
	"testing"

	"tally/verify"
)

func FuzzParseMark(f *testing.F) {
	f.Add(Mark{}.Encode())
	f.Add(Mark{Counts: Counts{Own: [seats]uint64{1: 7}}}.Encode())
	f.Fuzz(func(t *testing.T, raw []byte) {
		if m := ParseMark(raw); m != nil && !bytes.Equal(m.Encode(), raw) {
			t.Error("a mark has two encodings")
		}
	})
}

// Until the switch a voter may go back to a build that reads no counts.
func TestAMarkGrowsOnlyOnceItHasCounts(t *testing.T) {
	mark := Mark{Key: verify.PublicKey{1}, Write: Write{7, 100}}
	plain := mark.Encode()
	mark.Counts = Counts{Own: [seats]uint64{1: 7}, Heard: [seats]Count{2: {8, 9}}, Told: [seats]Count{{3, 4}}}
	if back := ParseMark(mark.Encode()); len(plain) != 65 || len(mark.Encode()) != 185 || back == nil || *back != mark {
		t.Errorf("it has %d bytes without them, and comes back as %+v", len(plain), back)
	}
}

func TestAMarkKeepsThePendingKeyWithOrWithoutCounts(t *testing.T) {
	for _, counts := range []Counts{{}, {Own: [seats]uint64{1: 7}}} {
		mark := Mark{Key: verify.PublicKey{1}, Write: Write{7, 100}, Counts: counts, NextKey: verify.PublicKey{2}}
		if back := ParseMark(mark.Encode()); back == nil || *back != mark {
			t.Errorf("%+v comes back as %+v", mark, back)
		}
	}
}
