package probe

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"time"

	"tally/internal/base/wait"
)

// An echo is the asker's steady clock, and room for the answerer's. The answer is no longer than the question.
const echoBytes = 16

// The steady clock is the wall clock at the start of the process, plus the monotonic time since. A new VM's wall clock
// is often stepped by tens of milliseconds in its first minutes, which would spoil any offset measured before.
var began = time.Now()

func steadyNow() time.Time { return began.Add(time.Since(began)) }

// Steady gives the moment at which this machine's steady clock shows a time. No step of the wall clock moves it.
func Steady(t time.Time) time.Time { return began.Add(t.Round(0).Sub(began)) }

// Serve answers echoes on a UDP address until ctx ends.
func Serve(ctx context.Context, address string) error {
	socket, err := new(net.ListenConfig).ListenPacket(ctx, "udp", address)
	if err != nil {
		return fmt.Errorf("open the probe's port: %w", err)
	}
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	go func() {
		echo := make([]byte, echoBytes+1)
		for ctx.Err() == nil {
			if n, from, _ := socket.ReadFrom(echo); n == echoBytes {
				binary.BigEndian.PutUint64(echo[8:], uint64(steadyNow().UnixNano()))
				_, _ = socket.WriteTo(echo[:n], from) // a lost answer is the asker's to count
			}
		}
	}()
	return nil
}

// ping sends an echo at the probes' pace until ctx ends, and reports each answer.
func ping(ctx context.Context, address string, answered func(sent, theirs, back time.Time)) error {
	socket, err := new(net.Dialer).DialContext(ctx, "udp", address)
	if err != nil {
		return err
	}
	go func() {
		defer socket.Close()
		for echo := make([]byte, echoBytes); wait.Sleep(ctx, every); {
			binary.BigEndian.PutUint64(echo, uint64(steadyNow().UnixNano()))
			_, _ = socket.Write(echo) // the other end may not be up yet
		}
	}()
	echo := make([]byte, echoBytes)
	field := func(at int) time.Time { return time.Unix(0, int64(binary.BigEndian.Uint64(echo[at:]))) }
	for ctx.Err() == nil {
		if n, _ := socket.Read(echo); n == echoBytes {
			answered(field(0), field(8), steadyNow())
		}
	}
	return nil
}

// RoundTrips measures echoes to an address until ctx ends. Lost ones are left out.
func RoundTrips(ctx context.Context, start time.Time, address string) (s Series, err error) {
	err = ping(ctx, address, func(sent, _, back time.Time) { s.add(sent.Sub(start), back.Sub(sent)) })
	return s, err
}

// Offset is how far this machine's steady clock is ahead of the one at an address. It goes by the quickest
// of many echoes, whose two ways are the most nearly equal.
func Offset(ctx context.Context, address string) (offset time.Duration, err error) {
	const enough = 30
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	answers, quickest := 0, time.Duration(0)
	err = ping(ctx, address, func(sent, theirs, back time.Time) {
		if took := back.Sub(sent); answers == 0 || took < quickest {
			quickest, offset = took, sent.Add(took/2).Sub(theirs)
		}
		if answers++; answers == enough {
			stop()
		}
	})
	if err == nil && answers == 0 {
		err = fmt.Errorf("no answer from the probe at UDP %s", address)
	}
	return offset, err
}
