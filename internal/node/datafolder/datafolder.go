// Package datafolder keeps a node, or a command that works on its files, from using the wrong data folder.
//
// A node may be started with --data in another folder than its settings name, which this package calls the usual folder.
// So each start leaves two notes: the node's name in the folder that it uses, and that folder's path in the usual folder.
package datafolder

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"time"

	"tally/internal/credentials/pki"
	"tally/internal/node/config"
	"tally/internal/storage/disk"
	"tally/internal/storage/store"
	"tally/internal/voter"
	"tally/verify"
)

const (
	// leftName is a file in the folder that a node's settings name, with the folder that --data last gave it instead.
	leftName = "left-for"
	// userName is a file in a data folder, with the name of the node that last ran there.
	userName = "node"
)

// lastUsed returns the folder in which a node last ran.
func lastUsed(usual string) string {
	if left, err := os.ReadFile(filepath.Join(usual, leftName)); err == nil {
		return string(left)
	}
	return usual
}

// noteUser writes a node's name into the data folder that it has accepted.
func noteUser(settings config.Node) error {
	own, err := pki.ReadCertificate(settings.Credential)
	if err != nil {
		return err
	}
	path, name := filepath.Join(settings.Data, userName), own.Subject.CommonName
	if noted, _ := os.ReadFile(path); string(noted) == name {
		return nil
	}
	return disk.WriteFile(disk.OS{}, path, []byte(name))
}

// CheckOwner must precede every command that works on a node's data folder. It refuses another node's folder.
// Unless the command fills the folder, it also refuses a folder with no log, if the node last ran elsewhere. It changes nothing.
func CheckOwner(usual string, settings config.Node, fills bool) error {
	data := settings.Data
	if last := lastUsed(usual); !fills && !store.Exists(disk.OS{}, data) && !isSamePath(data, last) {
		return fmt.Errorf("%s holds no log, and the node last ran in %s; check --data, and what is mounted there", data, last)
	}
	own, err := pki.ReadCertificate(settings.Credential)
	if err != nil {
		return err
	}
	name := own.Subject.CommonName
	if user, _ := os.ReadFile(filepath.Join(data, userName)); len(user) > 0 && string(user) != name {
		return fmt.Errorf("the data folder %s is that of %s, and the settings are those of %s; check --config and --data. If you have given it to %[3]s on purpose, delete its file %q",
			data, user, name, userName)
	} else if len(user) > 0 {
		return nil
	}
	return checkKeysAreOf(name, settings)
}

// checkKeysAreOf tells whose folder it is by the signing keys, since earlier releases left no name there. The command itself says why a folder cannot be read.
func checkKeysAreOf(name string, settings config.Node) error {
	keys, _ := voter.PublicKeys(disk.OS{}, settings.Data)
	genesis, err := config.ReadGenesis(settings.Genesis)
	if len(keys) == 0 || err != nil {
		return err
	}
	var handovers []verify.Handover
	if log, err := store.Open(store.Options{Dir: settings.Data, Genesis: genesis, ReadOnly: true}); err == nil {
		handovers = log.Handovers()
		_ = log.Close() // It was only read.
	}
	if history, err := verify.NewHistory(genesis, handovers...); err == nil {
		return voter.CheckOwner(settings.Data, name, keys, history)
	}
	return nil
}

// isSamePath also holds for a folder that does not exist.
func isSamePath(a, b string) bool {
	one, err := os.Stat(a)
	if other, otherErr := os.Stat(b); err == nil && otherErr == nil {
		return os.SameFile(one, other)
	}
	a, _ = filepath.Abs(a)
	b, _ = filepath.Abs(b)
	return a == b
}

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

// CheckNotAstray refuses a voter a folder with no keys while its last folder has them, as after a mistyped --data.
// Its peers would otherwise readmit the voter as wiped, and the true folder would count as lost.
func CheckNotAstray(usual, used string) error {
	err := unlessHung(func() error {
		if last := KeysLeftIn(usual, used); last != "" {
			return fmt.Errorf("%s holds no signing key, and this voter's is still in %s; start it with --data %[2]s. "+
				"To give that folder up and start as a wiped voter, rename it or take its disk away", used, last)
		}
		return nil
	})
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return nil
	}
	return err
}

// KeysLeftIn names the folder in which a voter last ran, if that folder has signing keys and the folder in use has none.
func KeysLeftIn(usual, used string) string {
	last := lastUsed(usual)
	if keys, _ := voter.PublicKeys(disk.OS{}, last); len(keys) == 0 || voter.HasKeys(disk.OS{}, used) { // Keys that cannot be read are a reason to leave.
		return ""
	}
	return last
}

// NoteStart leaves both notes. Call it only once the start has accepted its folder, so that a refused start cannot overwrite them.
func NoteStart(logger *slog.Logger, usual string, settings config.Node) {
	if err := noteUser(settings); err != nil {
		logger.Warn("the node could not write its name into its data folder", "error", err)
	}
	if err := unlessHung(func() error { return noteFolder(usual, settings.Data) }); err != nil {
		logger.Warn("the folder in the settings could not be told where the node runs; give --data to backup, restore and successor", "folder", usual, "error", err)
	}
}

// CheckNotLeft refuses the folder in a node's settings if the node was last started in another.
func CheckNotLeft(data string) error {
	used, err := os.ReadFile(filepath.Join(data, leftName))
	if err != nil {
		return nil //nolint:nilerr // There is no note, or the command is about to say what is wrong with the folder.
	}
	return fmt.Errorf("the node was last started in %s, and not in %s, unless an earlier release has run it since; give the folder that you mean with --data", used, data)
}

// checkRunsInItsFolder refuses the folder in a node's settings if that node runs, and does not hold it.
// It was then started with --data, and this folder was left behind.
func checkRunsInItsFolder(ctx context.Context, node config.Node) error {
	if err := CheckNotLeft(node.Data); err != nil {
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

// ReadSettings reads a node's settings. data, unless empty, overrides its data folder. fills says that the command may begin with an empty folder.
func ReadSettings(ctx context.Context, node, data string, fills bool) (config.Node, verify.Genesis, error) {
	settings, err := config.ReadNode(node)
	usual := settings.Data
	switch {
	case err != nil:
	case data != "":
		settings.Data = data
	case settings.Data == "":
		err = fmt.Errorf(`%s: the field "data" is missing`, node)
	default:
		err = checkRunsInItsFolder(ctx, settings)
	}
	if err == nil {
		err = config.CheckVolume(settings)
	}
	if err == nil {
		err = CheckOwner(usual, settings, fills)
	}
	if err != nil {
		return settings, verify.Genesis{}, err
	}
	genesis, err := config.ReadGenesis(settings.Genesis)
	return settings, genesis, err
}

// Resolve returns dir, or if dir holds a node's settings, the data folder in which that node last ran.
func Resolve(dir string) string {
	if node, err := config.ReadNode(filepath.Join(dir, config.NodeFile)); err == nil && node.Data != "" {
		return lastUsed(node.Data)
	}
	return dir
}
