package conformance_test

import (
	"context"
	"crypto/x509"
	"fmt"
	"net/http"
	"reflect"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	"tally/client"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/gen/tallyv1/tallyv1connect"
	"tally/internal/credentials/pki"
	"tally/internal/credentials/pki/pkitest"
	"tally/internal/net/framedrpc"
	"tally/internal/net/transport"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
	"tally/verify"
)

// awaitBranch connects until the branch answers. On a busy host a node may answer first, and the Go client then stays with it.
func (b *bank) awaitBranch(d *driver, folder, address string, index uint64) (reader handle) {
	b.t.Helper()
	b.Await(func() error {
		if reader.driver == nil || d.language == "go" {
			reader = d.connect(folder)
		}
		if a := reader.do(request{Op: "balance", Account: alices, MinIndex: index}); a.Text != address {
			return fmt.Errorf("the answer is not the branch's: %+v", a)
		}
		return nil
	})
	return reader
}

func TestABranchAnswersAsANodeDoesAndGoesOnWhenCutOff(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, d *driver) {
		b := startBank(t, testcluster.Options{})
		b.AddUser("alice+books", pki.Viewer)
		own, viewers := b.AddBranch("own", b.UserDir("alice")), b.AddBranch("office", b.UserDir("alice+books"))
		own.Start()
		viewers.Start()
		since := b.book("alice", referenced("order", ledger.Hold{From: alices, To: bobs, Amount: 9, Timeout: time.Hour}))
		b.book("alice", ledger.Post{Hold: ledger.HoldID{Reference: "order"}, Amount: 4})
		b.book("bob", ledger.Legs{{From: bobs, To: alices, Amount: 7}})
		end := b.book("alice", referenced("kept", ledger.Hold{From: alices, To: bobs, Amount: 2, Timeout: time.Hour})) + 1
		balance, history := request{Op: "balance", Account: alices, MinIndex: end}, request{Op: "history", Account: alices, MinIndex: end, check: check{Index: since}}
		truth := b.reference()
		account, movements := d.must(truth.do(balance)).Account, d.must(truth.do(history)).Movements
		if got := d.must(d.connect(b.UserDir("alice")).do(history)).Movements; len(got) != 4 || !reflect.DeepEqual(got, movements) {
			t.Errorf("a node gives the history %+v, and not %+v", got, movements)
		}

		folders := map[*testcluster.Node]string{}
		for _, branch := range []*testcluster.Node{own, viewers} {
			folders[branch] = b.folderWith(map[string]any{"branches": []string{branch.Address}})
			teller := b.ReaderAt("alice", branch)
			b.Await(func() error { // It fetches the movements from before its start in the background.
				_, err := teller.History(b.Context(), client.HistoryQuery{Account: alices}, client.Freshness{MinIndex: end})
				return err
			})
		}
		ofViewers, ofOwn := b.awaitBranch(d, folders[viewers], viewers.Address, end), b.awaitBranch(d, folders[own], own.Address, end)
		d.wantError("another's account", ofOwn.balance(bobs), refused, "denied")
		d.wantError("an account that is not open", ofOwn.balance(99), refused, "no_account")

		for _, n := range b.Voters {
			n.Kill()
		}
		for _, reader := range []handle{ofViewers, d.connect(folders[own])} {
			if got := d.must(reader.do(balance)).Account; got != account {
				t.Errorf("a branch gives %+v, and not %+v", got, account)
			}
			if got := d.must(reader.do(history)).Movements; !reflect.DeepEqual(got, movements) {
				t.Errorf("a branch gives the history %+v, and not %+v", got, movements)
			}
		}
		stranger := d.connectFor(folders[viewers], 3*time.Second)
		if a := stranger.do(balance); a.Error == "" {
			t.Errorf("a key that nobody could judge is believed: %+v", a)
		}
	})
}

// falseBranch answers with a balance of its own.
type falseBranch struct {
	tallyv1connect.UnimplementedLedgerServiceHandler
}

func (falseBranch) GetBalance(_ context.Context, m *tallyv1.GetBalanceRequest) (*tallyv1.GetBalanceResponse, error) {
	verified := &tallyv1.Verified{Index: 1 << 30, LogTimeMs: time.Now().UnixMilli(), Root: make([]byte, len(verify.Hash{}))}
	return &tallyv1.GetBalanceResponse{Verified: verified, Account: &tallyv1.Account{Number: m.GetAccount(), Owner: "alice", Balance: 5}}, nil
}

func (b *bank) serveFalseBranch(user string) (address string) {
	credentials, rpc := b.ClientConfig(user).Credentials, connect.NewServer()
	credentials.SetListing(func(*x509.Certificate) bool { return true })
	port := transport.New(transport.Config{Credentials: credentials, Cluster: b.Genesis.ID().String()})
	tallyv1connect.RegisterLedgerServiceHandler(rpc, falseBranch{})
	port.Handle(transport.Read, func(conn *transport.Conn) {
		framedrpc.Serve(b.t.Context(), conn, rpc, func(string, []byte) bool { return false })
	})
	return pkitest.Serve(b.t, port, http.NewServeMux())
}

func TestOnlyAValidKeyOfTheOwnerCountsAsItsBranch(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, d *driver) {
		b := startBank(t, testcluster.Options{Learners: 1})
		b.AddUser("alice+valid", pki.Viewer)
		b.AddUser("alice+revoked", pki.Viewer)
		b.Run("credentials", "publish", "--dir", b.Dir)
		// The one learner is down, so that no true answer can come before a false one. The folders are from before the revocation.
		folders, addresses := map[string]string{}, map[string]string{}
		for _, user := range []string{"alice+valid", "alice+revoked", "bob"} {
			addresses[user] = b.serveFalseBranch(user)
			folders[user] = b.folderWith(map[string]any{"branches": []string{addresses[user]}, "learners": []string{b.Learners[0].Address}})
		}
		b.MustRun("credentials", "revoke", "alice+revoked", "--dir", b.Dir)
		b.Learners[0].Kill()
		b.awaitBranch(d, folders["alice+valid"], addresses["alice+valid"], 1)
		for _, user := range []string{"alice+revoked", "bob"} {
			if a := d.connectFor(folders[user], 2*time.Second).do(request{Op: "balance", Account: alices, MinIndex: 1}); a.Error == "" {
				t.Errorf("the key of %s is believed: %+v", user, a)
			}
		}
	})
}
