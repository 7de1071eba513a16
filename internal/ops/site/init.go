package site

import (
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"tally/internal/base/jsonfile"
	"tally/internal/credentials/pki"
	"tally/internal/node/config"
	"tally/internal/storage/disk"
	"tally/internal/storage/store"
	"tally/internal/voter"
	"tally/ledger"
	"tally/verify"
)

// Admin is the user that every new cluster has.
const Admin = "admin"

// DefaultHorizon is how long command ids are remembered unless a Plan says otherwise.
const DefaultHorizon = time.Minute

// Node names a voter or learner and says where it is reached.
type Node struct{ Name, Address string }

// Plan describes a new cluster.
type Plan struct {
	Voters   []Node   // exactly three
	Notaries Notaries // one for each voter
	Learners []Node
	Clients  []string
	Machine  string        // the state machine's name; default the ledger
	Issuer   string        // whom the state machine trusts from the start; default Admin
	Horizon  time.Duration // how long command ids are remembered; default DefaultHorizon
	Nonce    verify.Hash   // which says under what rules the cluster is born; default a new one, for the newest
	// NoNotaries is for tests of the clusters that earlier releases made without notaries. No released program sets it.
	NoNotaries bool
}

// Init makes the folder of a new cluster, which must not exist or be empty. It makes all of it or nothing.
func Init(dir string, plan Plan) (verify.Genesis, error) {
	holders, err := plan.holders()
	if err != nil {
		return verify.Genesis{}, err
	}
	genesis, keys := plan.genesis()
	if err := genesis.Check(); err != nil {
		return genesis, err
	}
	if entries, _ := os.ReadDir(dir); len(entries) > 0 {
		return genesis, fmt.Errorf("%s is not empty; a new cluster needs a new folder", dir)
	}
	authority, err := pki.CreateAuthority(dir, genesis.ID().String())
	if err != nil {
		return genesis, err
	}
	s := &Site{dir: dir, authority: authority, founding: holders}
	defer s.Close()
	if err := s.populate(genesis, keys, holders, len(plan.Notaries) > 0); err != nil {
		for _, made := range []string{"nodes", "users", config.GenesisFile, pki.CAFile, pki.CertificatesFile, pki.AuthorityFile} {
			err = errors.Join(err, os.RemoveAll(filepath.Join(dir, made)))
		}
		return genesis, err
	}
	return genesis, nil
}

func (s *Site) populate(genesis verify.Genesis, keys []ed25519.PrivateKey, holders []Holder, notarized bool) error {
	if err := jsonfile.Write(filepath.Join(s.dir, config.GenesisFile), genesis, 0o644); err != nil {
		return err
	}
	for _, holder := range holders {
		if _, err := s.Issue(holder); err != nil {
			return err
		}
	}
	for i, seat := range genesis.Membership.Seats {
		data := s.dataDir(seat.Identity)
		if err := voter.SeedKey(disk.OS{}, data, keys[i]); err != nil {
			return err
		}
		if err := store.Reserve(disk.OS{}, data, genesis.ID()); err != nil {
			return err
		}
		if notarized {
			if err := s.allowFirstStart(genesis.ID(), seat.Identity); err != nil {
				return err
			}
		}
	}
	return nil
}

// holders lists nodes before users, so that the users' settings can name the nodes.
func (p Plan) holders() ([]Holder, error) {
	if len(p.Voters) != verify.Seats {
		return nil, fmt.Errorf("a cluster has exactly %d voters, and %d were given", verify.Seats, len(p.Voters))
	}
	if len(p.Notaries) == 0 && !p.NoNotaries {
		return nil, config.ErrNeedNotaries
	}
	if err := p.Notaries.Check(p.Voters); err != nil {
		return nil, err
	}
	var holders []Holder
	add := func(name string, roles pki.Roles, address string) {
		holders = append(holders, Holder{Identity: pki.Identity{Name: name, Roles: roles}, Address: address})
	}
	for _, node := range p.Voters {
		holders = append(holders, p.Notaries.Holders(node)...)
	}
	for _, node := range p.Learners {
		add(node.Name, pki.Learner, node.Address)
	}
	add(Admin, pki.Admin|pki.Client|pki.Reader, "")
	for _, name := range p.Clients {
		add(name, pki.Client, "")
	}
	if p.Issuer != "" && p.Issuer != Admin && !slices.Contains(p.Clients, p.Issuer) {
		add(p.Issuer, pki.Client, "")
	}
	if verify.Owner(p.Issuer) != p.Issuer {
		return nil, fmt.Errorf("the issuer is an owner, such as %.64q, and not one of its credentials", verify.Owner(p.Issuer))
	}
	// A name with a label marks its owner's as used, so it comes after that.
	slices.SortStableFunc(holders, func(a, b Holder) int { return strings.Count(a.Name, "+") - strings.Count(b.Name, "+") })
	taken := map[string]bool{}
	for _, holder := range holders {
		if err := holder.check(); err != nil {
			return nil, err
		}
		for _, unique := range []string{holder.Name, holder.Address} {
			if taken[unique] {
				return nil, fmt.Errorf("%s is used twice; every node and user needs its own name and address (%s is made for you)", unique, Admin)
			}
			taken[unique] = unique != ""
		}
	}
	return holders, nil
}

func (p Plan) genesis() (verify.Genesis, []ed25519.PrivateKey) {
	genesis := verify.Genesis{
		Version:   verify.GenesisVersion,
		Machine:   cmp.Or(p.Machine, ledger.Name),
		Issuer:    cmp.Or(p.Issuer, Admin),
		HorizonMS: cmp.Or(p.Horizon, DefaultHorizon).Milliseconds(),
	}
	rand.Read(genesis.Nonce[:])
	genesis.Nonce = cmp.Or(p.Nonce, verify.NewNonce(genesis.Nonce))
	keys := make([]ed25519.PrivateKey, len(p.Voters))
	for i, node := range p.Voters {
		_, keys[i], _ = ed25519.GenerateKey(nil) // the system's generator does not fail
		genesis.Membership.Seats[i] = verify.Seat{Name: node.Name, Address: node.Address, Identity: node.Name, Key: verify.PublicKeyOf(keys[i])}
	}
	return genesis, keys
}
