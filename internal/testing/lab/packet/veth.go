package packet

import (
	"fmt"
	"net/netip"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// Interface numbers are chosen here, so that none has to be looked up.
const (
	loopbackIndex = 1
	hostIndex     = 100
	firstHubIndex = 1000
	vethInfoPeer  = 1
)

// Without ARP a sender puts its own MAC address on each frame. All hosts share one, so the
// receiver takes the frame as it is.
var sharedMAC = []byte{2, 0, 0, 0, 0, 1}

// plugIn makes the host's namespace and joins it to the hub.
func (h *Host) plugIn() (err error) {
	if h.namespace, err = newNamespace(); err != nil {
		return err
	}
	if err := h.Do(h.configure); err != nil {
		return err
	}
	err = inside(h.network.hub, func() (err error) {
		if err := bringUp(h.hubIndex); err != nil {
			return err
		}
		_, err = h.openPort()
		return err
	})
	if err != nil {
		return err
	}
	// The end that came up first drops what it sends until a worker of the kernel has seen the carrier. A question about it does that work at once.
	return h.Do(func() error { return request(unix.RTM_GETLINK, 0, encode(unix.IfInfomsg{Index: hostIndex})) })
}

// configure gives the current namespace its veth to the hub, its address and its route.
func (h *Host) configure() error {
	if err := h.addVeth(hostIndex, h.hubIndex, h.network.hub); err != nil {
		return fmt.Errorf("add a veth: %w", err)
	}
	for _, index := range []int{loopbackIndex, hostIndex} {
		if err := bringUp(index); err != nil {
			return fmt.Errorf("bring up an interface: %w", err)
		}
	}
	address := unix.IfAddrmsg{Family: unix.AF_INET, Prefixlen: 32, Index: hostIndex}
	if err := request(unix.RTM_NEWADDR, create, encode(address), attribute(unix.IFA_LOCAL, h.address.AsSlice())); err != nil {
		return fmt.Errorf("add an address: %w", err)
	}
	if err := addRoute(subnet, hostIndex, h.network.config.Congestion); err != nil {
		return fmt.Errorf("add a route with the congestion control %q: %w", h.network.config.Congestion, err)
	}
	return nil
}

// Wire joins two hosts by a veth of their own, which no worker serves. Each end is numbered after the host at the other.
func (h *Host) Wire(other *Host) error {
	if err := h.Do(func() error { return h.addVeth(other.hubIndex, h.hubIndex, other.namespace) }); err != nil {
		return fmt.Errorf("add a veth from %s to %s: %w", h.address, other.address, err)
	}
	for _, ends := range [][2]*Host{{h, other}, {other, h}} {
		near, far := ends[0], ends[1]
		err := near.Do(func() error {
			if err := bringUp(far.hubIndex); err != nil {
				return err
			}
			return addRoute(netip.PrefixFrom(far.address, far.address.BitLen()), far.hubIndex, h.network.config.Congestion)
		})
		if err != nil {
			return fmt.Errorf("add a route from %s to %s: %w", near.address, far.address, err)
		}
	}
	return nil
}

func addRoute(to netip.Prefix, index int, congestion string) error {
	var metrics []byte
	if congestion != "" {
		metrics = attribute(unix.RTA_METRICS, attribute(unix.RTAX_CC_ALGO, text(congestion)), attribute(unix.RTAX_LOCK, number(1<<unix.RTAX_CC_ALGO)))
	}
	route := unix.RtMsg{
		Family: unix.AF_INET, Dst_len: uint8(to.Bits()), Table: unix.RT_TABLE_MAIN,
		Protocol: unix.RTPROT_STATIC, Scope: unix.RT_SCOPE_LINK, Type: unix.RTN_UNICAST,
	}
	return request(unix.RTM_NEWROUTE, create, encode(route), attribute(unix.RTA_DST, to.Addr().AsSlice()), attribute(unix.RTA_OIF, number(index)), metrics)
}

// addVeth makes one end in the current namespace, and its peer in another.
func (h *Host) addVeth(index, peerIndex int, peerNamespace *os.File) error {
	end := func(index int) []byte {
		return slices.Concat(encode(unix.IfInfomsg{Index: int32(index), Flags: unix.IFF_NOARP, Change: unix.IFF_NOARP}),
			attribute(unix.IFLA_IFNAME, text(fmt.Sprint("eth", index))), attribute(unix.IFLA_ADDRESS, sharedMAC), attribute(unix.IFLA_MTU, number(h.network.config.MTU)))
	}
	peer := attribute(vethInfoPeer, end(peerIndex), attribute(unix.IFLA_NET_NS_FD, number(int(peerNamespace.Fd()))))
	return request(unix.RTM_NEWLINK, create, end(index),
		attribute(unix.IFLA_LINKINFO, attribute(unix.IFLA_INFO_KIND, text("veth")), attribute(unix.IFLA_INFO_DATA, peer)))
}

func bringUp(index int) error {
	return request(unix.RTM_NEWLINK, 0, encode(unix.IfInfomsg{Index: int32(index), Flags: unix.IFF_UP, Change: unix.IFF_UP}))
}
