package verify_test

import (
	"bytes"
	"encoding/binary"
	"strings"
	"testing"

	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

func TestALeafCoversEveryField(t *testing.T) {
	entry := logtest.Entry(1)
	if entry.Thin().Leaf() != entry.Leaf() {
		t.Error("the thin form has another leaf")
	}
	for name, change := range map[string]func(*verify.Entry){
		"id":                      func(e *verify.Entry) { e.ID[15]++ },
		"kind":                    func(e *verify.Entry) { e.Kind = verify.KindCommand },
		"submitter":               func(e *verify.Entry) { e.Submitter = "alicf" },
		"command":                 func(e *verify.Entry) { e.Command = []byte("command 2") },
		"attachment":              func(e *verify.Entry) { e.Attachment = []byte("memo 2") },
		"a byte moved over":       func(e *verify.Entry) { e.Submitter, e.Command = "alicec", e.Command[1:] },
		"the withheld size":       func(e *verify.Entry) { *e = e.Thin(); e.Withheld.Size++ },
		"the withheld hash":       func(e *verify.Entry) { *e = e.Thin(); e.Withheld.Hash[0]++ },
		"bytes beside the digest": func(e *verify.Entry) { *e = e.Thin(); e.Attachment = []byte("forged") },
	} {
		changed := entry
		if change(&changed); changed.Leaf() == entry.Leaf() {
			t.Errorf("%s: the leaf stays the same", name)
		}
	}
}

// A submitter 256 bytes too long swallows the start of the command, if its length wraps around.
func TestAnOverlongSubmitterCannotShareALeaf(t *testing.T) {
	saved := logtest.Entry(1)
	saved.Command = append(binary.BigEndian.AppendUint32(make([]byte, 252), 6), "forged"...)
	forged := saved
	forged.Submitter += string(binary.BigEndian.AppendUint32(nil, uint32(len(saved.Command)))) + string(saved.Command[:252])
	forged.Command = []byte("forged")
	if forged.Leaf() == saved.Leaf() {
		t.Fatal("two entries share a leaf")
	}
}

func TestEntryLimits(t *testing.T) {
	largest := verify.Entry{
		Kind: verify.KindCommand, Submitter: strings.Repeat("n", verify.MaxName),
		Command: []byte{1}, Attachment: make([]byte, verify.MaxPayload-1),
	}
	if _, err := verify.NewRun(largest, largest.Thin()); err != nil {
		t.Fatal(err)
	}
	for name, change := range map[string]func(*verify.Entry){
		"kind 0":              func(e *verify.Entry) { e.Kind = 0 },
		"a long name":         func(e *verify.Entry) { e.Submitter += "n" },
		"a long payload":      func(e *verify.Entry) { e.Command = []byte{1, 2} },
		"a long thin payload": func(e *verify.Entry) { *e = e.Thin(); e.Withheld.Size++ },
		"nothing withheld":    func(e *verify.Entry) { *e = e.Thin(); e.Withheld.Size = 0 },
	} {
		e := largest
		change(&e)
		if _, err := verify.ParseEntry(e.Append(nil)); err == nil || e.Check() == nil {
			t.Errorf("%s: Check gave %v, and ParseEntry %v", name, e.Check(), err)
		}
	}
}

func TestIDs(t *testing.T) {
	id := verify.NewID(0x0123456789ab, [10]byte{0xff, 0xff, 0xff, 3, 4, 5, 6, 7, 8, 9})
	var back verify.ID
	if err := back.UnmarshalText([]byte("01234567-89ab-7fff-bf03-040506070809")); err != nil || back != id {
		t.Fatalf("%v: %v", id, err)
	}
	version4, variant := id, id
	version4[6], variant[8] = 0x4f, 0xff
	if !id.Valid() || id.Time() != 0x0123456789ab || version4.Valid() || variant.Valid() {
		t.Errorf("valid: %v, %v, %v; time %x", id.Valid(), version4.Valid(), variant.Valid(), id.Time())
	}
}

func TestEmptyRuns(t *testing.T) {
	for _, run := range []verify.Run{{}, logtest.Must(verify.NewRun()), logtest.Must(verify.NewRun(logtest.Entry(1))).Slice(1, 1)} {
		if run = run.Slice(0, 0); run.Len() != 0 || run.Offset(0) != 0 || len(run.Bytes()) != 0 || run.Thin() {
			t.Errorf("%+v is not empty", run)
		}
	}
}

func FuzzParseRun(f *testing.F) {
	bare := verify.Entry{Kind: verify.KindBarrier}
	f.Add(logtest.Must(verify.NewRun(logtest.Entry(1), logtest.Entry(2).Thin(), bare)).Bytes())
	f.Fuzz(func(t *testing.T, raw []byte) {
		run, err := verify.ParseRun(raw)
		if _, entryErr := verify.ParseEntry(raw); (entryErr == nil) != (err == nil && run.Len() == 1) {
			t.Fatalf("ParseRun gave %v, and ParseEntry %v", err, entryErr)
		}
		thin := logtest.Must(verify.ParseRun(run.AppendThin(nil)))
		var again []byte
		for i := range run.Len() {
			e := run.Entry(i)
			if e.Check() != nil || e.Leaf() != run.Leaf(i) || thin.Leaf(i) != run.Leaf(i) || len(thin.Entry(i).Attachment) > 0 ||
				e.ID != run.ID(i) || e.Kind != run.Kind(i) || !bytes.Equal(e.Command, run.Command(i)) || run.Offset(i) != len(again) ||
				logtest.Must(verify.EntrySize(raw[len(again):])) != len(run.Slice(i, i+1).Bytes()) {
				t.Fatalf("entry %d is %+v", i, e)
			}
			again = e.Append(again)
		}
		if err == nil && !bytes.Equal(again, raw) {
			t.Fatalf("%x is encoded again as %x", raw, again)
		}
	})
}
