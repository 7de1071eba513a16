package conformance_test

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"tally/internal/node/config"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
	"tally/verify"
)

func TestASuccessorTakesOnlyACursorThatItHasInherited(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, d *driver) {
		b := startBank(t, testcluster.Options{NoNotaries: true})
		ancestor, survivor := b.Genesis.ID(), b.Voters[0]
		inherited := d.must(b.reference().pay(rent("inherited")))
		_, before := b.recordUpdates(0, func() uint64 { return inherited.Index }) // The survivor has proved these.
		survivor.Stop()
		b.Voters[1].Kill()
		b.Voters[2].Kill()
		fence, voters := filepath.Join(t.TempDir(), "fence.json"), []*testcluster.Node{survivor, b.PlanVoter("d"), b.PlanVoter("e")}
		b.MustRun("successor", "fence", fence, "--config", survivor.Dir)
		b.MustRun("successor", "found", b.Dir, fence, "--voter", "d="+voters[1].Address, "--voter", "e="+voters[2].Address)
		b.Reload()
		b.MustRun("successor", "join", filepath.Join(b.Dir, config.GenesisFile), "--config", survivor.Dir, "--mark-dir", survivor.MarkDir)
		for _, voter := range voters {
			voter.Start()
		}
		for _, voter := range voters {
			voter.AwaitReady()
		}

		alice := d.connect(b.UserDir("alice"))
		if again := d.must(alice.pay(rent("inherited"))); !again.Duplicate || again.Index != inherited.Index {
			t.Errorf("the inherited payment %d gives %+v", inherited.Index, again)
		}
		paid := d.must(alice.do(request{Op: "pay", payment: rent("new"), File: true}))
		b.verifyReceipt(paid)
		alice.follow(before[len(before)-1].Text, alices).wantPostings("from the ancestor's cursor", b.postings(paid.Index, alices)[len(before):])
		d.wantError("a cursor past the inherited entries", alice.firstFrom(fmt.Sprintf("%v:%d", ancestor, paid.Index)), invalid, "")
	})
}

// A member that is told to void such entries would take back payments that stand.
func TestACursorMayLieInWhatAFoundingHasRecertified(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, d *driver) {
		b := &bank{Cluster: testcluster.New(t, testcluster.Options{Clients: []string{"alice"}}), t: t}
		nobody := b.listen(func(net.Conn) {})
		for recertified, want := range map[bool]string{true: retry, false: invalid} {
			old := logtest.New("ancestor")
			old.Fill(2)
			founding := old.Successor()
			var salt [4]byte
			if recertified {
				salt = [4]byte(founding.Membership.Seats[0].Key[:])
			}
			era := verify.Era{Cluster: verify.CarriedEra(salt, old.Tail), Start: old.Tail.Size, Membership: founding.Membership}
			founding.Fill(2)
			genesis, tail := founding.Successor().Genesis, founding.Tail
			tail.Cluster = era.Cluster
			genesis.Base.Eras[era.Membership.Epoch], genesis.Base.Certificate = era, founding.Certify(tail, 0, 1)
			for i := range genesis.Membership.Seats {
				genesis.Membership.Seats[i].Address = nobody
			}
			folder := b.folderWith(map[string]any{"learners": nil, "voters": nil})
			testkit.Must(t, os.WriteFile(filepath.Join(folder, "genesis.json"), logtest.Must(json.Marshal(genesis)), 0o600))
			alice := d.connectFor(folder, 300*time.Millisecond)
			d.wantError(fmt.Sprint("recertified: ", recertified), alice.firstFrom(fmt.Sprintf("%v:%d", old.Tail.Cluster, tail.Size)), want, "")
			d.wantError("a cursor past the founding", alice.firstFrom(fmt.Sprintf("%v:%d", old.Tail.Cluster, tail.Size+1)), invalid, "")
		}
	})
}

// Entries from before the switch have no lines. A client may refuse them, if it says where to start instead.
func TestFollowingAnAccountFromBeforeTheSwitch(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, d *driver) {
		b := startBank(t, testcluster.Options{Unswitched: true})
		b.MustRun("upgrade", "finish")
		truth := b.postings(b.book("bob", ledger.Transfer{From: bobs, To: alices, Amount: 1}), alices)
		alice := d.connect(b.UserDir("alice"))
		first := alice.firstFrom("")
		cursor := regexp.MustCompile(`[0-9a-f]{64}:\d+`).FindString(first.Text + first.Message)
		if cursor == "" || first.Error != refused && first.Index != truth[0].Index {
			t.Fatalf("the first posting is %+v", first)
		}
		alice.follow(cursor, alices).wantPostings("after the switch", truth[1:])
	})
}

// Such a cluster has no attestations and no chains, so state hashes and rows prove everything.
func TestAClusterWhoseUpgradeIsNotFinished(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, d *driver) {
		b := startBank(t, testcluster.Options{ThirdRules: true})
		alice := d.connect(b.UserDir("alice"))
		follower := alice.follow("", alices)
		paid := d.must(alice.pay(rent("early").with(func(p *payment) { p.DateMS = time.Now().UnixMilli() })))
		if got := d.must(alice.balance(alices)).Account; got.Balance != funds-25 || got.Last != paid.Index {
			t.Errorf("the account is %+v", got)
		}
		b.MustRun("upgrade", "finish")
		follower.wantPostings("across the upgrade", b.postings(d.must(alice.pay(rent("late"))).Index, alices))
	})
}
