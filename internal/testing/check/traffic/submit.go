package traffic

import (
	"bytes"
	"context"
	"math/rand/v2"
	"time"

	"tally/internal/testing/check/record"
	"tally/internal/testing/check/spec"
)

// command gives data a new id of the given age, and mostly a memo.
func (t *Traffic) command(data []byte, age time.Duration) *record.Command {
	id := spec.ID(time.Now().Add(-age).UnixMilli(), rand.Uint64(), rand.Uint64())
	t.mu.Lock()
	defer t.mu.Unlock()
	t.ids = append(t.ids, id)
	copies := rand.IntN(16)
	if rand.IntN(400) == 0 {
		copies = rand.IntN(2500) // several TLS records, and sometimes more than a small batch
	}
	return &record.Command{ID: id, Data: data, Attachment: bytes.Repeat([]byte(id), copies)}
}

// draw makes a command: mostly one of the ledger's, and sometimes one that is cut short, opaque or old.
func (t *Traffic) draw() (*User, *record.Command) {
	client, c := t.drawCommand()
	data, age := c.Encode(), time.Duration(0)
	if oneIn(60) {
		data = data[:rand.IntN(len(data)-1)+1]
	}
	if oneIn(30) {
		age = rand.N(2 * t.Horizon) // on either side of the forgotten boundary
	}
	command := t.command(data, age)
	if c.Op == spec.OpOpen && c.Account >= firstClaim {
		command.Attachment = bytes.Repeat([]byte(command.ID), 2)[:claimMemoSize+anyOf(-1, 0, 0, 1)]
	}
	command.Opaque = oneIn(30)
	if oneIn(2) {
		command.Checksum = spec.Checksum(command.Entry(client.Name))
	}
	return client, command
}

// submitOne saves a command, and sometimes sends it twice at once, again later, or with a clash.
func (t *Traffic) submitOne(ctx context.Context) {
	client, command := t.draw()
	again := func(after time.Duration, client *User, command *record.Command) {
		t.running.Go(func() {
			if pause(ctx, after) {
				t.mayExpect(ctx, client, command)
				t.save(ctx, client, command)
			}
		})
	}
	switch rand.IntN(40) {
	case 0, 1:
		again(0, client, command)
	case 2, 3:
		again(rand.N(t.Horizon), client, command)
	case 4, 5:
		again(t.Horizon+rand.N(2*t.Horizon), client, command)
	case 6:
		other := *command
		other.Attachment, other.Checksum = []byte("another memo"), 0
		again(anyOf(0, rand.N(2*t.Horizon)), client, &other)
	case 7:
		other := *command
		other.Checksum = 0
		again(anyOf(0, rand.N(t.Horizon)), anyOf(t.Alice, t.Bob), &other)
	}
	t.mayExpect(ctx, client, command)
	call := t.save(ctx, client, command)
	if e := call.Answer.Entry; e != nil {
		t.mu.Lock()
		t.receipts.add(call, 300)
		t.mu.Unlock()
		if c, ok := spec.Decode(command.Data); ok && len(e.Result) > 1 && e.Result[0] == 2 {
			t.note(sent{c, client, e.Index}, spec.Code(e.Result[1]))
		}
	}
}

// mayExpect sometimes has a voter expect a command that is about to be sent, now and then for a user whose command it is not.
func (t *Traffic) mayExpect(ctx context.Context, submitter *User, command *record.Command) {
	if rand.IntN(3) > 0 {
		return
	}
	caller := anyOf(submitter, anyOf(t.Alice, t.Bob, t.Admin))
	t.running.Go(func() {
		// A voter forgets an expectation within two seconds.
		t.Record.Add(caller.framed.Call(ctx, 2*patience, t.anyVoter(), record.Expect, record.Request{Command: command, Submitter: submitter.Name}))
	})
}

// save sends a command to one voter after another until it has a final answer, as spec/formats.md tells a client to.
func (t *Traffic) save(ctx context.Context, client *User, command *record.Command) *record.Call {
	for backoff := 5 * time.Millisecond; ; backoff = min(2*backoff, time.Second) {
		call := t.call(ctx, client, t.anyMachine(), record.Submit, record.Request{Command: command})
		switch call.Code {
		case "":
			if call.Answer.Entry != nil {
				t.saved.Store(call.Answer.Entry.Index + 1)
			}
			return call
		case "out_of_range":
			t.call(ctx, t.Admin, t.anyVoter(), record.Lookup, record.Request{ID: command.ID})
			return call
		case "already_exists":
			return call
		}
		if !pause(ctx, backoff) {
			return call
		}
	}
}
