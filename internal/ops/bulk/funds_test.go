package bulk_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"

	"tally/client"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/net/framedrpc"
	"tally/internal/net/pki"
	"tally/internal/net/pki/pkitest"
	"tally/internal/net/transport"
	"tally/internal/node/config"
	"tally/internal/ops/bulk"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
	"tally/verify"
)

// startRelay gives the address of a learner that passes on the first voter's answers, but for queries, as an earlier release, and for balances while failing is set.
func startRelay(t *testing.T, c *testcluster.Cluster, failing *atomic.Bool) string {
	node := logtest.Must(logtest.Must(config.ReadNode(c.AddNode("relay", pki.Learner).Dir)).Load()).Transport(nil)
	web := node.HTTPClient()
	t.Cleanup(web.CloseIdleConnections)
	upstream, rpc := connect.NewClient(connecthttp.NewTransport(web, "https://"+c.Voters[0].Address)), connect.NewServer()
	relay := func(ctx context.Context, spec connect.Spec, stream connect.ServerStream) error {
		method := spec.Schema.(protoreflect.MethodDescriptor)
		request, response := dynamicpb.NewMessage(method.Input()), dynamicpb.NewMessage(method.Output())
		if err := stream.Receive(request); err != nil {
			return err
		} else if method.Name() == "Query" || method.Name() == "GetBalance" && failing.Load() {
			return connect.NewError(connect.CodeInternal, "the disk has failed")
		} else if err := upstream.CallUnary(ctx, spec, request, response); err != nil {
			return err
		}
		return stream.Send(response)
	}
	for _, file := range []protoreflect.FileDescriptor{tallyv1.File_tally_v1_log_proto, tallyv1.File_tally_v1_ledger_proto} {
		service := file.Services().Get(0)
		for i := range service.Methods().Len() {
			method := service.Methods().Get(i)
			rpc.Register(connect.Method{Handler: relay, Spec: connect.Spec{
				Procedure: fmt.Sprintf("/%s/%s", service.FullName(), method.Name()), StreamType: connect.StreamTypeUnary, Schema: method,
			}})
		}
	}
	ctx := c.Context()
	node.Handle(transport.Read, func(conn *transport.Conn) {
		framedrpc.Serve(ctx, conn, rpc, func(string, []byte) bool { return false })
	})
	return pkitest.Serve(t, node, http.NewServeMux())
}

func TestDebitsKeepTheirOrderWhenTheBalanceCannotBeRead(t *testing.T) {
	const debits = 20
	c := testcluster.Start(t, testcluster.Options{})
	c.MustRun("open", "1", "--issuing")
	c.MustRun("open", "2", "--amount", "50", "--from", "1")
	c.MustRun("mandate", "2", "admin", "3") // which does not bind the owner
	var failing atomic.Bool
	settings := c.ClientConfig("admin")
	settings.Nodes, settings.Alone = []string{startRelay(t, c, &failing)}, true
	admin := logtest.Must(client.New(settings))
	defer admin.Close()
	job, now := debitsOf(t, admin, debits, 5), logtest.Must(admin.Barrier(c.Context()))
	if wave := job.FirstWave(c.Context(), now.MinIndex); len(wave) != 10 {
		t.Errorf("with funds for 10, the first wave is %v", wave)
	}
	failing.Store(true)
	waves := logtest.Must(job.SendWaves(c.Context(), nil))
	for place := range debits {
		if len(waves) != debits || !slices.Equal(waves[place], []int{place}) {
			t.Fatalf("with no balance, the waves are %v", waves)
		}
	}
}

func TestAMandatesHolderSendsTogetherWhatItsMandateAndTheFundsCover(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Clients: []string{"house"}})
	c.MustRun("open", "1", "--issuing")
	c.MustRun("open", "2", "--amount", "37", "--from", "1")
	house := c.Client("house")
	for _, step := range []struct{ mandate, covered int }{{23, 23}, {1000, 14}} {
		c.MustRun("mandate", "2", "house", fmt.Sprint(step.mandate))
		if waves := logtest.Must(debitsOf(t, house, 100, 1).SendWaves(c.Context(), nil)); len(waves) != 2 || len(waves[0]) != step.covered {
			t.Errorf("%+v: the waves are %v", step, waves)
		}
	}
}

func TestDebitsThatWereBookedBeforeTravelTogetherOnASmallFloat(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{})
	c.MustRun("open", "1", "--issuing")
	c.MustRun("open", "2", "--amount", "101", "--from", "1")
	var text strings.Builder
	for i := range 99 {
		fmt.Fprintf(&text, `{"transfer": {"from": 2, "to": 1, "amount": 1}, "reference": {"text": "%d", "date": %q}}`+"\n", i, time.Now().UTC().Format(time.DateOnly))
	}
	job := jobOf(t, c.Client("admin"), text.String())
	for _, want := range []int{1, 2} {
		if waves := logtest.Must(job.SendWaves(c.Context(), nil)); len(waves) != want {
			t.Errorf("it took %d waves, want %d", len(waves), want)
		}
	}
}

