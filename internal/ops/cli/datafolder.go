package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"time"

	"tally/internal/node/config"
	"tally/internal/storage/disk"
	"tally/internal/storage/store"
	"tally/internal/voter"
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

// unlessHung does not wait long, since the node may have left a folder because its disk hangs.
func unlessHung(work func() error) error {
	const patience = 5 * time.Second
	done := make(chan error, 1)
	go func() { done <- work() }()
	select {
	case err := <-done:
		return err
	case <-time.After(patience):
		return os.ErrDeadlineExceeded
	}
}

// checkNotAstray refuses a voter a folder with no keys while the one that it last used has them. That is a mistyped or forgotten --data,
// and its peers would readmit it as wiped, which makes the true folder a lost one.
func checkNotAstray(usual, used string) error {
	err := unlessHung(func() error {
		last := usual
		if left, err := os.ReadFile(filepath.Join(usual, leftName)); err == nil {
			last = string(left)
		}
		if keys, _ := voter.PublicKeys(disk.OS{}, last); len(keys) == 0 || voter.HasKeys(disk.OS{}, used) { // Keys that cannot be read are a reason to leave.
			return nil
		}
		return fmt.Errorf("%s holds no signing key, and this voter's is still in %s; start it with --data %[2]s. "+
			"To give that folder up and start as a wiped voter, rename it or take its disk away", used, last)
	})
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return nil
	}
	return err
}

func noteFolderOrWarn(logger *slog.Logger, usual, used string) {
	if err := unlessHung(func() error { return noteFolder(usual, used) }); err != nil {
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
