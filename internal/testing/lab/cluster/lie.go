package cluster

import (
	"os"
	"path/filepath"
	"strconv"
	"syscall"
)

func (n *Node) lieFile() string { return filepath.Join(n.dir, "lie") }

// Lie adds one to the events that make a learner spoil what it passes on, or takes one off. The seed draws the lies.
func (n *Node) Lie(change int, seed uint64) (err error) {
	n.folder.Lock()
	defer n.folder.Unlock()
	switch n.lies += change; {
	case change > 0:
		err = os.WriteFile(n.lieFile(), strconv.AppendUint(nil, seed, 10), 0o600)
	case n.lies == 0:
		err = os.Remove(n.lieFile())
	}
	n.service.Signal(syscall.SIGUSR2)
	return err
}
