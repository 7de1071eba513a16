package conformance_test

import (
	"encoding/binary"
	"io"
	"net"
	"strconv"

	"tally/internal/testing/kit/logtest"
)

// listen serves plain TCP until the test ends.
func (b *bank) listen(serve func(net.Conn)) (address string) {
	listener := logtest.Must(net.Listen("tcp", "127.0.0.1:0"))
	b.t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() {
				defer conn.Close()
				serve(conn)
			}()
		}
	}()
	return listener.Addr().String()
}

func pipe(conn net.Conn, address string) {
	if far, err := net.Dial("tcp", address); err == nil {
		go func() {
			_, _ = io.Copy(far, conn)
			_ = far.Close()
		}()
		_, _ = io.Copy(conn, far)
	}
}

// divert is a SOCKS5 proxy that knows only some addresses, and connects to their doubles.
func divert(conn net.Conn, doubles map[string]string) {
	read := func(n byte) []byte {
		raw := make([]byte, n)
		_, _ = io.ReadFull(conn, raw) // Zeros name no double.
		return raw
	}
	read(read(2)[1])
	_, _ = conn.Write([]byte{5, 0})
	var host string
	if read(4)[3] == 1 {
		host = net.IP(read(net.IPv4len)).String()
	} else {
		host = string(read(read(1)[0]))
	}
	if double, known := doubles[net.JoinHostPort(host, strconv.Itoa(int(binary.BigEndian.Uint16(read(2)))))]; known {
		_, _ = conn.Write([]byte{5, 0, 0, 1, 0, 0, 0, 0, 0, 0})
		pipe(conn, double)
	}
}
