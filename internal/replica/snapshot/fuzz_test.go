package snapshot

import (
	"bytes"
	"encoding/json"
	"reflect"
	"slices"
	"testing"

	"tally/internal/base/cells"
	"tally/internal/state"
	"tally/internal/storage/store"
	"tally/internal/testing/kit/logtest"
	"tally/machine"
	"tally/verify"
)

// sampleOffer is a true offer of a small snapshot, and that snapshot's bytes.
func sampleOffer() (*logtest.Log, Offer, []byte) {
	log, data := logtest.New("offer"), []byte("the machine's state")
	log.Fill(3)
	m := NewManifest(log.Tree.Frontier(3), log.Tree.Frontier(3), machine.Bytes(data))
	state := logtest.Must(m.State())
	claim := verify.Claim{Size: 3, Hash: state.Hash()}.Append(nil)
	log.Append(verify.Entry{Kind: verify.KindCheckpoint},
		verify.Entry{Kind: verify.KindStateHash, Submitter: "a", Command: claim},
		verify.Entry{Kind: verify.KindStateHash, Submitter: "b", Command: claim})
	return log, Offer{Manifest: m, Consistency: log.Tree.Consistency(3, 6), Proof: verify.StateProof{
		State: state, Certificate: log.Certificate(),
		Witnesses: [2]verify.Witness{{Seat: "a", Index: 4, Proof: log.Tree.Inclusion(4, 6)}, {Seat: "b", Index: 5, Proof: log.Tree.Inclusion(5, 6)}},
	}}, data
}

func FuzzOffer(f *testing.F) {
	log, offer, _ := sampleOffer()
	request, text := Request{History: log.History()}, logtest.Must(json.Marshal(offer))
	want := logtest.Must(parseOffer(text, request))
	f.Add(text)
	f.Fuzz(func(t *testing.T, text []byte) {
		if got, err := parseOffer(text, request); err == nil && !reflect.DeepEqual(got.Manifest, want.Manifest) {
			t.Fatalf("accepted %+v", got.Manifest)
		}
	})
}

func FuzzFile(f *testing.F) {
	_, offer, data := sampleOffer()
	f.Add(append(data, appendFooter(logtest.Must(json.Marshal(offer.Manifest)))...))
	f.Fuzz(func(t *testing.T, file []byte) {
		m, err := readTrailer(bytes.NewReader(file), int64(len(file)))
		if err != nil || !slices.Equal(m.Parts, offer.Manifest.Parts) {
			return
		}
		if got, err := readPart(bytes.NewReader(file), m, 0, make([]byte, machine.PartSize)); err == nil && !bytes.Equal(got, data) {
			t.Fatalf("read %q", got)
		}
	})
}

func FuzzDelta(f *testing.F) {
	_, offer, data := sampleOffer()
	var runs bytes.Buffer
	source := &state.Checkpoint{Snapshot: machine.Bytes(data)}
	trailer := logtest.Must(writeSections(&runs, offer.Manifest, source, func(string, int) *cells.Mask { return &cells.Mask{1} }))
	if want := "\x00\x13the machine's state"; runs.String() != want || !bytes.HasPrefix(trailer, []byte{0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 1, 0, 0, 0, 21}) {
		f.Fatalf("the format has changed: %q, %x", &runs, trailer)
	}
	f.Add(runs.Bytes(), []byte(trailer))
	f.Fuzz(func(t *testing.T, runs, trailer []byte) {
		_ = applyRuns(make([]byte, 100), runs)
		file := slices.Concat(runs, appendFooter(trailer))
		sections, _, _ := readSections(bytes.NewReader(file), int64(len(file)))
		for _, s := range sections[state.MachineArray] {
			if s.offset+int64(s.length) > int64(len(runs)) {
				t.Fatalf("the section %+v lies outside the file", s)
			}
		}
	})
}

func FuzzFrames(f *testing.F) {
	f.Add(encodeWant([]int{0, 3}))
	f.Add(make([]byte, idSize))
	f.Fuzz(func(t *testing.T, body []byte) {
		if parts, err := parseWant(body, 8); err == nil && (len(parts) > 8 || !bytes.Equal(encodeWant(parts), body)) {
			t.Fatalf("%x asks for %v", body, parts)
		}
		if ids := parseIDs(make([]store.Known, len(body)), body); len(body)%idSize == 0 && len(ids)*idSize != len(body) {
			t.Fatalf("%x holds %d ids", body, len(ids))
		}
	})
}
