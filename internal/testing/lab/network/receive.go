package network

import (
	"encoding/binary"
	"errors"
	"io"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// maxWaited bounds how far a step of the wall clock could shorten one crossing.
const maxWaited = 20 * time.Millisecond

// receiveFunc reads, and says how long the last of the bytes had been waiting. No bytes are the end of the stream.
type receiveFunc func(room []byte) (n int, waited time.Duration)

// receiver asks the kernel when a socket's bytes came. Their delay then runs from when they were
// sent, and the time that it takes to wake the reader is part of it and not on top of it.
func receiver(src io.Reader) receiveFunc {
	plain := func(room []byte) (int, time.Duration) {
		n, _ := src.Read(room) // a socket gives data or an error, and any error ends the stream
		return n, 0
	}
	socket, ok := src.(*net.TCPConn)
	if !ok {
		return plain
	}
	raw, err := socket.SyscallConn()
	if err != nil || raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS_NEW, 1) }) != nil || err != nil {
		return plain
	}
	control := make([]byte, unix.CmsgSpace(16))
	return func(room []byte) (n int, waited time.Duration) {
		var controlBytes int
		_ = raw.Read(func(fd uintptr) bool {
			n, controlBytes, _, _, err = unix.Recvmsg(int(fd), room, control, 0)
			for errors.Is(err, unix.EINTR) {
				n, controlBytes, _, _, err = unix.Recvmsg(int(fd), room, control, 0)
			}
			return !errors.Is(err, unix.EAGAIN)
		})
		if n <= 0 || controlBytes < len(control) {
			return max(n, 0), 0
		}
		stamp := control[unix.CmsgLen(0):] // seconds and nanoseconds
		came := time.Unix(int64(binary.NativeEndian.Uint64(stamp)), int64(binary.NativeEndian.Uint64(stamp[8:])))
		return n, min(max(time.Since(came), 0), maxWaited)
	}
}
