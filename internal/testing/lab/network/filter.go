package network

import (
	"fmt"
	"net"
	"net/netip"

	"github.com/prometheus/procfs"

	"tally/internal/testing/lab/packet"
)

// filter drops packets at a machine's own door, for a node that uses the real links with no proxy.
type filter struct {
	*packet.Filter
	local *Host
	ips   map[*Host]netip.Addr
}

// GoDirect leaves the links of this machine's one node to the real network.
// If links are to be cut, every node must have a machine of its own, and each machine must do this as root.
func (n *Network) GoDirect(local *Host, device string, cuts bool) (err error) {
	if local.device = device; !cuts {
		return nil
	}
	f := &filter{local: local, ips: map[*Host]netip.Addr{}}
	for address, host := range n.byAddress {
		resolved, err := net.ResolveTCPAddr("tcp4", address)
		if err != nil {
			return err
		}
		f.ips[host] = resolved.AddrPort().Addr().Unmap()
	}
	if f.Filter, err = packet.NewFilter(); err == nil {
		n.filter = f
	}
	return err
}

// update drops what comes from every node whose link to the local one is cut.
func (f *filter) update(n *Network) {
	var cut []netip.Addr
	for host, ip := range f.ips {
		if host != f.local && n.link(host, f.local).dropped {
			cut = append(cut, ip)
		}
	}
	if err := f.Drop(cut); err != nil && n.ctx.Err() == nil {
		panic(fmt.Sprint("the lab's packet filter has gone: ", err))
	}
}

func bytesSentOn(device string) int64 {
	proc, _ := procfs.NewDefaultFS()
	devices, _ := proc.NetDev()
	return int64(devices[device].TxBytes)
}

func connectionsAccepted() int64 {
	self, _ := procfs.Self()
	counts, err := self.Snmp()
	if err != nil || counts.PassiveOpens == nil {
		return 0
	}
	return int64(*counts.PassiveOpens)
}
