package site

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"

	"tally/internal/credentials/pki"
	"tally/internal/node/config"
	"tally/internal/notary/registry"
	"tally/internal/ops/operator"
	"tally/internal/storage/disk"
	"tally/internal/voter"
	"tally/verify"
)

// NotaryName is the name of the notary that is made together with a voter.
func NotaryName(voter string) string { return voter + "-notary" }

// Notaries gives the addresses of new notaries, by their voters' names.
type Notaries map[string]string

// Check refuses notaries unless there are none, or each of the voters has one of its own on another host.
func (n Notaries) Check(voters []Node) error {
	if len(n) == 0 {
		return nil
	}
	for _, name := range slices.Sorted(maps.Keys(n)) {
		if !slices.ContainsFunc(voters, func(node Node) bool { return node.Name == name }) {
			return fmt.Errorf("a notary is given for %q, and no new voter has that name", name)
		}
	}
	for _, node := range voters {
		address, given := n[node.Name]
		if !given {
			return fmt.Errorf("voter %s has no notary, and every voter needs one if any has", node.Name)
		}
		if err := config.CheckNotary(address, node.Address); err != nil {
			return fmt.Errorf("the notary of %s: %w", node.Name, err)
		}
	}
	return nil
}

// NeedNotaries is [config.NeedNotaries].
func NeedNotaries(voters []Node) bool {
	return slices.ContainsFunc(voters, func(node Node) bool { return config.NeedNotaries(node.Address) })
}

// Holders describes a new voter, and then its notary if it has one.
func (n Notaries) Holders(node Node) []Holder {
	address := n[node.Name]
	holders := []Holder{{Identity: pki.Identity{Name: node.Name, Roles: pki.Voter}, Address: node.Address, Notary: address}}
	if address != "" {
		holders = append(holders, Holder{Identity: pki.Identity{Name: NotaryName(node.Name), Roles: pki.Notary}, Address: address})
	}
	return holders
}

// HasNotaries reports whether the folder has issued a notary that is not revoked.
func (s *Site) HasNotaries() bool { return slices.ContainsFunc(s.authority.Latest(), isNotary) }

func isNotary(issued pki.Issued) bool { return slices.Equal(issued.Roles, pki.Notary.Names()) }

// RevokeOrphanedNotaries revokes and names those that were lost with their voters. A successor's founding cannot tell them from survivors,
// which may yet prove a revocation to it.
func (s *Site) RevokeOrphanedNotaries(ctx context.Context, cluster *operator.Operator) (names []string, _ error) {
	var addresses []string
	_ = awaitHalf(ctx, func(ctx context.Context) (err error) { // If a voter stays silent, none is revoked.
		addresses, err = cluster.OrphanedNotaries(ctx)
		return err
	})
	for _, issued := range s.authority.Latest() {
		if !isNotary(issued) || !slices.Contains(addresses, s.addressOf(issued.Name)) {
			continue
		}
		if _, err := s.Revoke(issued.Name); err != nil {
			return names, err
		}
		names = append(names, issued.Name)
	}
	if len(names) == 0 {
		return nil, nil
	}
	return names, s.Publish(ctx, cluster)
}

// furnishNotary gives a notary's folder its registry, unless it has one from an earlier credential.
func furnishNotary(folder string) error {
	settings, err := config.ReadNode(folder)
	if err == nil {
		err = registry.Create(disk.OS{}, settings.Data)
	}
	if errors.Is(err, registry.ErrExists) {
		return nil
	}
	return err
}

func (s *Site) dataDir(node string) string { return filepath.Join(NodeDir(s.dir, node), "data") }

// allowFirstStart binds the key that the genesis lists to a record of the voter's notary, so that it needs no operator's word.
func (s *Site) allowFirstStart(cluster verify.ClusterID, name string) error {
	records, err := registry.Open(disk.OS{}, s.dataDir(NotaryName(name)))
	if err != nil {
		return err
	}
	binding, err := records.AllowFirstStart(cluster, name)
	if err = errors.Join(err, records.Close()); err != nil {
		return err
	}
	return voter.BindFirstKey(disk.OS{}, s.dataDir(name), binding)
}
