package site

import (
	"errors"
	"os"
	"path/filepath"
	"slices"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/base/jsonfile"
	"tally/internal/credentials/pki"
	"tally/internal/node/config"
	"tally/verify"
)

// maxAddresses is how many nodes of a kind new settings name. Any one that answers leads to the rest.
const maxAddresses = 8

// writeSettings keeps settings that are already there: the holder's last credential may have been revoked.
func (s *Site) writeSettings(h Holder, folder string) error {
	access := config.Access{Version: config.Version, Genesis: config.GenesisFile, Credential: config.CredentialFile, CA: pki.CAFile}
	node := config.Node{Access: access, Data: "data", Address: h.Address, Peers: s.peersFor(h), Notary: h.Notary}
	if s.founding != nil && h.Roles.Has(pki.Voter) {
		node.Version, node.FirstOwners = config.FounderVersion, ownersAmong(s.founding)
	}
	var settings any = node
	path := filepath.Join(folder, config.NodeFile)
	if !h.Roles.Has(pki.Server) {
		settings = config.Connection{Access: access, Voters: s.addresses(pki.Voter), Learners: s.addresses(pki.Learner)}
		path = filepath.Join(folder, config.ConnectionFile)
	}
	if _, err := os.Stat(path); err == nil {
		return nil
	}
	return jsonfile.Write(path, settings, 0o644)
}

func ownersAmong(holders []Holder) (owners []string) {
	for _, h := range holders {
		if h.Roles.Has(pki.Client) {
			owners = append(owners, verify.Owner(h.Name))
		}
	}
	slices.Sort(owners)
	return slices.Compact(owners)
}

// peersFor lists every voter made so far, since those in the genesis may all have been replaced.
func (s *Site) peersFor(h Holder) []string {
	return slices.DeleteFunc(s.addresses(pki.Voter), func(address string) bool { return address == h.Address })
}

// addresses returns those of the newest few nodes with a role, read from the folders that are still here, and of the seats.
func (s *Site) addresses(role pki.Roles) []string {
	var addresses []string
	for _, issued := range slices.Backward(s.authority.Latest()) {
		if len(addresses) == maxAddresses || !slices.Equal(issued.Roles, role.Names()) {
			continue
		}
		if address := s.addressOf(issued.Name); address != "" {
			addresses = append(addresses, address)
		}
	}
	slices.Reverse(addresses)
	switch {
	case role == pki.Voter && len(s.seated) > 0:
		return adding(addresses, s.seated)
	case role == pki.Voter:
		return adding(addresses, s.suggested.Voters)
	case len(addresses) == 0:
		return s.suggested.Learners
	}
	return addresses
}

// Suggest gives the folder an admin's addresses, for new settings that it has none for: a rotation online drops the nodes' records.
func (s *Site) Suggest(admin config.Connection) { s.suggested = admin }

// addressOf is the one in a node's folder, if that is still here.
func (s *Site) addressOf(name string) string {
	node, _ := config.ReadNode(NodeDir(s.dir, name))
	return node.Address
}

func adding(list, more []string) []string {
	for _, address := range more {
		if !slices.Contains(list, address) {
			list = append(list, address)
		}
	}
	return list
}

// follow notes where the log lists the voters, which may have moved or have no folder here, and tells the users' settings.
func (s *Site) follow(seats []*tallyv1.Seat) error {
	s.seated = nil
	for _, seat := range seats {
		s.Locate(seat.GetIdentity(), seat.GetAddress())
		s.seated = append(s.seated, seat.GetAddress())
	}
	return s.editConnections(addVoters(s.seated))
}

func addVoters(addresses []string) func(*config.Connection) {
	return func(c *config.Connection) { c.Voters = adding(c.Voters, addresses) }
}

// AddVoters adds addresses to a user's settings, given as a file or its folder. If that lies in an operator's folder, every user there gets them.
func AddVoters(path string, addresses []string) error {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		path = filepath.Join(path, config.ConnectionFile)
	}
	err := editConnection(path, addVoters(addresses))
	if dir, found := siteOf(filepath.Dir(path)); found {
		err = errors.Join(err, (&Site{dir: dir}).editConnections(addVoters(addresses)))
	}
	return err
}

// siteOf returns the operator's folder in which a user's lies.
func siteOf(userDir string) (dir string, found bool) {
	dir = filepath.Join(userDir, "..", "..")
	_, err := os.Stat(filepath.Join(dir, pki.AuthorityFile))
	return dir, err == nil
}

func addressesIn(c *config.Connection, role pki.Roles) *[]string {
	if role == pki.Voter {
		return &c.Voters
	}
	return &c.Learners
}

// editConnections keeps the users' settings in step with the nodes, so that they still find the cluster
// after every voter in the genesis has been replaced.
func (s *Site) editConnections(edit func(*config.Connection)) (err error) {
	for _, folder := range subfolders(UserDir(s.dir, "")) {
		err = errors.Join(err, editConnection(filepath.Join(folder, config.ConnectionFile), edit))
	}
	return err
}

func editConnection(path string, edit func(*config.Connection)) error {
	var c config.Connection
	if jsonfile.Read(path, &c) != nil {
		return nil // not ours to mend; its user is told what is wrong with it
	}
	before := slices.Concat(c.Voters, c.Learners)
	edit(&c)
	if slices.Equal(before, slices.Concat(c.Voters, c.Learners)) {
		return nil
	}
	return jsonfile.Write(path, c, 0o644)
}

// subfolders may find none: the operator may have moved them to their holders.
func subfolders(dir string) (folders []string) {
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if entry.IsDir() {
			folders = append(folders, filepath.Join(dir, entry.Name()))
		}
	}
	return folders
}
