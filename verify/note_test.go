package verify_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"slices"
	"testing"

	"golang.org/x/mod/sumdb/note"

	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

func TestOtherSignaturesOnANoteArePassedOver(t *testing.T) {
	log := twoChanges()
	c := log.Certificate()
	secret, _, err := note.GenerateKey(rand.Reader, "witness.example/w1")
	if err != nil {
		t.Fatal(err)
	}
	line := func(signed []byte, i int) []byte { return slices.Collect(bytes.Lines(signed[len(c.Text())+1:]))[i] }
	witness := line(logtest.Must(note.Sign(&note.Note{Text: string(c.Text())}, logtest.Must(note.NewSigner(secret)))), 0)
	first, second := line(c.Note(), 0), line(c.Note(), 1)
	third := line(log.Certify(c.Tail, int(3-c.Signatures[0].Seat-c.Signatures[1].Seat), 0).Note(), 0)
	for name, test := range map[string]struct {
		lines [][]byte
		valid bool
	}{
		"a witness last":           {[][]byte{first, second, witness}, true},
		"a witness first":          {[][]byte{witness, first, witness, second}, true},
		"all three seats":          {[][]byte{first, second, third}, true},
		"a line repeated":          {[][]byte{first, first, second}, true},
		"a witness for a seat":     {[][]byte{first, witness}, false},
		"one seat and a witness":   {[][]byte{first, first, witness}, false},
		"a line that is malformed": {[][]byte{first, second, []byte("— witness\n")}, false},
		"over a hundred lines":     {append([][]byte{first, second}, slices.Repeat([][]byte{witness}, 99)...), false},
	} {
		got, err := verify.ParseNote(slices.Concat(c.Text(), []byte("\n"), bytes.Join(test.lines, nil)))
		if err = errors.Join(err, log.History().Check(got)); (err == nil) != test.valid {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestALaterTimeWithFewerEntriesIsAConflict(t *testing.T) {
	log := logtest.New("conflict")
	early := log.Fill(2).Certificate
	fork := log.Fork()
	long := log.Fill(5).Certificate
	fork.Append()
	short := fork.Fill(1).Certificate
	if evidence, found := verify.Contradiction(long, early); found {
		t.Fatalf("one log gave %+v", evidence)
	}
	evidence, found := verify.Contradiction(long, short)
	evidence.Version = verify.ConflictVersion
	if err := evidence.Check(log.Genesis); !found || err != nil {
		t.Fatalf("found %t: %v", found, err)
	}
	evidence.Shorter = early
	if evidence.Check(log.Genesis) == nil {
		t.Error("two certificates of one log passed as evidence")
	}
}
