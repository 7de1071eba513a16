package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"syscall"
)

// explainDial adds to a failed dial what this host can know of its cause.
func explainDial(address string, err error) error {
	failed, ok := errors.AsType[*net.OpError](err)
	if !ok || errors.Is(err, context.Canceled) {
		return err
	}
	if lookup, ok := errors.AsType[*net.DNSError](err); ok {
		return fmt.Errorf("this host cannot resolve the name %s: %w", lookup.Name, err)
	}
	host, _, _ := net.SplitHostPort(address)
	// Behind a proxy the failed dial is the proxy's, and says nothing of address.
	if reached, ok := failed.Addr.(*net.TCPAddr); ok && failed.Op == "dial" && net.ParseIP(host) == nil && !errors.Is(err, errProxy) {
		where := ""
		if reached.IP.IsLoopback() && host != "localhost" {
			where = ", which is this host itself (see /etc/hosts)"
		}
		err = fmt.Errorf("%s resolves to %s%s: %w", host, reached.IP, where, err)
	}
	switch {
	case errors.Is(err, syscall.ECONNREFUSED):
		return fmt.Errorf("%w (nothing listens there: it is down, or listens on another address)", err)
	case failed.Timeout():
		return fmt.Errorf("%w (no packet came back: the host is down, or a firewall drops them)", err)
	}
	return err
}

// internalError is the alert with which crypto/tls refuses a hello. It exports no type for one that it has received.
const internalError = tls.AlertError(80)

var errProxy = errors.New("the proxy")

// explainHandshake adds to a failed handshake what this host can know of its cause.
func explainHandshake(address string, err error) error {
	hint := ""
	switch alert, _ := errors.AsType[*net.OpError](err); {
	case alert != nil && alert.Op == "remote error" && alert.Err.Error() == internalError.Error():
		return fmt.Errorf("TLS with %s: %w: %w", address, err, ErrBusy)
	case errors.As(err, new(tls.RecordHeaderError)):
		hint = " (what listens there is no Tally node)"
	case errors.Is(err, context.DeadlineExceeded):
		hint = " (it took the connection and said nothing: it is frozen or overloaded, or the path drops large packets)"
	}
	return fmt.Errorf("TLS with %s: %w%s", address, err, hint)
}
