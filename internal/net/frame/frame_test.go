package frame_test

import (
	"bytes"
	"errors"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"tally/internal/net/frame"
)

func TestPartsMakeOneFrame(t *testing.T) {
	var stream bytes.Buffer
	if err := frame.Write(&stream, []byte("ab"), nil, []byte("c")); err != nil || stream.String() != "\x00\x00\x00\x03abc" {
		t.Fatalf("wrote %q: %v", stream.String(), err)
	}
	buf := make([]byte, 0, 3)
	got, err := frame.Read(iotest.OneByteReader(&stream), buf, 3)
	if err != nil || string(got) != "abc" || string(buf[:3]) != "abc" {
		t.Fatalf("read %q: %v", got, err)
	}
}

func TestAFrameOverTheLimitIsRefusedUnread(t *testing.T) {
	stream := strings.NewReader("\x00\x00\x00\x03abc")
	if _, err := frame.Read(stream, nil, 2); err == nil || stream.Len() != 3 {
		t.Fatalf("%d bytes are left: %v", stream.Len(), err)
	}
}

func TestOnlyTheGapBetweenFramesIsACleanEnd(t *testing.T) {
	const whole = "\x00\x00\x00\x03abc"
	for n := range len(whole) {
		if _, err := frame.Read(strings.NewReader(whole[:n]), nil, 3); err == nil || errors.Is(err, io.EOF) != (n == 0) {
			t.Errorf("a stream of %d bytes gave %v", n, err)
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add([]byte("\x00\x00\x00\x01a\x00\x00\x00\x00\xff\xff\xff\xff"))
	f.Fuzz(func(t *testing.T, raw []byte) {
		const limit = 100
		var again bytes.Buffer
		for stream := bytes.NewReader(raw); ; {
			got, err := frame.Read(stream, make([]byte, 8), limit)
			if err != nil {
				return
			}
			if frame.Write(&again, got) != nil || len(got) > limit || !bytes.HasPrefix(raw, again.Bytes()) {
				t.Fatalf("read %x from %x", got, raw)
			}
		}
	})
}
