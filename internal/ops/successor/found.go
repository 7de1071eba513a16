package successor

import (
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"tally/internal/base/jsonfile"
	"tally/internal/net/pki"
	"tally/internal/node/config"
	"tally/internal/ops/site"
	"tally/internal/storage/disk"
	"tally/internal/voter"
	"tally/verify"
)

// Founded describes a successor.
type Founded struct {
	Cluster verify.ClusterID `json:"cluster"`
	Genesis verify.Genesis   `json:"genesis"`
	// Source is the survivor whose log is inherited.
	Source string `json:"source"`
	// Lost are the voters whose credentials are revoked, and Ahead the thin learners that hold more than is inherited.
	Lost  []string `json:"lost"`
	Ahead []string `json:"ahead"`

	peers []string                      // that the new voters copy the log from
	keys  map[string]ed25519.PrivateKey // of the new voters
}

// Found makes a successor in the operator's folder. A voter among the survivors keeps its seat,
// and the new voters take the others. With dryRun it only says what it would make.
func Found(dir string, survivors []Survivor, voters []site.Node, dryRun bool) (Founded, error) {
	s, err := site.Open(dir)
	if err != nil {
		return Founded{}, err
	}
	defer s.Close()
	old, err := config.ReadGenesis(filepath.Join(dir, config.GenesisFile))
	if err != nil {
		return Founded{}, err
	}
	f, err := plan(old, survivors, voters)
	if err != nil {
		return f, err
	}
	for _, v := range voters {
		if slices.ContainsFunc(s.Issued(), func(issued pki.Issued) bool { return issued.Name == v.Name }) {
			return f, fmt.Errorf("the name %s has been used; a new voter needs a new one", v.Name)
		}
	}
	if dryRun {
		return f, nil
	}
	return f, f.write(s, dir, old, voters)
}

func plan(old verify.Genesis, survivors []Survivor, voters []site.Node) (f Founded, err error) {
	source, history, err := longest(old, survivors)
	if err != nil {
		return f, err
	}
	f = Founded{Genesis: old, Source: source.Name, keys: map[string]ed25519.PrivateKey{}}
	if f.peers, err = checkWhole(source, survivors); err != nil {
		return f, err
	}
	for _, s := range survivors {
		if s.Size() > source.Size() {
			f.Ahead = append(f.Ahead, s.Name)
		}
	}
	_, _ = rand.Read(f.Genesis.Nonce[:]) // It never fails.
	f.Genesis.Base = &verify.Base{Eras: history.Eras(), Certificate: *source.Certificate}
	if err := f.seat(history, survivors, voters); err != nil {
		return f, err
	}
	f.Cluster = f.Genesis.ID()
	return f, f.Genesis.Check()
}

// longest returns the survivor with the longest full log, and the memberships up to its end.
func longest(old verify.Genesis, survivors []Survivor) (best Survivor, history *verify.History, err error) {
	for i, s := range survivors {
		h, err := s.check(old)
		if err != nil {
			return best, nil, fmt.Errorf("the file of %s: %w", s.Name, err)
		}
		for _, other := range survivors[:i] {
			if other.Name == s.Name {
				return best, nil, fmt.Errorf("there are two files of %s; give only its latest", s.Name)
			}
			if s.Size() > 0 && other.Size() == s.Size() && other.Certificate.Root != s.Certificate.Root {
				return best, nil, fmt.Errorf("%s and %s hold different logs of %d entries; leave out the one to give up", other.Name, s.Name, s.Size())
			}
		}
		if h != nil && !s.Thin && (history == nil || s.Certificate.After(best.Certificate.Tail)) {
			best, history = s, h
		}
	}
	if history == nil {
		return best, nil, errors.New("no survivor holds a certified log with its attachments; restore a backup into one, and fence it again")
	}
	return best, history, nil
}

