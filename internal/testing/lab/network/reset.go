package network

import (
	"context"
	"errors"
	"maps"
	"net/netip"
	"slices"

	"tally/internal/testing/lab/process"
)

// relayed is a connection that the network relays as a stream.
type relayed struct {
	dialer, listener *Host
	end              context.CancelFunc
}

func (n *Network) track(r *relayed) (forget func()) {
	n.relays.Store(r, nil)
	return func() { n.relays.Delete(r) }
}

// Reset ends every TCP connection between nodes that crosses one of the links in either direction, as a firewall does that
// has forgotten them. What a drop has held back is lost. With real packets it needs the program ss.
func (n *Network) Reset(links func(from, to *Host) bool) (err error) {
	joined := func(x, y *Host) bool { return x != y && (links(x, y) || links(y, x)) }
	for key := range n.relays.Range {
		if r := key.(*relayed); joined(r.dialer, r.listener) {
			r.end()
		}
	}
	if n.packets == nil {
		return nil
	}
	n.mu.Lock()
	hosts := slices.Collect(maps.Values(n.byAddress))
	n.mu.Unlock()
	for _, host := range hosts {
		var filter []string
		for _, peer := range hosts {
			if joined(host, peer) {
				filter = append(filter, "or", "dst", netip.MustParseAddrPort(peer.Address).Addr().String())
			}
		}
		if len(filter) > 0 {
			_, failed := process.Starter(host.Start).Output(n.ctx, "ss", append([]string{"--kill", "--tcp", "--numeric"}, filter[1:]...)...)
			err = errors.Join(err, failed)
		}
	}
	return err
}
