package protoframe

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/types/known/wrapperspb"
)

type blobs = Messages[*wrapperspb.BytesValue, wrapperspb.BytesValue, *wrapperspb.BytesValue]

func FuzzMessages(f *testing.F) {
	f.Add([]byte("one"), []byte("\x00\x00\x00\x02\x0a\x00"))
	f.Add(make([]byte, 64<<10), []byte("\xff\xff\xff\xff"))
	f.Fuzz(func(t *testing.T, value, junk []byte) {
		var conn bytes.Buffer
		m := blobs{Conn: &conn, Limit: len(value) + 16}
		for _, v := range [][]byte{value, []byte("next")} {
			if err := m.Send(wrapperspb.Bytes(v)); err != nil {
				t.Fatal(err)
			}
		}
		conn.Write(junk)
		first, err := m.Receive()
		for err := err; err == nil; {
			_, err = m.Receive() // later frames reuse the buffer, and must leave the first message alone
		}
		if err != nil || !bytes.Equal(first.GetValue(), value) {
			t.Errorf("got %q, %v", first.GetValue(), err)
		}
	})
}
