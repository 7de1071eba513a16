package testcluster

import (
	"fmt"
	"os"
	"path/filepath"

	"tally/internal/base/jsonfile"
	"tally/internal/credentials/pki"
	"tally/internal/node/config"
)

// Reinstall starts a notary under its name on a fresh host, after tally notary reset. The old one is left as it is, so a test can bring it back.
func (n *Node) Reinstall() *Node {
	c := n.cluster
	c.t.Helper()
	fresh := c.newNode(fmt.Sprint(n.Name, "-on-host-", len(c.nodes)), n.role)
	fresh.Name = n.Name
	c.must(os.MkdirAll(fresh.Dir, 0o700))
	for _, file := range []string{config.CredentialFile, pki.CAFile, config.GenesisFile} {
		contents, err := os.ReadFile(filepath.Join(n.Dir, file))
		c.must(err)
		c.must(os.WriteFile(filepath.Join(fresh.Dir, file), contents, 0o600))
	}
	var settings config.Node
	c.must(jsonfile.Read(filepath.Join(n.Dir, config.NodeFile), &settings))
	settings.Address = fresh.Address
	c.must(jsonfile.Write(filepath.Join(fresh.Dir, config.NodeFile), settings, 0o644))
	c.MustRun("notary", "reset", "--config", fresh.Dir)
	fresh.Start()
	fresh.AwaitReady()
	return fresh
}
