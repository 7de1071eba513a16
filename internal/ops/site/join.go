package site

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"tally/internal/base/atomicfile"
	"tally/internal/base/jsonfile"
	"tally/internal/credentials/enrol"
	"tally/internal/credentials/pki"
	"tally/internal/net/tcp"
	"tally/internal/node/config"
)

// pendingKeyFile holds a newcomer's key until its certificate has come, so that an interrupted join can be repeated.
const pendingKeyFile = "joining.key"

// Joiner is what a newcomer says of its own host.
type Joiner struct {
	Proxy    string
	Listen   string      // a node's
	Learners []string    // where a user's reads go
	Network  tcp.Network // nil means the host's
}

// Join spends a token on a key that it makes, and writes the folder of the new node or user.
func Join(ctx context.Context, token enrol.Token, folder string, joiner Joiner) (pki.Identity, error) {
	if _, err := os.Stat(filepath.Join(folder, config.CredentialFile)); err == nil {
		return pki.Identity{}, fmt.Errorf("%s already holds a credential; join in a new folder, or delete %s if that one is revoked", folder, config.CredentialFile)
	}
	if old, err := config.ReadGenesis(filepath.Join(folder, config.GenesisFile)); err == nil && old.ID() != token.Cluster {
		return pki.Identity{}, fmt.Errorf("%s belongs to cluster %s, and the token to %s", folder, old.ID(), token.Cluster)
	}
	access := config.Access{Proxy: joiner.Proxy}
	config.SetNetwork(&access, joiner.Network)
	dial, err := config.Dialer(access)
	if err != nil {
		return pki.Identity{}, err
	}
	pending := filepath.Join(folder, pendingKeyFile)
	key, err := pendingKey(pending)
	if err != nil {
		return pki.Identity{}, err
	}
	joined, err := enrol.Join(ctx, dial, token, key)
	if err != nil {
		return pki.Identity{}, err
	}
	id, err := pki.IdentityOf(joined.Certificate)
	if err != nil {
		return id, err
	}
	cas := joined.Trust.CertificatesPEM()
	err = errors.Join(
		jsonfile.Write(filepath.Join(folder, config.GenesisFile), joined.Genesis, 0o644),
		atomicfile.Write(filepath.Join(folder, pki.CAFile), cas, 0o644),
		atomicfile.Write(filepath.Join(folder, pki.CertificatesFile), cas, 0o644),
		joiner.writeSettings(folder, id, joined),
	)
	if err == nil && id.Roles == pki.Notary {
		err = furnishNotary(folder)
	}
	if err != nil {
		return id, err
	}
	// The credential comes last, since it marks the folder as finished.
	if err := pki.WriteCredential(filepath.Join(folder, config.CredentialFile), joined.Certificate, key); err != nil {
		return id, err
	}
	credentials, err := pki.Load(filepath.Join(folder, config.CredentialFile), filepath.Join(folder, pki.CAFile))
	if err != nil {
		return id, err
	}
	credentials.Learn(joined.Trust)
	return id, errors.Join(credentials.Keep(), os.Remove(pending))
}

func pendingKey(path string) (*ecdsa.PrivateKey, error) {
	der, err := os.ReadFile(path)
	if err == nil {
		return x509.ParseECPrivateKey(der)
	}
	if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	if der, err = x509.MarshalECPrivateKey(key); err != nil {
		return nil, err
	}
	return key, atomicfile.Write(path, der, 0o600)
}

// writeSettings keeps settings that are already there, as those of a node that joins again.
func (j Joiner) writeSettings(folder string, id pki.Identity, joined enrol.Joined) error {
	access := config.Access{Version: config.Version, Genesis: config.GenesisFile, Credential: config.CredentialFile, CA: pki.CAFile, Proxy: j.Proxy}
	var settings any = config.Connection{Access: access, Voters: joined.Voters, Learners: j.Learners}
	path := filepath.Join(folder, config.ConnectionFile)
	if id.Roles.Has(pki.Server) {
		peers := slices.DeleteFunc(joined.Voters, func(address string) bool { return address == joined.Address })
		settings, path = config.Node{Access: access, Data: "data", Address: joined.Address, Listen: j.Listen, Peers: peers}, filepath.Join(folder, config.NodeFile)
	}
	if _, err := os.Stat(path); err == nil {
		return nil
	}
	return jsonfile.Write(path, settings, 0o644)
}
