package transport

import (
	"crypto/tls"
	"fmt"
	"net"
	"os"
	"strings"
	"syscall"
	"testing"
)

func TestAFailedDialNamesWhatThisHostKnows(t *testing.T) {
	dial := func(ip string, cause error) error {
		return &net.OpError{Op: "dial", Net: "tcp", Addr: &net.TCPAddr{IP: net.ParseIP(ip), Port: 7400}, Err: cause}
	}
	const address = "par.example:7400"
	for want, err := range map[string]error{
		"par.example resolves to 127.0.1.1, which is this host itself": explainDial(address, dial("127.0.1.1", syscall.ECONNREFUSED)),
		"par.example resolves to 192.0.2.7: ":                          explainDial(address, dial("192.0.2.7", syscall.ECONNREFUSED)),
		"a firewall drops them":                                        explainDial(address, dial("192.0.2.7", os.ErrDeadlineExceeded)),
		"cannot resolve the name par.example":                          explainDial(address, dial("", &net.DNSError{Name: "par.example"})),
		"no Tally node":                                                explainHandshake(address, tls.RecordHeaderError{}),
	} {
		if !strings.Contains(err.Error(), want) {
			t.Errorf("got %q, want %q", err, want)
		}
	}
	if err := explainDial(address, fmt.Errorf("%w: %w", errProxy, dial("127.0.0.1", syscall.ECONNREFUSED))); strings.Contains(err.Error(), "resolves") {
		t.Errorf("the proxy's address was taken for the node's: %v", err)
	}
}