// check returns the memberships up to the end of the survivor's log, or nil if that is empty.
func (s Survivor) check(old verify.Genesis) (*verify.History, error) {
	switch {
	case s.Version != survivorVersion:
		return nil, fmt.Errorf("it has version %d, and this build reads version %d", s.Version, survivorVersion)
	case s.Cluster != old.ID():
		return nil, fmt.Errorf("%w: it is of cluster %v, and the operator's folder of cluster %v", verify.ErrCluster, s.Cluster, old.ID())
	case s.Certificate == nil || s.Certificate.Cluster != s.Cluster:
		return nil, nil //nolint:nilnil // It holds nothing that this cluster certified.
	}
	// A node that started from a snapshot may know of changes that its log has not reached.
	reached := slices.DeleteFunc(slices.Clone(s.Handovers), func(h verify.Handover) bool { return h.Certificate.Size > s.Size() })
	history, err := verify.NewHistory(old, reached...)
	if err != nil {
		return nil, err
	}
	return history, history.Check(*s.Certificate)
}

// seat gives every seat a new key, and a new holder unless its own has survived.
func (f *Founded) seat(history *verify.History, survivors []Survivor, voters []site.Node) error {
	m := history.Membership()
	m.Epoch++
	for i := range m.Seats {
		seat := &m.Seats[i]
		seat.Generation++
		if at := slices.IndexFunc(survivors, func(s Survivor) bool { return s.Name == seat.Identity && s.Key != nil }); at >= 0 {
			seat.Key = *survivors[at].Key
			continue
		}
		f.Lost = append(f.Lost, seat.Identity)
		if len(f.Lost) <= len(voters) {
			v, key := voters[len(f.Lost)-1], newKey()
			if err := errors.Join(pki.CheckName(v.Name), config.CheckAddress(v.Address)); err != nil {
				return fmt.Errorf("the new voter %q: %w", v.Name, err)
			}
			seat.Identity, seat.Address, seat.Key, f.keys[v.Name] = v.Name, v.Address, verify.PublicKeyOf(key), key
		}
	}
	if len(f.Lost) != len(voters) {
		return fmt.Errorf("the voters %q have no file among the survivors, so %d new voters are needed, and %d were given", f.Lost, len(f.Lost), len(voters))
	}
	if s := m.Seats; s[0].Address == s[1].Address || s[0].Address == s[2].Address || s[1].Address == s[2].Address {
		return errors.New("two voters would share an address")
	}
	f.Genesis.Membership = m
	return nil
}

// write changes the folder's own genesis last, so that a run that fails can be repeated with other names.
func (f Founded) write(s *site.Site, dir string, old verify.Genesis, voters []site.Node) error {
	for _, name := range f.Lost {
		if err := s.RevokeLost(name); err != nil {
			return err
		}
	}
	for _, v := range voters {
		if err := f.writeVoter(s, v); err != nil {
			return err
		}
	}
	users, _ := os.ReadDir(site.UserDir(dir, "")) // The operator may have moved them away.
	for _, user := range users {
		if !user.IsDir() {
			continue
		}
		if err := replaceGenesis(filepath.Join(site.UserDir(dir, user.Name()), config.GenesisFile), old, f.Genesis); err != nil {
			return err
		}
	}
	return replaceGenesis(filepath.Join(dir, config.GenesisFile), old, f.Genesis)
}

func (f Founded) writeVoter(s *site.Site, v site.Node) error {
	folder, err := s.Issue(site.Holder{Identity: pki.Identity{Name: v.Name, Roles: pki.Voter}, Address: v.Address})
	if err != nil {
		return err
	}
	// Not config.ReadNode, which would make the file's relative paths absolute.
	var settings config.Node
	path := filepath.Join(folder, config.NodeFile)
	if err := jsonfile.Read(path, &settings); err != nil {
		return err
	}
	settings.Peers = f.peers
	return errors.Join(
		jsonfile.Write(path, settings, 0o644),
		jsonfile.Write(filepath.Join(folder, config.GenesisFile), f.Genesis, 0o644),
		voter.SeedKey(disk.OS{}, filepath.Join(folder, settings.Data), f.keys[v.Name]),
	)
}
