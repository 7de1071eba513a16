package transport_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"tally/internal/credentials/pki"
	"tally/internal/credentials/pki/pkitest"
	"tally/internal/net/transport"
	testkit "tally/internal/testing/kit"
)

var protocols = []string{transport.Peer, transport.Feed, transport.Submit, transport.Snapshot}

// echoNode serves every protocol by echoing, and HTTP by naming the caller.
func echoNode(t testing.TB, network *pkitest.Network, roles pki.Roles) string {
	node := network.Transport("node", roles)
	for _, protocol := range protocols {
		node.Handle(protocol, func(conn *transport.Conn) { _, _ = io.Copy(conn, conn) })
	}
	return pkitest.Serve(t, node, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.WriteString(w, pki.IdentityFrom(r.Context()).String())
	}))
}

func get(ctx context.Context, client *http.Client, address string) (string, error) {
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address+"/", nil)
	response, err := client.Do(request)
	if err != nil {
		return "", err
	}
	defer func() { _ = response.Body.Close() }()
	body, err := io.ReadAll(response.Body)
	return string(body), err
}

func TestWritesOfEverySizeArriveWhole(t *testing.T) {
	network := pkitest.New(t, "one")
	conn, err := network.Transport("b", pki.Voter).Dial(t.Context(), echoNode(t, network, pki.Voter), transport.Peer)
	if err != nil {
		t.Fatal(err)
	}
	if want := (pki.Identity{Name: "node", Roles: pki.Voter}); conn.Peer != want {
		t.Errorf("peer is %v, want %v", conn.Peer, want)
	}
	for _, size := range []int{1, 16 << 10, 16<<10 + 1, 256 << 10, 3<<20 + 7} {
		sent, got := make([]byte, size), make([]byte, size)
		_, _ = rand.Read(sent)
		written := make(chan int)
		go func() {
			n, _ := conn.Write(sent)
			written <- n
		}()
		if _, err := io.ReadFull(conn, got); err != nil || <-written != size || !bytes.Equal(sent, got) {
			t.Fatalf("%d bytes came back changed (error %v)", size, err)
		}
	}
}

func TestOffersNeverWaitAndKeepTheirOrder(t *testing.T) {
	network := pkitest.New(t, "one")
	conn, err := network.Transport("b", pki.Voter).Dial(t.Context(), echoNode(t, network, pki.Voter), transport.Peer)
	if err != nil {
		t.Fatal(err)
	}
	var sent []byte
	offer := func() bool {
		p := make([]byte, 100_000)
		_, _ = rand.Read(p)
		sent = append(sent, p...)
		return conn.Offer(p)
	}
	for offer() { // nobody reads the echo yet, so the sockets fill
	}
	offer()
	written := make(chan error)
	go func() {
		_, err := conn.Write([]byte("end"))
		written <- err
	}()
	got := make([]byte, len(sent)+3)
	if _, err := io.ReadFull(conn, got); errors.Join(err, <-written) != nil || !bytes.Equal(got, append(sent, "end"...)) {
		t.Fatalf("%d bytes came back changed (error %v)", len(sent), err)
	}
	_ = conn.Close()
	gone := offer()
	if _, err := conn.Write(nil); gone || err == nil {
		t.Errorf("on a closed connection an offer gave %v, and the next write %v", gone, err)
	}
}

func TestEachRoleOpensOnlyItsProtocols(t *testing.T) {
	network := pkitest.New(t, "one")
	address := echoNode(t, network, pki.Voter)
	for role, allowed := range map[pki.Roles]string{
		pki.Voter:   transport.Peer + transport.Feed + transport.Snapshot,
		pki.Learner: transport.Feed + transport.Snapshot,
		pki.Reader:  transport.Feed,
		pki.Client:  transport.Submit,
		pki.Admin:   "",
		pki.Monitor: "",
	} {
		caller := network.Transport("caller", role)
		for _, protocol := range protocols {
			_, err := caller.Dial(t.Context(), address, protocol)
			if want := strings.Contains(allowed, protocol); want && err != nil || !want && !errors.Is(err, transport.ErrRefused) {
				t.Errorf("%s opening %s: got %v, allowed is %v", role, protocol, err, want)
			}
		}
	}
}

