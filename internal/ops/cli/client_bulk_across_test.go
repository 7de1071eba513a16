package cli_test

import (
	"context"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"tally/client"
	"tally/internal/ops/cli"
	"tally/internal/testing/kit/logtest"
)

// payByHandAcrossTheSwitch interrupts a file under rules 1, finishes the upgrade, and pays the last line by hand. It gives the file's command.
// The first and the last line go to account 3, the last with 100.
func payByHandAcrossTheSwitch(t *testing.T, first int, flags ...string) (session, []string) {
	s := startUnswitched(t)
	s.MustRun("open", "1", "--issuing")
	s.MustRun("open", "2", "--count", "2")
	text := transferLine(1, 3, first) + strings.Repeat(transferLine(1, 2, 1), 30_000) + transferLine(1, 3, 100)
	send := append([]string{"bulk", s.write("pay", text), "--connection", s.UserDir("admin"), "--timeout", "1m"}, flags...)
	ctx, interrupt := context.WithCancel(s.Context())
	var running sync.WaitGroup
	running.Go(func() { cli.Main(ctx, send, nil, io.Discard, io.Discard) })
	admin := s.Client("admin")
	balance := func() int64 {
		return logtest.Must(admin.Balance(s.Context(), 3, client.Freshness{Barrier: true})).Balance
	}
	for balance() == 0 {
		time.Sleep(time.Millisecond)
	}
	interrupt()
	running.Wait()
	if s.MustRun("upgrade", "finish"); balance() != int64(first) {
		t.Skip("the machine stalled, and the file was interrupted too late")
	}
	s.MustRun("transfer", "1", "3", "100")
	return s, send
}

func TestAPaymentByHandIsNotTakenForAnEqualLineFromBeforeTheSwitch(t *testing.T) {
	s, send := payByHandAcrossTheSwitch(t, 100, "--new")
	s.MustFail(4, send, "1 of its", "transfer 100 from 1 to 3")
	s.wantBalance(3, 200)
}
