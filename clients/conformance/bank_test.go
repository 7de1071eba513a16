package conformance_test

import (
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"tally/client"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
)

// The accounts that every bank starts with. They are those of the guide's first payment.
const (
	mint   = 1
	alices = 2
	bobs   = 3
	funds  = 1_000_000_000
)

// bank is a cluster with two members.
type bank struct {
	*testcluster.Cluster
	t     testing.TB
	users map[string]*client.Client
}

func startBank(t testing.TB, options testcluster.Options) *bank {
	options.Clients = []string{"alice", "bob"}
	b := &bank{testcluster.Start(t, options), t, map[string]*client.Client{}}
	b.book("admin", ledger.Open{Account: mint, Issuing: true})
	b.book("admin", ledger.Open{Account: alices, Owner: "alice", From: mint, Amount: funds})
	b.book("admin", ledger.Open{Account: bobs, Owner: "bob", From: mint, Amount: funds})
	return b
}

// book returns the index of a command that the Go client has booked.
func (b *bank) book(user string, command ledger.Command) uint64 {
	b.t.Helper()
	if b.users[user] == nil {
		b.users[user] = b.Client(user, b.Voters...)
	}
	booking, err := b.users[user].Book(b.Context(), command, "from "+user)
	if err != nil || booking.Outcome.Code != ledger.OK {
		b.t.Fatalf("%+v gives %v, %v", command, booking.Outcome.Code, err)
	}
	return booking.Index
}

func referenced(text string, command ledger.Command) ledger.Command {
	return ledger.Referenced{Reference: ledger.Reference{Text: text}, Command: command}
}

// folderWith copies alice's folder, and changes some of its settings.
func (b *bank) folderWith(changes map[string]any) string {
	dir := b.t.TempDir()
	for _, name := range []string{"connection.json", "credential.pem", "ca.pem", "genesis.json"} {
		content := logtest.Must(os.ReadFile(filepath.Join(b.UserDir("alice"), name)))
		if settings := map[string]any{}; name == "connection.json" {
			testkit.Must(b.t, json.Unmarshal(content, &settings))
			maps.Copy(settings, changes)
			content = logtest.Must(json.Marshal(settings))
		}
		testkit.Must(b.t, os.WriteFile(filepath.Join(dir, name), content, 0o600))
	}
	return dir
}

// reference is alice with the Go client, whose answers the others must match.
func (b *bank) reference() handle {
	return startDriver(b.t, "go").connect(b.folderWith(map[string]any{"learners": nil}))
}

func (b *bank) postings(last uint64, accounts ...uint64) []answer {
	b.t.Helper()
	alice := b.reference()
	defer alice.close()
	follower := alice.follow("", accounts...)
	defer follower.close()
	postings, failure := follower.upTo(last)
	alice.driver.must(failure)
	return postings
}

// wantStart fails unless what a follower has given is the start of the truth.
func wantStart(t testing.TB, what string, got, truth []answer) {
	t.Helper()
	for i := range got {
		if i >= len(truth) || !reflect.DeepEqual(got[i], truth[i]) {
			t.Fatalf("%s: posting %d is %+v, and should be %+v", what, i, got[i], truth[min(i, len(truth)):min(i+1, len(truth))])
		}
	}
}

func (h handle) wantPostings(what string, truth []answer) {
	h.driver.t.Helper()
	got, failure := h.upTo(truth[len(truth)-1].Index)
	h.driver.must(failure)
	wantStart(h.driver.t, what, got, truth)
}
