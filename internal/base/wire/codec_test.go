package wire_test

import (
	"bytes"
	"encoding/hex"
	"errors"
	"strings"
	"testing"

	"tally/internal/base/wire"
)

func TestGoldenBytes(t *testing.T) {
	var w wire.Writer
	w.U8(1)
	w.U32(2)
	w.U64(3)
	w.I64(-2)
	w.Bool(true)
	w.Bytes([]byte{7})
	w.Text("é")
	w.Raw([]byte{9})
	const want = "01" + "00000002" + "0000000000000003" + "fffffffffffffffe" + "01" + "0000000107" + "00000002c3a9" + "09"
	if got := hex.EncodeToString(w); got != want {
		t.Fatalf("got %s", got)
	}
}

func TestRefusals(t *testing.T) {
	for want, c := range map[string]struct {
		raw  string
		read func(*wire.Reader)
	}{
		"ends early":        {"\xff\xff\xff\xffabc", func(r *wire.Reader) { r.Bytes() }},
		"2 is out of range": {"\x02", func(r *wire.Reader) { r.Bool() }},
		"does not fit":      {"\x00\x00\x00\x02abc", func(r *wire.Reader) { r.Count(2) }},
		"format version 2":  {"\x02", func(r *wire.Reader) { r.Version("a test", 1) }},
		"1 bytes follow":    {"ab", func(r *wire.Reader) { r.U8() }},
	} {
		r := wire.NewReader([]byte(c.raw))
		c.read(r)
		if err := r.Done(); !errors.Is(err, wire.ErrMalformed) || !strings.Contains(err.Error(), want) || r.U64() != 0 || !errors.Is(r.Err(), err) {
			t.Errorf("%q gave %v, want %q", c.raw, err, want)
		}
	}
}

func TestAppendingToWhatWasReadLeavesTheInputAlone(t *testing.T) {
	raw := []byte("abcd")
	_ = append(wire.NewReader(raw).Raw(2), 'x')
	if string(raw) != "abcd" {
		t.Fatalf("the input became %q", raw)
	}
}

// FuzzReader reads any sequence of fields, and expects to write the same bytes back.
func FuzzReader(f *testing.F) {
	f.Add([]byte{0, 1, 4, 5}, []byte("a\x00\x00\x00\x01\x01\x00\x00\x00\x01b"))
	f.Add([]byte{2, 3, 6, 7}, make([]byte, 24))
	f.Fuzz(func(t *testing.T, fields, raw []byte) {
		r := wire.NewReader(raw)
		var w wire.Writer
		copiers := []func(){
			func() { w.U8(r.U8()) },
			func() { w.U32(r.U32()) },
			func() { w.U64(r.U64()) },
			func() { w.I64(r.I64()) },
			func() { w.Bool(r.Bool()) },
			func() { w.Bytes(r.Bytes()) },
			func() { w.Text(r.Text()) },
			func() { n := r.Count(3); w.U32(uint32(n)); w.Raw(r.Raw(3 * n)) },
		}
		for _, field := range fields {
			copiers[int(field)%len(copiers)]()
		}
		if w.Raw(r.Rest()); r.Done() == nil && !bytes.Equal(w, raw) {
			t.Fatalf("%x was written back as %x", raw, w)
		}
	})
}
