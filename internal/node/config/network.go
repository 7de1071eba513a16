package config

import (
	"tally/internal/net/tcp"
	"tally/internal/net/transport"
)

// SetNetwork puts a party on a network, or on the host's if that is nil.
// The functions of this file are no methods, since those of Access are part of the server's public API.
func SetNetwork(a *Access, network tcp.Network) { a.network = network }

// Network returns what SetNetwork was given.
func Network(a Access) tcp.Network { return a.network }

// Dialer returns what opens a party's connections, or nil for plain TCP.
func Dialer(a Access) (transport.DialFunc, error) {
	if a.network != nil {
		return a.network.DialContext, nil
	}
	dial, err := transport.Proxy(a.Proxy)
	return sparing(dial), err
}
