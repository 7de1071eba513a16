package packet

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"
)

// Crowd sets workers apart for clients. Thousands of those send a frame for each command, and get one back,
// which is more than one worker can carry, and would hold up the packets between nodes.
type Crowd struct {
	// Workers are in addition to the Config's.
	Workers int
	// First is the lowest address of a client's host.
	First netip.Addr
}

// ServeCrowd leaves what the host sends to clients, or as a client, to the crowd's workers. Each connection stays with one.
// Its datagrams to other nodes get a port of their own, so that they wake no worker that is watching for its calls to a neighbour.
// Call it before the host sends anything.
func (h *Host) ServeCrowd() error {
	n := h.network
	n.adding.Lock()
	defer n.adding.Unlock()
	if len(h.ports) > 1 {
		return nil
	}
	return inside(n.hub, func() error {
		for _, w := range append(slices.Clone(n.workers[n.config.Workers:]), h.worker) {
			p, err := h.openPort()
			if err != nil {
				return err
			}
			if w == h.worker {
				p.number, p.lines = 0, h.ports[0].lines
			}
			if err := w.serve(p); err != nil {
				return err
			}
		}
		for _, p := range h.ports { // The kernel numbers them in this order.
			if err := unix.SetsockoptInt(p.fd, unix.SOL_PACKET, unix.PACKET_FANOUT, unix.PACKET_FANOUT_CBPF<<16|h.hubIndex); err != nil {
				return fmt.Errorf("share a host's packets among workers: %w", err)
			}
		}
		program := n.config.Crowd.choosePort()
		return unix.SetsockoptSockFprog(h.ports[0].fd, unix.SOL_PACKET, unix.PACKET_FANOUT_DATA, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
	})
}

// choosePort is a classic BPF program. Between nodes it gives the last port for UDP, and otherwise the first. A client's connection gets one of those between.
func (c Crowd) choosePort() []unix.SockFilter {
	const (
		ip                  = 1<<32 - 0x100000 // SKF_NET_OFF
		protocol            = ip + 9
		source, destination = ip + 12, ip + 16
		fromPort, toPort    = ip + 20, ip + 22
	)
	betweenNodes := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: protocol},
		{Code: unix.BPF_JMP | unix.BPF_JEQ, K: unix.IPPROTO_UDP, Jt: 1},
		{Code: unix.BPF_RET},
		{Code: unix.BPF_RET, K: uint32(c.Workers + 1)},
	}
	if c.Workers == 0 {
		return betweenNodes
	}
	first := binary.BigEndian.Uint32(c.First.AsSlice())
	return slices.Concat([]unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: source},
		{Code: unix.BPF_JMP | unix.BPF_JGE, K: first, Jt: uint8(len(betweenNodes)) + 2},
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: destination},
		{Code: unix.BPF_JMP | unix.BPF_JGE, K: first, Jt: uint8(len(betweenNodes))},
	}, betweenNodes, []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_H | unix.BPF_ABS, K: fromPort},
		{Code: unix.BPF_MISC | unix.BPF_TAX},
		{Code: unix.BPF_LD | unix.BPF_H | unix.BPF_ABS, K: toPort},
		{Code: unix.BPF_ALU | unix.BPF_ADD | unix.BPF_X},
		{Code: unix.BPF_ALU | unix.BPF_RSH, K: 1}, // Linux dials from even ports
		{Code: unix.BPF_ALU | unix.BPF_MOD, K: uint32(c.Workers)},
		{Code: unix.BPF_ALU | unix.BPF_ADD, K: 1},
		{Code: unix.BPF_RET | unix.BPF_A},
	})
}
