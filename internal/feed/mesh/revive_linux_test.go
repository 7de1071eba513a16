package mesh

import (
	"cmp"
	"context"
	"errors"
	"net"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"tally/internal/net/transport"
)

// deafen has the kernel drop every packet that comes for a link, for good. Its path stays open to new connections.
// It reports false for a link that has closed meanwhile.
func (c *cluster) deafen(k *link) (open bool) {
	_, err := transport.Replace(k.conn, func(raw net.Conn) (net.Conn, error) {
		socket, err := raw.(*net.TCPConn).SyscallConn()
		if err != nil {
			return nil, err
		}
		dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
		err = socket.Control(func(fd uintptr) {
			c.check(unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll))
			open = true
		})
		return nil, cmp.Or(err, net.ErrClosed) // so that nothing is replaced
	})
	if !errors.Is(err, net.ErrClosed) {
		c.Fatal(err)
	}
	return open
}

// TCP would try these connections for a quarter of an hour.
func TestAHerdReplacesConnectionsThatAnOutageHasCut(t *testing.T) {
	c := newCluster(t).running()
	nodes := c.listed(4, false)
	var cut []*link
	for _, n := range nodes {
		n.mu.Lock()
		for address := range n.calls {
			if k := n.linkTo(address); k != nil {
				cut = append(cut, k)
			}
		}
		n.mu.Unlock()
	}
	cut = slices.DeleteFunc(cut, func(k *link) bool { return !c.deafen(k) })
	size := c.fillLarge(100, 1000)
	c.await("a link has been revived", func() bool {
		return slices.ContainsFunc(cut, func(k *link) bool { return errors.Is(context.Cause(k.ctx), errRevived) })
	})
	c.awaitSize(size, nodes...)
}
