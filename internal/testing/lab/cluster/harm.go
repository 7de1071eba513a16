package cluster

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"tally/internal/testing/lab/tracedisk"
)

// Kill ends the node with SIGKILL and keeps it down until Restart.
func (n *Node) Kill() { n.service.Hold(syscall.SIGKILL) }

// Stop ends the node cleanly and keeps it down until Restart.
func (n *Node) Stop() { n.service.Hold(syscall.SIGTERM) }

// Restart undoes one Kill or Stop. The node starts when none is left.
func (n *Node) Restart() error {
	n.crashed.Store(false)
	return n.service.Release()
}

// Pause freezes the node until resume is called.
func (n *Node) Pause() (resume func()) { return n.service.Pause() }

// SlowDisk adds to the delay of each of the node's syncs; a negative change takes it off again.
func (n *Node) SlowDisk(change time.Duration) error {
	n.folder.Lock()
	defer n.folder.Unlock()
	n.syncDelay += change
	return n.disk.SetSyncDelay(n.syncDelay)
}

// LosePower takes the marks and unsynced writes of a node that is down.
func (n *Node) LosePower(random *rand.Rand) (tracedisk.Loss, error) {
	n.folder.Lock()
	defer n.folder.Unlock()
	loss, err := n.disk.PowerCut(n.settings.Data, random)
	return loss, errors.Join(err, os.RemoveAll(n.settings.MarkDir))
}

// Wipe empties the data folder of a node that is down. A notary is then reset, as its operator would have to.
func (n *Node) Wipe(ctx context.Context) error {
	return n.swapData(func(data string) error {
		if n.Role == Notary {
			_, err := n.cluster.operate(ctx, "notary", "reset", "--config", n.dir)
			return err
		}
		return os.Mkdir(data, 0o700)
	})
}

// CopyData makes a raw copy of the data folder, keys and all, as cp would while the node runs.
func (n *Node) CopyData(ctx context.Context, to string) error {
	return errors.Join(os.RemoveAll(to), copyFolder(ctx, n.settings.Data, to))
}

// RollBack gives a node that is down a raw copy for its data folder. It uses the copy up unless told to keep it.
func (n *Node) RollBack(ctx context.Context, rawCopy string, keep bool) error {
	return n.swapData(func(data string) error {
		if keep {
			return copyFolder(ctx, rawCopy, data)
		}
		return os.Rename(rawCopy, data)
	})
}

// swapData deletes the old folder in the background, so that its size does not lengthen the downtime.
func (n *Node) swapData(create func(data string) error) error {
	n.folder.Lock()
	defer n.folder.Unlock()
	bin, err := os.MkdirTemp(n.dir, "discarded")
	if err != nil {
		return err
	}
	if err := os.Rename(n.settings.Data, filepath.Join(bin, "data")); err != nil {
		return err
	}
	n.cluster.background.Go(func() { _ = os.RemoveAll(bin) })
	return errors.Join(create(n.settings.Data), n.disk.Reset())
}

// Corrupt flips bytes in the data folder of a node that is down, and returns the files that it changed.
func (n *Node) Corrupt(random *rand.Rand) ([]string, error) {
	n.folder.Lock()
	defer n.folder.Unlock()
	return corruptFolder(n.settings.Data, random)
}

// DiskBytes is the room that the data folder takes.
func (n *Node) DiskBytes() (bytes int64) {
	_ = eachFile(n.settings.Data, func(_ string, info fs.FileInfo) error {
		bytes += info.Sys().(*syscall.Stat_t).Blocks * 512
		return nil
	})
	return bytes
}
