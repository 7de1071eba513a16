package node

import (
	"context"
	"fmt"
	"net"
	"slices"
)

// checkListening raises an alarm if the node listens where only its own host can reach it, while the
// cluster spans hosts. Debian makes a host's own name resolve so, and the others see only a refused connection.
func (n *node) checkListening(ctx context.Context, bound net.Addr) {
	if !bound.(*net.TCPAddr).IP.IsLoopback() || n.Settings.Proxy != "" {
		return
	}
	addresses := []string{n.Settings.Address}
	for _, seat := range n.replica.View().Trust.History().Membership().Seats {
		addresses = append(addresses, seat.Address)
	}
	if !slices.ContainsFunc(addresses, func(address string) bool { return isElsewhere(ctx, address) }) {
		return
	}
	cause := fmt.Sprintf("its address, %s, resolves to that here", n.Settings.Address)
	if n.Settings.Listen != "" {
		cause = fmt.Sprintf(`"listen" is %s`, n.Settings.Listen)
	}
	n.alarms.Raise("listening_on_loopback", fmt.Sprintf("this node listens on %s, which other hosts cannot reach, because %s", bound, cause),
		`Set "listen" to ":PORT", or correct the name in /etc/hosts, and restart the node.`)
}

// isElsewhere reports whether an address resolves, and not to the loopback range.
func isElsewhere(ctx context.Context, address string) bool {
	host, _, _ := net.SplitHostPort(address)
	ips, err := net.DefaultResolver.LookupIP(ctx, "ip", host)
	return err == nil && !slices.ContainsFunc(ips, net.IP.IsLoopback)
}
