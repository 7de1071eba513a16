// Package successor founds a new cluster on what is left of one that has lost two voters for good.
//
// There are three steps, all with the nodes stopped. [Fence] ends a surviving node's part in the old
// cluster and says what it holds. [Found] makes a genesis on the longest certified prefix among the
// survivors. [Join] gives a node that genesis, unless it might then take back something it has served.
//
// Nothing here can stop two lost voters that come back: the operator must keep them away.
package successor

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"tally/internal/base/jsonfile"
	"tally/internal/net/pki"
	"tally/internal/net/transport"
	"tally/internal/node/config"
	"tally/internal/replica"
	"tally/internal/replica/snapshot"
	"tally/internal/storage/disk"
	"tally/internal/storage/store"
	"tally/internal/voter"
	"tally/verify"
)

const survivorVersion = 1

// Survivor is what one node holds. Its file is this struct as JSON, and has no secret in it.
type Survivor struct {
	Version int              `json:"version"`
	Cluster verify.ClusterID `json:"cluster"`
	Name    string           `json:"name"`
	Address string           `json:"address"`
	Thin    bool             `json:"thin"`
	// First is the index at which its log starts. Missing says why it and the archive cannot stand in for
	// the entries before that, and Unreadable why it cannot give all of those after it.
	First      uint64 `json:"first,omitempty"`
	Missing    string `json:"missing,omitempty"`
	Unreadable string `json:"unreadable,omitempty"`
	// Key is a voter's signing key for the successor.
	Key       *verify.PublicKey `json:"key,omitempty"`
	Handovers []verify.Handover `json:"handovers"`
	// Certificate ends the node's log. There is none if that is empty.
	Certificate *verify.Certificate `json:"certificate,omitempty"`
}

// Size is the number of certified entries that the node holds.
func (s Survivor) Size() uint64 {
	if s.Certificate == nil {
		return 0
	}
	return s.Certificate.Size
}

// stopped is a node's folder, with its store open so that the node cannot start.
type stopped struct {
	config.Node
	genesis  verify.Genesis
	identity pki.Identity
	store    *store.Store
	dial     transport.DialFunc
}

func openStopped(settings config.Node) (*stopped, error) {
	if err := settings.Check(); err != nil {
		return nil, err
	}
	party, err := settings.Load()
	if err != nil {
		return nil, err
	}
	n := &stopped{Node: settings, genesis: party.Genesis, dial: party.Dial, identity: party.Transport(nil).Identity()}
	n.store, err = store.Open(store.Options{Dir: n.Data, Genesis: n.genesis, Thin: n.Thin})
	return n, err
}

// Fence describes a stopped node. A voter's signing keys are erased first, and one is made for the successor.
func Fence(ctx context.Context, settings config.Node) (s Survivor, err error) {
	n, err := openStopped(settings)
	if err != nil {
		return s, err
	}
	defer func() { err = errors.Join(err, n.store.Close()) }()
	s = Survivor{
		Version: survivorVersion, Cluster: n.genesis.ID(), Name: n.identity.Name, Address: n.Address, Thin: n.Thin,
		Handovers: n.store.Handovers(),
	}
	if last, ended := n.store.Last(); ended {
		s.Certificate = &last.Certificate
	}
	n.describeHoldings(ctx, &s)
	if err := ctx.Err(); err != nil {
		return s, err
	}
	if n.identity.Roles.Has(pki.Voter) {
		key := newKey()
		s.Key, err = new(verify.PublicKeyOf(key)), voter.SeedKey(disk.OS{}, n.Data, key)
	}
	return s, err
}

func newKey() ed25519.PrivateKey {
	_, key, _ := ed25519.GenerateKey(nil) // The system's generator does not fail.
	return key
}

// Joined says what Join did.
type Joined struct {
	Cluster verify.ClusterID `json:"cluster"`
	// Overridden is the refusal that the operator overrode, if there was one.
	Overridden string `json:"overridden,omitempty"`
	// Abandoned is where the node's log was moved, if it ran past what the successor inherits.
	Abandoned string `json:"abandoned,omitempty"`
}

// Join makes a successor's genesis the trust anchor of a stopped node. Without override it gives
// replica.ErrDropsExposed, and changes nothing, unless the successor keeps all that the node has served.
func Join(settings config.Node, genesis verify.Genesis, override bool) (j Joined, err error) {
	history, err := verify.NewHistory(genesis)
	if err != nil {
		return j, err
	}
	n, err := openStopped(settings)
	if err != nil {
		return j, err
	}
	defer func() { err = errors.Join(err, n.store.Close()) }()
	if genesis.Base == nil || !history.Descends(n.genesis.ID()) {
		return j, fmt.Errorf("%w: cluster %v is no successor of this node's cluster %v", verify.ErrCluster, history.Cluster(), n.genesis.ID())
	}
	j.Cluster = history.Cluster()
	cfg := replica.Config{Genesis: genesis, Store: n.store, FS: disk.OS{}, Dir: n.Data, Name: n.identity.Name, MarkDir: n.MarkDir}
	if err := replica.CheckSuccessor(cfg); errors.Is(err, replica.ErrDropsExposed) && override {
		j.Overridden = err.Error()
		if j.Abandoned, err = n.override(cfg, history); err != nil {
			return j, err
		}
	} else if err != nil {
		return j, err
	}
	return j, replaceGenesis(n.Genesis, n.genesis, genesis)
}

func (n *stopped) override(cfg replica.Config, history *verify.History) (abandoned string, err error) {
	if last, ended := n.store.Last(); ended && !replica.Inherits(history, last.Certificate.Tail) {
		abandoned = filepath.Join(n.Data, fmt.Sprintf("abandoned-%.16s", n.genesis.ID()))
		if err := n.moveLog(abandoned); err != nil {
			return "", err
		}
	}
	return abandoned, replica.ForgetExposed(cfg)
}

// moveLog keeps the log, since it is the only record of the entries that the successor drops.
func (n *stopped) moveLog(to string) error {
	if err := n.store.Close(); err != nil {
		return err
	}
	lock, err := store.Lock(disk.OS{}, n.Data)
	if err != nil {
		return err
	}
	defer func() { _ = lock.Close() }()
	if err := (disk.OS{}).MkdirAll(to); err != nil {
		return err
	}
	for _, name := range append(store.Names(), snapshot.Dir) {
		if err := os.Rename(filepath.Join(n.Data, name), filepath.Join(to, name)); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return errors.Join(disk.OS{}.SyncDir(to), disk.OS{}.SyncDir(n.Data))
}

// replaceGenesis keeps the old one beside the new, since the receipts of its time are checked against it.
func replaceGenesis(path string, old, genesis verify.Genesis) error {
	if old.ID() != genesis.ID() {
		kept := filepath.Join(filepath.Dir(path), fmt.Sprintf("genesis-%.16s.json", old.ID()))
		if err := jsonfile.Write(kept, old, 0o644); err != nil {
			return err
		}
	}
	return jsonfile.Write(path, genesis, 0o644)
}
