package feed

import (
	"reflect"
	"testing"

	"tally/internal/testing/kit/logtest"
)

func FuzzDecode(f *testing.F) {
	block := logtest.New("fuzz").Fill(2)
	for _, m := range []any{
		ask{}, survey{}, introduction{"a:1"}, offer{Size: 9, Voters: []string{"a:1"}}, request{Serial: 1, From: 2, To: 9, Span: 1, Stride: 4, Thin: true},
		seal{1, 0, block.Certificate, block.Order, 2}, end{1, endBusy}, census{"l:1"},
	} {
		if _, err := decode(encode(m)); err != nil {
			f.Fatalf("%T: %v", m, err)
		}
		f.Add(encode(m))
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		m, err := decode(frame)
		if _, piece := m.(entries); piece || err != nil { // A piece is never encoded.
			return
		}
		if again, err := decode(encode(m)); err != nil || !reflect.DeepEqual(again, m) {
			t.Errorf("%x decodes to %+v, and that comes back as %+v (%v)", frame, m, again, err)
		}
	})
}
