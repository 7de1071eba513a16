package client_test

import (
	"context"
	"errors"
	"net"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"tally/client"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/gen/tallyv1/tallyv1connect"
	"tally/internal/base/wait"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/counter"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

func startCounting(t *testing.T, options testcluster.Options) *testcluster.Cluster {
	testcluster.Parallel(t)
	options.Machine, options.Args = counter.Name, []string{counter.Flag + "sound"}
	return testcluster.Start(t, options)
}

func toConfirm(text string) client.Command {
	return client.Command{ID: client.NewID(), Data: []byte(text), Confirm: true}
}

// confirmAdds adds many at once, and checks that each gets a count of its own, confirmed.
func confirmAdds(t *testing.T, c *testcluster.Cluster, user *client.Client, count int) {
	t.Helper()
	var calls sync.WaitGroup
	var results sync.Map
	ctx := c.Context()
	for range count {
		calls.Go(func() {
			receipt, err := user.Submit(ctx, toConfirm("add"))
			if _, twice := results.LoadOrStore(string(receipt.Result), true); err != nil || !receipt.Confirmed || twice {
				t.Errorf("the result %q is confirmed: %v, and was given before: %v; %v", receipt.Result, receipt.Confirmed, twice, err)
			}
		})
	}
	calls.Wait()
	if pending := user.Stats().Pending; pending != 0 {
		t.Errorf("%d calls are still pending", pending)
	}
}

func TestAResultIsConfirmedOnTheStreamWithAnyVoterDown(t *testing.T) {
	testcluster.Simulate(t, func(t *testing.T) {
		c := startCounting(t, testcluster.Options{})
		user := c.Client("admin")
		confirmAdds(t, c, user, 1)
		client.StopAskingOthers(user)
		confirmAdds(t, c, user, 300)
		if receipt := logtest.Must(user.Submit(c.Context(), client.NewCommand([]byte("add"), nil))); receipt.Confirmed {
			t.Error("a command that did not ask was confirmed")
		}
		for _, v := range c.Voters {
			v.Stop()
			confirmAdds(t, c, user, 100)
			v.Start()
			v.AwaitReady()
			c.AwaitVoting()
		}
	})
}

func TestASecondVoterConfirmsAResultBeforeTheUpgradeIsFinished(t *testing.T) {
	testcluster.Simulate(t, func(t *testing.T) {
		c := startCounting(t, testcluster.Options{ThirdRules: true})
		c.Voters[1].Stop()
		confirmAdds(t, c, c.Client("admin"), 100)
	})
}

func TestTheResultOfAVoterWhoseStateIsWrongIsNeverConfirmed(t *testing.T) {
	for name, options := range map[string]testcluster.Options{"rules 3": {ThirdRules: true}, "rules 4": {}} {
		t.Run(name, func(t *testing.T) {
			c := startCounting(t, options)
			wrong := c.Voters[0]
			wrong.Stop()
			wrong.Start(counter.Flag + "differs")
			wrong.AwaitReady()
			c.AwaitVoting()
			config, others := c.ClientConfig("admin"), make(chan struct{})
			config.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
				if address != wrong.Address && !wait.For(ctx, others) { // until the wrong voter has given its receipt
					return nil, ctx.Err()
				}
				return new(net.Dialer).DialContext(ctx, network, address)
			}
			user := logtest.Must(client.New(config))
			defer user.Close()
			var early string
			command := toConfirm("odd")
			command.OnReceipt = func(r client.Receipt) { early = string(r.Result); close(others) }
			if receipt := logtest.Must(user.Submit(c.Context(), command)); early == "0" || string(receipt.Result) != "0" || !receipt.Confirmed {
				t.Errorf("the receipt said %q, and then %q was confirmed: %v", early, receipt.Result, receipt.Confirmed)
			}
		})
	}
}

func TestASingleCallThatAsksForItGetsOnlyAConfirmedResult(t *testing.T) {
	c := startCounting(t, testcluster.Options{})
	wrong := c.Voters[0]
	wrong.Stop()
	wrong.Start(counter.Flag + "differs")
	wrong.AwaitReady()
	c.AwaitVoting()
	_, party := c.Party("admin")
	web := party.Transport(nil).HTTPClient()
	defer web.CloseIdleConnections()
	request := &tallyv1.SubmitRequest{Command: &tallyv1.Command{Id: client.NewID().String(), Data: []byte("odd"), Confirm: true}}
	for _, n := range c.Voters[:2] {
		response, err := tallyv1connect.NewLogServiceClient(connect.NewClient(connecthttp.NewTransport(web, "https://"+n.Address))).Submit(c.Context(), request)
		if result := string(response.GetEntry().GetResult()); (err == nil || n != wrong) && result != "0" {
			t.Errorf("voter %s gives %q: %v", n.Name, result, err)
		}
	}
}

// onlyUnknown reports whether err says that the outcome is unknown, and not also that nothing was sent.
func onlyUnknown(err error) bool {
	return errors.Is(err, client.ErrUnknown) && !errors.Is(err, client.ErrClosed) && !errors.Is(err, client.ErrUnavailable) && !errors.Is(err, client.ErrFull)
}

func TestAResultThatTwoVotersDisputeIsUnknown(t *testing.T) {
	testcluster.Simulate(t, func(t *testing.T) {
		c := startCounting(t, testcluster.Options{})
		c.Voters[0].Stop()
		c.Voters[0].Start(counter.Flag + "differs")
		c.Voters[0].AwaitReady()
		c.AwaitVoting()
		c.Voters[1].Stop()
		user := c.Client("admin")
		ctx, cancel := context.WithCancel(c.Context())
		defer cancel()
		command, closed := toConfirm("odd"), make(chan error, 1)
		command.OnReceipt = func(client.Receipt) { time.AfterFunc(time.Second, cancel) }
		testkit.Must(t, user.SubmitAsync(c.Context(), client.Command{ID: command.ID, Data: command.Data, Confirm: true}, func(_ client.Receipt, err error) { closed <- err }))
		if receipt, err := user.Submit(ctx, command); !onlyUnknown(err) || receipt.Index == 0 || receipt.Result != nil || receipt.Confirmed {
			t.Errorf("entry %d has the result %q: %v", receipt.Index, receipt.Result, err)
		}
		user.Close()
		if err := <-closed; !onlyUnknown(err) {
			t.Errorf("at Close, a call that waited got %v", err)
		}
	})
}
