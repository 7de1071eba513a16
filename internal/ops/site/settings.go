package site

import (
	"errors"
	"os"
	"path/filepath"
	"slices"

	"tally/internal/base/jsonfile"
	"tally/internal/net/pki"
	"tally/internal/node/config"
)

// maxAddresses is how many nodes of a kind new settings name. Any one that answers leads to the rest.
const maxAddresses = 8

// writeSettings keeps settings that are already there: the holder's last credential may have been revoked.
func (s *Site) writeSettings(h Holder, folder string) error {
	access := config.Access{Version: config.Version, Genesis: config.GenesisFile, Credential: config.CredentialFile, CA: pki.CAFile}
	var settings any = config.Node{Access: access, Data: "data", Address: h.Address, Peers: s.peersFor(h)}
	path := filepath.Join(folder, config.NodeFile)
	if !h.Roles.Has(pki.Node) {
		settings = config.Connection{Access: access, Voters: s.addresses(pki.Voter), Learners: s.addresses(pki.Learner)}
		path = filepath.Join(folder, config.ConnectionFile)
	}
	if _, err := os.Stat(path); err == nil {
		return nil
	}
	return jsonfile.Write(path, settings, 0o644)
}

// peersFor lists every voter made so far, since those in the genesis may all have been replaced.
func (s *Site) peersFor(h Holder) []string {
	return slices.DeleteFunc(s.addresses(pki.Voter), func(address string) bool { return address == h.Address })
}

// addresses returns those of the newest few nodes with a role, read from the folders that are still here.
func (s *Site) addresses(role pki.Roles) []string {
	var addresses []string
	for _, issued := range slices.Backward(s.authority.Latest()) {
		if len(addresses) == maxAddresses || !slices.Equal(issued.Roles, role.Names()) {
			continue
		}
		if node, err := config.ReadNode(NodeDir(s.dir, issued.Name)); err == nil {
			addresses = append(addresses, node.Address)
		}
	}
	slices.Reverse(addresses)
	return addresses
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
		var c config.Connection
		path := filepath.Join(folder, config.ConnectionFile)
		if jsonfile.Read(path, &c) != nil {
			continue // not ours to mend; its user is told what is wrong with it
		}
		before := slices.Concat(c.Voters, c.Learners)
		edit(&c)
		if !slices.Equal(before, slices.Concat(c.Voters, c.Learners)) {
			err = errors.Join(err, jsonfile.Write(path, c, 0o644))
		}
	}
	return err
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
