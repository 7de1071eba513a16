package cli

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"time"

	"tally/internal/node/config"
	"tally/internal/storage/disk"
	"tally/internal/storage/store"
)

// leftName is a file in the folder that a node's settings name, with the folder that --data last gave it instead.
const leftName = "left-for"

// noteFolder leaves word in the folder of a node's settings of where the node starts, or takes that back.
func noteFolder(usual, used string) error {
	folder, err := os.Stat(usual)
	if err != nil {
		return nil //nolint:nilerr // No command can take it for the node's either.
	}
	note := filepath.Join(usual, leftName)
	if given, err := os.Stat(used); err == nil && os.SameFile(folder, given) {
		if _, err := os.Stat(note); err != nil {
			return nil //nolint:nilerr // There is nothing to take back.
		}
		return os.Remove(note)
	}
	lock, err := disk.OS{}.Lock(filepath.Join(usual, store.LockName))
	if err != nil {
		return err
	}
	defer lock.Close()
	if used, err = filepath.Abs(used); err != nil {
		return err
	}
	return disk.WriteFile(disk.OS{}, note, []byte(used))
}

// noteFolderOrWarn does not wait long, since the node may have left that folder because its disk hangs.
func noteFolderOrWarn(logger *slog.Logger, usual, used string) {
	const patience = 5 * time.Second
	done, err := make(chan error, 1), os.ErrDeadlineExceeded
	go func() { done <- noteFolder(usual, used) }()
	select {
	case err = <-done:
	case <-time.After(patience):
	}
	if err != nil {
		logger.Warn("the folder in the settings could not be told where the node runs; give --data to backup, restore and successor", "folder", usual, "error", err)
	}
}

// checkNotLeft refuses the folder in a node's settings if the node was last started in another.
func checkNotLeft(data string) error {
	used, err := os.ReadFile(filepath.Join(data, leftName))
	if err != nil {
		return nil //nolint:nilerr // There is no note, or the command is about to say what is wrong with the folder.
	}
	return fmt.Errorf("the node was last started in %s, and not in %s, unless an earlier release has run it since; give the folder that you mean with --data", used, data)
}

// checkRunsInItsFolder refuses the folder in a node's settings if that node runs, and does not hold it.
// It was then started with --data, and this folder was left behind.
func checkRunsInItsFolder(ctx context.Context, node config.Node) error {
	if err := checkNotLeft(node.Data); err != nil {
		return err
	}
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
