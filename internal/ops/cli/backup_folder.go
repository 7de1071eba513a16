package cli

import (
	"context"
	"fmt"
	"net"
	"path/filepath"
	"time"

	"tally/internal/node/config"
	"tally/internal/storage/disk"
	"tally/internal/storage/store"
)

// checkRunsInItsFolder refuses the folder in a node's settings if that node runs, and does not hold it.
// It was then started with --data, and this folder was left behind.
func checkRunsInItsFolder(ctx context.Context, node config.Node) error {
	// A node binds its port just before it locks its folder, and frees it just after, so one look is not enough.
	const looks, pause = 3, 200 * time.Millisecond
	for range looks {
		conn, err := (&net.Dialer{Timeout: time.Second}).DialContext(ctx, "tcp", node.Address)
		if err != nil {
			return nil //nolint:nilerr // The node is stopped.
		}
		_ = conn.Close()
		time.Sleep(pause) // So that this takes no lock from a node that is starting.
		lock, err := disk.OS{}.Lock(filepath.Join(node.Data, store.LockName))
		if err != nil {
			return nil //nolint:nilerr // The node holds it, or the command is about to say what is wrong with the folder.
		}
		_ = lock.Close()
	}
	return fmt.Errorf("a node runs at %s, and not in %s; give the folder that you mean with --data", node.Address, node.Data)
}
