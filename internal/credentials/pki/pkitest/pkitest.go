// Package pkitest gives tests real credentials and transports on loopback.
package pkitest

import (
	"context"
	"net"
	"net/http"
	"path/filepath"
	"sync"
	"testing"

	"tally/internal/credentials/pki"
	"tally/internal/net/transport"
)

// Network is an authority in a temporary folder.
type Network struct {
	Dir       string
	Cluster   string
	Authority *pki.Authority

	t  testing.TB
	mu sync.Mutex
}

// New founds an authority for the cluster with this id.
func New(t testing.TB, cluster string) *Network {
	t.Helper()
	dir := t.TempDir()
	authority, err := pki.CreateAuthority(dir, cluster)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(authority.Close)
	return &Network{Dir: dir, Cluster: cluster, Authority: authority, t: t}
}

// Issue writes, or replaces, the credential file of name. It returns that file's path and the CA file's.
func (n *Network) Issue(name string, roles pki.Roles) (credentialPath, caPath string) {
	n.t.Helper()
	n.mu.Lock()
	defer n.mu.Unlock()
	credentialPath = filepath.Join(n.Dir, "credentials", name+".pem")
	if _, err := n.Authority.Issue(pki.Request{Identity: pki.Identity{Name: name, Roles: roles}}, credentialPath); err != nil {
		n.t.Fatal(err)
	}
	return credentialPath, filepath.Join(n.Dir, pki.CAFile)
}

// Credentials issues and loads a credential.
func (n *Network) Credentials(name string, roles pki.Roles) *pki.Credentials {
	n.t.Helper()
	credentials, err := pki.Load(n.Issue(name, roles))
	if err != nil {
		n.t.Fatal(err)
	}
	return credentials
}

// Transport returns a transport with a new credential.
func (n *Network) Transport(name string, roles pki.Roles) *transport.Transport {
	n.t.Helper()
	return transport.New(transport.Config{Credentials: n.Credentials(name, roles), Cluster: n.Cluster})
}

// Serve serves node on a free loopback port until the test ends, and returns the address.
func Serve(t testing.TB, node *transport.Transport, web http.Handler) string {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	return ServeOn(t, listener, node, web)
}

// ServeOn is Serve on a listener of the test's.
func ServeOn(t testing.TB, listener net.Listener, node *transport.Transport, web http.Handler) string {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error, 1)
	go func() { done <- node.Serve(ctx, listener, web) }()
	t.Cleanup(func() {
		cancel()
		if err := <-done; err != nil {
			t.Error(err)
		}
	})
	return listener.Addr().String()
}
