//go:build lab

package config

import (
	"context"
	"net"
	"os"

	"tally/internal/net/tcp"
	"tally/internal/net/transport"
)

// sparing dials one address without the proxy. The lab names it in the environment, which older builds ignore.
func sparing(proxy transport.DialFunc) transport.DialFunc {
	beside := os.Getenv("TALLY_LAB_BESIDE")
	if proxy == nil || beside == "" {
		return proxy
	}
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		if address == beside {
			return tcp.Dialer().DialContext(ctx, network, address)
		}
		return proxy(ctx, network, address)
	}
}
