package verify_test

import (
	"bytes"
	"encoding/json"
	"testing"

	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

// fuzzCanonical checks that a decoder accepts only the one encoding of each value.
func fuzzCanonical[T any](f *testing.F, seed T, parse func([]byte) (T, error), encode func(T, []byte) []byte) {
	f.Helper()
	valid := encode(seed, nil)
	if _, err := parse(valid); err != nil {
		f.Fatal(err)
	}
	for _, raw := range [][]byte{nil, valid, valid[:len(valid)-1], append(bytes.Clone(valid), '\n'), append([]byte{2}, valid[1:]...)} {
		f.Add(raw)
	}
	f.Fuzz(func(t *testing.T, raw []byte) {
		if value, err := parse(raw); err == nil && !bytes.Equal(encode(value, nil), raw) {
			t.Fatalf("%q is encoded again as %q", raw, encode(value, nil))
		}
	})
}

func FuzzParseCertificate(f *testing.F) {
	fuzzCanonical(f, twoChanges().Certificate(), verify.ParseCertificate, verify.Certificate.Append)
}

func FuzzParseNote(f *testing.F) {
	f.Add(twoChanges().Certificate().Note())
	f.Fuzz(func(t *testing.T, note []byte) {
		c, err := verify.ParseNote(note)
		if err != nil {
			return
		}
		for line := range bytes.Lines(c.Note()) {
			if !bytes.HasPrefix(note, c.Text()) || !bytes.Contains(note, line) {
				t.Fatalf("%q was read as %q", note, c.Note())
			}
		}
	})
}

func FuzzParseMembership(f *testing.F) {
	fuzzCanonical(f, twoChanges().Membership, verify.ParseMembership, verify.Membership.Append)
}

func FuzzParseHandover(f *testing.F) {
	fuzzCanonical(f, twoChanges().Handovers[0], verify.ParseHandover, verify.Handover.Append)
}

func FuzzParseClaim(f *testing.F) {
	fuzzCanonical(f, verify.Claim{Size: 7, Hash: verify.Hash{1}}, verify.ParseClaim, verify.Claim.Append)
}

// FuzzGenesis feeds whatever decodes to every check that takes a history.
func FuzzGenesis(f *testing.F) {
	log := twoChanges()
	f.Add(logtest.Must(json.Marshal(log.Genesis)))
	f.Add(logtest.Must(json.Marshal(log.Successor().Genesis)))
	f.Fuzz(func(t *testing.T, raw []byte) {
		var g, again verify.Genesis
		if json.Unmarshal(raw, &g) != nil {
			return
		}
		history, err := verify.NewHistory(g)
		if err != nil {
			return
		}
		if err := json.Unmarshal(logtest.Must(json.Marshal(g)), &again); err != nil || again.ID() != history.Cluster() {
			t.Fatalf("the id changes when the file is written again: %v", err)
		}
		_, _ = history.Advance(log.Handovers...)
		if _, _, err := verify.NewTrust(history).Extend(log.Blocks[0]); err == nil && !history.Descends(log.Genesis.ID()) {
			t.Fatal("a block of another cluster was accepted")
		}
	})
}

func TestNoBitOfACertificateOrHandoverIsIgnored(t *testing.T) {
	log := twoChanges()
	start, end := logtest.Must(verify.NewHistory(log.Genesis)), log.History()
	certificate := func(parse func([]byte) (verify.Certificate, error)) func([]byte) bool {
		return func(raw []byte) bool {
			c, err := parse(raw)
			return err == nil && end.Check(c) == nil
		}
	}
	for name, c := range map[string]struct {
		raw     []byte
		accepts func([]byte) bool
	}{
		"binary": {log.Certificate().Append(nil), certificate(verify.ParseCertificate)},
		"note":   {log.Certificate().Note(), certificate(verify.ParseNote)},
		"handover": {log.Handovers[0].Append(nil), func(raw []byte) bool {
			h, err := verify.ParseHandover(raw)
			if err == nil {
				_, err = start.Advance(h)
			}
			return err == nil
		}},
	} {
		if !c.accepts(c.raw) {
			t.Fatalf("%s: the true one is refused", name)
		}
		for bit := range 8 * len(c.raw) {
			raw := bytes.Clone(c.raw)
			if raw[bit/8] ^= 1 << (bit % 8); c.accepts(raw) {
				t.Errorf("%s: accepted with bit %d flipped", name, bit)
			}
		}
	}
}
