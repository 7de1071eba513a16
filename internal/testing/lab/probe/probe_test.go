package probe

import (
	"encoding/binary"
	"net"
	"slices"
	"testing"
	"time"

	"tally/internal/testing/kit/logtest"
)

func TestOffsetFindsAClockThatIsBehind(t *testing.T) {
	socket := logtest.Must(net.ListenPacket("udp", "127.0.0.1:0"))
	defer socket.Close()
	go func() {
		for echo := make([]byte, echoBytes); ; {
			_, from, err := socket.ReadFrom(echo)
			if err != nil {
				return
			}
			binary.BigEndian.PutUint64(echo[8:], uint64(time.Now().Add(-time.Hour).UnixNano()))
			_, _ = socket.WriteTo(echo, from)
		}
	}()
	if offset := logtest.Must(Offset(t.Context(), socket.LocalAddr().String())); offset.Round(time.Minute) != time.Hour {
		t.Errorf("the offset is %v", offset)
	}
}

func TestSlowSamplesThatOverlapAreOneStall(t *testing.T) {
	const ms = time.Millisecond
	var s Series
	for _, sample := range []Stall{{0, 20 * ms}, {10 * ms, 45 * ms}, {20 * ms, 120 * ms}, {30 * ms, 110 * ms}, {200 * ms, 20 * ms}, {300 * ms, 60 * ms}} {
		s.add(sample.At, sample.Longest)
	}
	if want := []Stall{{20 * ms, 120 * ms}, {300 * ms, 60 * ms}}; !slices.Equal(s.Stalls, want) {
		t.Errorf("got %v, want %v", s.Stalls, want)
	}
}
