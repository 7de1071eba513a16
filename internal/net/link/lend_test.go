package link

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"testing"

	"tally/internal/net/frame"
	"tally/internal/testing/kit/logtest"
)

func TestFramesComeOnceAndInOrderWhetherTheyAreLentOrRead(t *testing.T) {
	t.Parallel()
	a, b := onLoopback(t).link(Options{Parity: true, Patience: patience})
	const count = 600
	body := func(i int) []byte {
		sizes := rand.New(rand.NewPCG(uint64(i), 0))
		return bytes.Repeat(binary.BigEndian.AppendUint32(nil, uint32(i)), 1+sizes.IntN(1<<sizes.IntN(16)))
	}
	seen := make(chan struct{}, count)
	go func() {
		defer a.Close()
		for i := range count {
			_ = errors.Join(frame.Write(a), frame.Write(a, body(i))) // the reader misses what is not written
			if i%2 == 1 {                                            // so that it is often waiting
				_, _ = <-seen, <-seen
			}
		}
	}()
	defer close(seen)
	next, lent := 0, 0
	check := func(raw []byte) {
		if !bytes.Equal(raw, body(next)) {
			t.Errorf("frame %d is another", next)
		}
		next++
		seen <- struct{}{}
	}
	for {
		logtest.Must(0, b.Lend(func(frames [][]byte) bool {
			if next%7 == 0 {
				return false
			}
			for _, raw := range frames {
				lent++
				check(raw)
			}
			return true
		}))
		raw, err := frame.Read(b, nil, 1<<20)
		if errors.Is(err, io.EOF) {
			break
		}
		if len(logtest.Must(raw, err)) > 0 {
			check(raw)
		}
	}
	if next != count || lent == 0 || lent == count {
		t.Errorf("%d frames came, of which %d were lent", next, lent)
	}
}
