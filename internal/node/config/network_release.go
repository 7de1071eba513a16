//go:build !lab

package config

import "tally/internal/net/transport"

// sparing leaves every connection to the proxy. Only the lab's build can go round it.
func sparing(proxy transport.DialFunc) transport.DialFunc { return proxy }
