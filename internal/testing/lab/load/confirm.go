package load

import (
	"bytes"
	"time"

	"tally/client"
	"tally/internal/testing/lab/record"
	"tally/verify"
)

// confirmEvery is how many commands there are to each that asks for its result to be confirmed.
const confirmEvery = 64

// mostConnections leaves room for the lab's other files under a common limit of 20,000.
const mostConnections = 19_000

// asksToConfirm picks those commands. A client whose confirmation is late opens a second connection to each voter,
// so in a crowd that has no files for that, some clients ask for all.
func asksToConfirm(number uint64, client, clients int) bool {
	asking := min(max(mostConnections/verify.Seats-clients, clients/confirmEvery+1), clients)
	return client < asking && number%uint64(confirmEvery*asking/clients) == 0
}

// confirmed has a command ask for that. Its receipt is recorded as any other, and the wait from there apart.
func (w *Workload) confirmed(command client.Command, finish func(client.Receipt, error)) (client.Command, func(client.Receipt, error)) {
	var first *client.Receipt
	var at time.Duration
	command.Confirm, command.OnReceipt = true, func(receipt client.Receipt) {
		first, at = &receipt, w.clock.now()
		finish(receipt, nil)
	}
	return command, func(receipt client.Receipt, err error) {
		if first == nil {
			finish(receipt, err)
			return
		}
		if err == nil && !bytes.Equal(first.Result, receipt.Result) {
			w.fail(record.NeverWrong, "the receipt of entry %d has another result than two voters agree on", receipt.Index)
		}
		w.mu.Lock()
		defer w.mu.Unlock()
		switch {
		case at < w.rec.Warmup:
		case err == nil:
			w.rec.ConfirmWait.Add(w.clock.now() - at)
		default:
			w.rec.ConfirmWait.Never++
		}
	}
}
