package network

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os/exec"
	"strings"

	"github.com/prometheus/procfs"
)

// filter drops packets at a machine's own door, for a node that uses the real links with no proxy.
// Its table belongs to one nft process, so the kernel removes it however the lab ends.
type filter struct {
	local *Host
	ips   map[*Host]string
	nft   io.Writer
}

const filterTable = `add table ip tally_lab { flags owner; }
add set ip tally_lab cut { type ipv4_addr; }
add chain ip tally_lab input { type filter hook input priority 0; }
add rule ip tally_lab input ip saddr @cut drop
list set ip tally_lab cut
`

// GoDirect leaves the links of this machine's one node to the real network, and makes drops with nftables.
// Every node must have a machine of its own, and each machine must do this. It needs root.
func (n *Network) GoDirect(local *Host, device string) error {
	f := &filter{local: local, ips: map[*Host]string{}}
	for address, host := range n.byAddress {
		resolved, err := net.ResolveTCPAddr("tcp4", address)
		if err != nil {
			return err
		}
		f.ips[host] = resolved.IP.String()
	}
	if err := f.start(n.ctx); err != nil {
		return fmt.Errorf("make a packet filter, which needs root and the program nft: %w", err)
	}
	n.filter, local.device = f, device
	return nil
}

func (f *filter) start(ctx context.Context) (err error) {
	nft := exec.CommandContext(ctx, "nft", "--interactive")
	if f.nft, err = nft.StdinPipe(); err != nil {
		return err
	}
	said, err := nft.StdoutPipe()
	if err != nil {
		return err
	}
	nft.Stderr = nft.Stdout
	if err := nft.Start(); err != nil {
		return err
	}
	_, _ = io.WriteString(f.nft, filterTable) // a failure shows in what it says
	for lines := bufio.NewScanner(said); lines.Scan(); {
		if line := lines.Text(); strings.Contains(line, "Error") {
			return errors.New(line)
		} else if strings.Contains(line, "set cut {") {
			go func() {
				_, _ = io.Copy(io.Discard, said)
				_ = nft.Wait()
			}()
			return nil
		}
	}
	return errors.Join(nft.Wait(), errors.New("nft ended"))
}

// update drops what comes from every node whose link to the local one is cut.
func (f *filter) update(n *Network) {
	var cut []string
	for host, ip := range f.ips {
		if host != f.local && n.link(host, f.local).dropped {
			cut = append(cut, ip)
		}
	}
	commands := "flush set ip tally_lab cut"
	if len(cut) > 0 {
		commands += "; add element ip tally_lab cut { " + strings.Join(cut, ", ") + " }"
	}
	if _, err := io.WriteString(f.nft, commands+"\n"); err != nil && n.ctx.Err() == nil {
		panic(fmt.Sprint("the lab's packet filter has gone: ", err))
	}
}

func bytesSentOn(device string) int64 {
	proc, _ := procfs.NewDefaultFS()
	devices, _ := proc.NetDev()
	return int64(devices[device].TxBytes)
}
