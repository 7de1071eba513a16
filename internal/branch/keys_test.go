package branch_test

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	"tally/client"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/gen/tallyv1/tallyv1connect"
	"tally/internal/base/jsonfile"
	"tally/internal/credentials/pki"
	"tally/internal/credentials/pki/pkitest"
	"tally/internal/net/framedrpc"
	"tally/internal/net/transport"
	"tally/internal/node/config"
	"tally/internal/ops/cli"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
	"tally/verify"
)

// inventor answers as a branch does, with a balance of its own.
type inventor struct {
	tallyv1connect.UnimplementedLedgerServiceHandler
	tallyv1connect.UnimplementedLogServiceHandler
}

func invented() *tallyv1.Verified {
	return &tallyv1.Verified{Index: 1 << 30, LogTimeMs: time.Now().UnixMilli(), Root: make([]byte, len(verify.Hash{}))}
}

func (inventor) Barrier(context.Context, *tallyv1.BarrierRequest) (*tallyv1.BarrierResponse, error) {
	return &tallyv1.BarrierResponse{Verified: invented()}, nil
}

func (inventor) GetBalance(_ context.Context, m *tallyv1.GetBalanceRequest) (*tallyv1.GetBalanceResponse, error) {
	return &tallyv1.GetBalanceResponse{Verified: invented(), Account: &tallyv1.Account{Number: m.GetAccount(), Owner: "alice", Balance: 5_000_000}}, nil
}

// invent runs an inventor with some credentials, and returns its address.
func (b bank) invent(of *pki.Credentials) string {
	port, rpc := transport.New(transport.Config{Credentials: of, Cluster: b.Genesis.ID().String()}), connect.NewServer()
	of.SetListing(func(*x509.Certificate) bool { return true })
	tallyv1connect.RegisterLedgerServiceHandler(rpc, inventor{})
	tallyv1connect.RegisterLogServiceHandler(rpc, inventor{})
	port.Handle(transport.Read, func(conn *transport.Conn) {
		framedrpc.Serve(b.t.Context(), conn, rpc, func(string, []byte) bool { return false })
	})
	return pkitest.Serve(b.t, port, http.NewServeMux())
}

// readerOf returns a reader of alice's that asks only some nodes, or else some branches.
func (b bank) readerOf(nodes, branches []string) *client.Reader {
	settings := b.ClientConfig("alice")
	settings.Nodes, settings.Branches, settings.Alone = nodes, branches, true
	r := logtest.Must(client.NewReader(settings))
	b.t.Cleanup(r.Close)
	return r
}

func (b bank) wantNoBalance(r *client.Reader, reason string) {
	b.t.Helper()
	if got, err := r.Balance(b.Context(), 10, barrier); err == nil || !strings.Contains(err.Error(), reason) {
		b.t.Errorf("alice is told that she has %d, and the error lacks %q: %v", got.Balance, reason, err)
	}
}

func TestNoKeyOfTheOwnerIsBelievedAtANodesAddress(t *testing.T) {
	b := startBank(t, testcluster.Options{})
	b.AddUser("alice+books", pki.Viewer)
	for _, user := range []string{"alice+books", "alice"} {
		address := b.invent(b.ClientConfig(user).Credentials)
		b.wantNoBalance(b.readerOf([]string{address}, nil), "give its address as a branch's")
		b.MustFail(3, []string{"balance", "10", "--node", address, "--timeout", "2s", "--connection", b.UserDir("alice")})
		if got, err := b.readerOf([]string{address, b.Voters[0].Address}, nil).Balance(b.Context(), 10, barrier); err != nil || got.Balance != 1000 {
			t.Errorf("with a voter listed too, alice has %d: %v", got.Balance, err)
		}
	}
	b.wantNoBalance(b.readerOf(nil, []string{b.Voters[0].Address}), "a node and no branch")
}

// listBranch names a branch in alice's connection.json.
func (b bank) listBranch(address string) {
	file := filepath.Join(b.UserDir("alice"), config.ConnectionFile)
	var settings config.Connection
	testkit.Must(b.t, jsonfile.Read(file, &settings))
	settings.Branches = []string{address}
	testkit.Must(b.t, jsonfile.Write(file, settings, 0o600))
}

func TestNoCommandThatPaysCallsABranch(t *testing.T) {
	b := startBank(t, testcluster.Options{})
	listener := logtest.Must(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	defer listener.Close()
	var calls atomic.Int64
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			calls.Add(1)
			_ = conn.Close()
		}
	}()
	b.listBranch(listener.Addr().String())
	b.book(b.bob, ledger.Referenced{Reference: ledger.Reference{Text: "back"}, Command: ledger.Transfer{From: 2000, To: 10, Amount: 5}}, "")
	dir, alice := t.TempDir(), []string{"--connection", b.UserDir("alice")}
	testkit.Must(t, os.WriteFile(dir+"/bills.csv", []byte("from,to,amount,reference\n10,2000,3,bill\n"), 0o600))
	testkit.Must(t, os.WriteFile(dir+"/legs.csv", []byte("from,to,amount\n10,11,4\n"), 0o600))
	for _, command := range [][]string{
		{"transfer", "10", "2000", "1", "--receipt", dir + "/receipt.json"},
		{"hold", "10", "2000", "2", "--for", "1h", "--reference", "order"},
		{"post", "order", "2"},
		{"statement", "10", "--output", dir + "/statement.csv"},
		{"return", "10", "back", "1", "--submitter", "bob"},
		{"legs", dir + "/legs.csv", "--total", "4", "--decimals", "0"},
		{"bulk", dir + "/bills.csv", "--total", "3", "--decimals", "0", "--batch", "bills"},
	} {
		if b.MustRun(append(command, alice...)...); calls.Swap(0) > 0 {
			t.Errorf("%s calls the branch", command[0])
		}
	}
	file := logtest.Must(os.Create(dir + "/redirected.csv"))
	defer file.Close()
	statement := append([]string{"statement", "10", "--timeout", testcluster.Patience.String()}, alice...)
	if code := cli.Main(b.Context(), statement, strings.NewReader(""), file, t.Output()); code != 0 || calls.Swap(0) > 0 {
		t.Errorf("a statement that is redirected to a file exits %d, or calls the branch", code)
	}
	b.MustFail(2, append([]string{"statement", "10", "--camt", "--branch", listener.Addr().String()}, alice...), "never take a branch's word")
	b.Await(func() error { // On a busy host a voter may answer first.
		if b.MustRun(append([]string{"balance", "10"}, alice...)...); calls.Load() == 0 {
			return errors.New("balance does not call the branch either")
		}
		return nil
	})
}