func TestDebitsThatAnEarlierRunSavedAreNotTakenFromTheFundsTwice(t *testing.T) {
	const debits, saved = 100, 60
	c := testcluster.Start(t, testcluster.Options{})
	c.MustRun("open", "1", "--issuing")
	c.MustRun("open", "2", "--amount", fmt.Sprint(debits), "--from", "1")
	admin := c.Client("admin")
	var ids []verify.ID
	for i := range debits {
		command := client.LedgerCommand(ledger.Transfer{From: 2, To: 1, Amount: 1}, "")
		if ids = append(ids, command.ID); i < saved {
			logtest.Must(admin.Submit(c.Context(), command))
		}
	}
	if waves := logtest.Must(debitsOf(t, admin, debits, 1).SendWaves(c.Context(), ids)); len(waves) != 2 {
		t.Errorf("it took %d waves", len(waves))
	}
	if left := logtest.Must(admin.Balance(c.Context(), 2, client.Freshness{Barrier: true})); left.Balance != 0 {
		t.Errorf("%d is not paid", left.Balance)
	}
}

func TestPayrollsTakeFewWavesByTheFundsThatVotersTell(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Clients: []string{"house"}})
	c.MustRun("open", "1", "--issuing")
	c.MustRun("open", "2", "--owner", "house", "--amount", "1000000", "--from", "1")
	c.MustRun("open", "10", "--count", "6", "--owner", "house")
	c.MustRun("open", "20", "--count", "6")
	house := c.Client("house")
	transfer := func(from, to, amount string) string {
		return `{"transfer": {"from": ` + from + `, "to": ` + to + `, "amount": ` + amount + "}}\n"
	}
	fund, pay := transfer("2", "@", "99"), func(count int) string { return strings.Repeat(transfer("@", "1", "1"), count) }
	for i, payroll := range []struct {
		text  string
		waves int // for three rounds of it
	}{
		{fund + pay(99), 6},
		{fund + pay(14) + transfer("@", "2", "85"), 6},
		{fund + transfer("@", "1", "500") + pay(99), 6},
		{`{"legs": {"transfers": [{"from": 2, "to": @, "amount": 99}]}}` + "\n" + pay(99), 6},
		{fund + `{"hold": {"from": @, "to": 1, "amount": 50, "timeout": "1h"}}` + "\n" + pay(49), 9},
		{fund + pay(150), 9},
	} {
		c.MustRun("mandate", fmt.Sprint(20+i), "house", "10000")
		for _, account := range []int{10 + i, 20 + i} {
			text := strings.Repeat(strings.ReplaceAll(payroll.text, "@", fmt.Sprint(account)), 3)
			if waves := logtest.Must(jobOf(t, house, text).SendWaves(c.Context(), nil)); len(waves) != payroll.waves {
				t.Errorf("the payroll of account %d took %d waves, want %d", account, len(waves), payroll.waves)
			}
		}
	}
}

func TestDebitsOfAFrozenAccountTravelTogether(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{})
	c.MustRun("open", "1", "--issuing")
	c.MustRun("open", "2", "--amount", "1", "--from", "1")
	c.MustRun("freeze", "2")
	if waves := logtest.Must(debitsOf(t, c.Client("admin"), 20, 1).SendWaves(c.Context(), nil)); len(waves) != 1 {
		t.Errorf("it took %d waves", len(waves))
	}
}

// farConn is late with all that it sends.
type farConn struct{ net.Conn }

func (c farConn) Write(p []byte) (int, error) {
	time.Sleep(20 * time.Millisecond)
	return c.Conn.Write(p)
}

func TestFundsAreNotReadFromAFarVoter(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{})
	c.MustRun("open", "1", "--issuing")
	c.MustRun("open", "2", "--amount", "1000000", "--from", "1")
	var near atomic.Int32
	settings := c.ClientConfig("admin")
	settings.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		if err == nil && address == c.Voters[0].Address {
			return farConn{conn}, nil
		}
		near.Add(1)
		return conn, err
	}
	admin := logtest.Must(client.New(settings))
	defer admin.Close()
	sendsNearby := func() bool {
		stats := admin.Stats()
		return stats.Connected == len(c.Voters) && stats.Voter != c.Voters[0].Name
	}
	c.Await(func() error {
		before := sendsNearby()
		if before {
			logtest.Must(debitsOf(t, admin, 20, 1).SendWaves(c.Context(), nil))
		}
		if !before || !sendsNearby() {
			return errors.New("commands do not go to a near voter yet")
		}
		return nil
	})
	if near.Load() <= 2 {
		t.Error("the near voters have only their connections for commands")
	}
}

// debitsOf is a file of equal payments from account 2.
func debitsOf(t *testing.T, sender *client.Client, count, amount int) *bulk.Job {
	return jobOf(t, sender, strings.Repeat(fmt.Sprintf(`{"transfer": {"from": 2, "to": 1, "amount": %d}}`+"\n", amount), count))
}

func jobOf(t *testing.T, sender *client.Client, text string) *bulk.Job {
	path := filepath.Join(t.TempDir(), "pay")
	testkit.Must(t, os.WriteFile(path, []byte(text), 0o600))
	return &bulk.Job{Client: sender, File: logtest.Must(bulk.Load(path, true, bulk.CSVFormat{})), Patience: testcluster.Patience}
}
