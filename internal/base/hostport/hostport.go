// Package hostport reads addresses of the form HOST:PORT. It looks up no name.
package hostport

import "net"

// IsLoopback reports whether an address can be reached only from its own host.
func IsLoopback(address string) bool {
	host, _, _ := net.SplitHostPort(address) // What is no address is no loopback address.
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}