func TestAViewersBranchIsBelievedOnlyOnceANodeHasProvedItsKey(t *testing.T) {
	b := startBank(t, testcluster.Options{})
	b.AddUser("alice+books", pki.Viewer)
	b.branch = b.AddBranch("office", b.UserDir("alice+books"))
	b.teller = b.ReaderAt("alice", b.branch)
	b.branch.Start()
	b.awaitSame(10)

	b.listBranch(b.branch.Address)
	b.Await(func() error { // On a busy host a voter may answer first.
		if out := b.MustRun("balance", "10", "--stale", "--connection", b.UserDir("alice")); !strings.Contains(out, "the word of your branch") {
			return errors.New(out)
		}
		return nil
	})

	for _, n := range b.Voters {
		n.Kill()
	}
	for _, r := range []*client.Reader{b.teller, b.ReaderAt("alice+books", b.branch)} {
		if got, err := r.Balance(b.Context(), 10, client.Freshness{}); err != nil || got.Balance != 1000 {
			t.Errorf("cut off, it shows %d: %v", got.Balance, err)
		}
	}
	b.wantNoBalance(b.ReaderAt("alice", b.branch), "no node is in reach")
}

// copyOfTill returns a second folder with the key of alice's till.
func (b bank) copyOfTill() (dir string, credentials *pki.Credentials) {
	b.AddUser("alice+till", pki.Client)
	dir = b.t.TempDir()
	b.MustRun("balance", "10", "--connection", b.UserDir("alice+till"))
	testkit.Must(b.t, os.CopyFS(dir, os.DirFS(b.UserDir("alice+till"))))
	return dir, logtest.Must(pki.Load(dir+"/credential.pem", dir+"/ca.pem"))
}

// renewTill returns once the voters refuse the key in a copy of the till's folder.
func (b bank) renewTill(old string) {
	b.MustRun("credentials", "renew", "alice+till", "--dir", b.Dir)
	b.MustRun("submit", "renewed", "--connection", b.UserDir("alice+till"))
	for _, voter := range b.Voters {
		b.Await(func() error {
			if b.Run("balance", "10", "--node", voter.Address, "--timeout", "2s", "--connection", old).Code == 0 {
				return errors.New("a voter still takes the old key")
			}
			return nil
		})
	}
}

// awaitRefusal reads until the error gives a reason.
func (b bank) awaitRefusal(r *client.Reader, reason string) {
	b.t.Helper()
	b.Await(func() error {
		if _, err := r.Balance(b.Context(), 10, client.Freshness{}); err == nil || !strings.Contains(err.Error(), reason) {
			return fmt.Errorf("the read gives %w", err)
		}
		return nil
	})
}

const unlisted = "does not list this key"

func TestAReplacedKeyIsNotBelievedAtABranchsAddress(t *testing.T) {
	b := startBank(t, testcluster.Options{})
	old, credentials := b.copyOfTill()
	at := []string{b.invent(credentials)}
	connected := b.readerOf(nil, at)
	logtest.Must(connected.Balance(b.Context(), 10, barrier))
	b.renewTill(old)
	b.awaitRefusal(connected, unlisted)
	b.wantNoBalance(b.readerOf(nil, at), unlisted)
}

func TestABranchRefusesAKeyThatTheVotersRefuse(t *testing.T) {
	b := startBank(t, testcluster.Options{})
	old, credentials := b.copyOfTill()
	b.branch.Start()
	b.awaitSame(10)
	settings := b.ClientConfig("alice")
	settings.Credentials, settings.Branches, settings.Alone = credentials, []string{b.branch.Address}, true
	connected := logtest.Must(client.NewReader(settings))
	defer connected.Close()
	logtest.Must(connected.Balance(b.Context(), 10, client.Freshness{}))
	b.renewTill(old)
	b.awaitRefusal(connected, "")

	b.branch.Kill()
	b.branch.Start()
	b.awaitSame(10)
	b.Await(func() error { // A busy host may keep the first handshake's question waiting for longer than the handshake.
		if out := b.Run("history", "10", "--branch", b.branch.Address, "--timeout", "5s", "--connection", old); out.Code == 0 {
			return errors.New("the replaced key reads " + out.Stdout)
		}
		return nil
	})
	b.MustRun("history", "10", "--branch", b.branch.Address, "--connection", b.UserDir("alice+till"))
}
