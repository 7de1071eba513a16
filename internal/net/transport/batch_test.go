package transport

import (
	"bytes"
	"io"
	"net"
	"testing"
)

func TestABatcherSendsAllInOrderBeforeItIsDrained(t *testing.T) {
	near, far := net.Pipe()
	defer far.Close()
	var want []byte
	for i := range 5000 {
		want = append(want, bytes.Repeat([]byte{byte(i)}, i%97)...)
	}
	go func() {
		defer near.Close()
		b := newBatcher(near)
		for rest := want; len(rest) > 0; {
			n, err := b.Write(rest[:min(len(rest), 100)])
			if err != nil {
				return
			}
			rest = rest[n:]
		}
		b.drain(batchTimeout)
	}()
	got, err := io.ReadAll(far)
	if err != nil || !bytes.Equal(got, want) {
		t.Errorf("got %d bytes of %d: %v", len(got), len(want), err)
	}
}

func TestABatcherTakesLittleForACallerThatDoesNotRead(t *testing.T) {
	near, far := net.Pipe()
	defer far.Close()
	b, taken := newBatcher(near), make(chan int)
	_, _ = b.Write([]byte{0})
	go func() {
		total := 0
		for err := error(nil); err == nil; {
			var n int
			n, err = b.Write(make([]byte, 1024))
			total += n
		}
		taken <- total
	}()
	b.drain(drainTimeout / 10)
	if total := <-taken; total > 2*batchBytes {
		t.Errorf("it took %d bytes", total)
	}
}