func TestHTTPKnowsItsCaller(t *testing.T) {
	network := pkitest.New(t, "one")
	address := echoNode(t, network, pki.Learner)
	credentials := network.Credentials("alice", pki.Client|pki.Reader)
	for name, client := range map[string]*http.Client{
		"HTTP/2":   transport.New(transport.Config{Credentials: credentials, Cluster: "one"}).HTTPClient(),
		"HTTP/1.1": {Transport: &http.Transport{TLSClientConfig: credentials.ClientConfig()}},
	} {
		if got, err := get(t.Context(), client, address); got != "alice (client,reader)" {
			t.Errorf("%s: got %q, %v", name, got, err)
		}
	}
}

func TestAnotherClusterIsRefusedWithBothNamed(t *testing.T) {
	network := pkitest.New(t, "cluster-one")
	address := echoNode(t, network, pki.Voter)

	_, err := pkitest.New(t, "cluster-two").Transport("node", pki.Voter).Dial(t.Context(), address, transport.Peer)
	testkit.WantMessage(t, err, "cluster-one", "cluster-two")

	sameKeys := transport.New(transport.Config{Credentials: network.Credentials("b", pki.Voter), Cluster: "cluster-two"})
	_, err = sameKeys.Dial(t.Context(), address, transport.Peer)
	testkit.WantMessage(t, err, "cluster-one", "cluster-two")
	body, _ := get(t.Context(), sameKeys.HTTPClient(), address)
	testkit.WantMessage(t, errors.New(body), "cluster-one", "cluster-two")
}

func TestCallersWithoutAValidCertificateAreRefused(t *testing.T) {
	network := pkitest.New(t, "one")
	address := echoNode(t, network, pki.Voter)
	stranger := pkitest.New(t, "one").Credentials("alice", pki.Admin).ClientConfig()
	stranger.VerifyConnection = nil
	oldTLS := network.Credentials("alice", pki.Admin).ClientConfig()
	oldTLS.MinVersion, oldTLS.MaxVersion = tls.VersionTLS12, tls.VersionTLS12
	for name, config := range map[string]*tls.Config{"none": {InsecureSkipVerify: true}, "another CA": stranger, "TLS 1.2": oldTLS} {
		if body, err := get(t.Context(), &http.Client{Transport: &http.Transport{TLSClientConfig: config}}, address); err == nil {
			t.Errorf("%s: was served %q", name, body)
		}
	}
}

func TestAClientCannotPoseAsANode(t *testing.T) {
	network := pkitest.New(t, "one")
	_, err := network.Transport("b", pki.Voter).Dial(t.Context(), echoNode(t, network, pki.Client), transport.Peer)
	testkit.WantMessage(t, err, "not a voter or learner")
}

func TestRevocationClosesOpenConnections(t *testing.T) {
	network := pkitest.New(t, "one")
	address := echoNode(t, network, pki.Voter)
	caller := network.Transport("branch", pki.Learner)
	conn, err := caller.Dial(t.Context(), address, transport.Feed)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := network.Authority.Revoke("branch"); err != nil {
		t.Fatal(err)
	}
	if _, err := conn.Read(make([]byte, 1)); err == nil {
		t.Error("the connection outlived its certificate")
	}
	_, err = caller.Dial(t.Context(), address, transport.Feed)
	testkit.WantMessage(t, err, "revoked")
	for range 200 { // where HTTP/2 meets the refusal is a race
		if _, err := get(t.Context(), caller.HTTPClient(), address); !errors.Is(err, transport.ErrCredential) {
			t.Fatalf("over HTTP: %v", err)
		}
	}
}

func TestProxyMustBeSOCKS5(t *testing.T) {
	for _, address := range []string{"http://127.0.0.1:1", "127.0.0.1:1", "socks5://127.0.0.1"} {
		_, err := transport.Proxy(address)
		testkit.WantMessage(t, err, "socks5://host:port")
	}
}

// BenchmarkWrite sends 256 KiB one record at a time, as crypto/tls would by itself, and gathered.
func BenchmarkWrite(b *testing.B) {
	network := pkitest.New(b, "one")
	node := network.Transport("node", pki.Voter)
	node.Handle(transport.Peer, func(conn *transport.Conn) { _, _ = io.Copy(io.Discard, conn) })
	conn, err := network.Transport("b", pki.Voter).Dial(b.Context(), pkitest.Serve(b, node, nil), transport.Peer)
	if err != nil {
		b.Fatal(err)
	}
	data := make([]byte, 256<<10)
	for name, size := range map[string]int{"records": 16 << 10, "gathered": len(data)} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(data)))
			for b.Loop() {
				for part := range slices.Chunk(data, size) {
					if _, err := conn.Write(part); err != nil {
						b.Fatal(err)
					}
				}
			}
		})
	}
}
