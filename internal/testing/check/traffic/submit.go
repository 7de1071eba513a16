package traffic

import (
	"bytes"
	"context"
	"math"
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

func anyAccount() uint64 {
	if rand.IntN(20) == 0 {
		return unopened + rand.Uint64N(laterOpens)
	}
	return anyOf[uint64](ofAlice, ofBob) + rand.Uint64N(accountsEach)
}

// draw makes a command. Balances are small, so that the order of transfers decides which are overdrafts.
func (t *Traffic) draw() (*User, *record.Command) {
	client, from := t.Alice, ofAlice+rand.Uint64N(accountsEach)
	if rand.IntN(2) == 0 {
		client, from = t.Bob, from-ofAlice+ofBob
	}
	data, opaque, age := spec.Transfer(from, anyAccount(), rand.Int64N(700)), false, time.Duration(0)
	switch rand.IntN(60) {
	case 0:
		data = spec.Transfer(anyAccount(), anyAccount(), 5) // perhaps another's money
	case 1:
		data = spec.Open(unopened+rand.Uint64N(laterOpens), 1, rand.IntN(8) == 0, from, rand.Int64N(3), "")
	case 2:
		client, data = t.Admin, spec.Transfer(issuing, anyAccount(), 20)
	case 3:
		client, data = t.Admin, spec.Transfer(vault, issuing, math.MaxInt64/3)
	case 4:
		data = data[:rand.IntN(len(data)-1)+1]
	case 5, 6:
		opaque = true
	case 7, 8:
		age = rand.N(2 * t.Horizon) // on either side of the forgotten boundary
	}
	command := t.command(data, age)
	command.Opaque = opaque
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
		other.Attachment = []byte("another memo")
		again(anyOf(0, rand.N(2*t.Horizon)), client, &other)
	case 7:
		again(anyOf(0, rand.N(t.Horizon)), anyOf(t.Alice, t.Bob), command)
	}
	t.mayExpect(ctx, client, command)
	t.save(ctx, client, command)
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

// save sends a command to one voter after another until it has a final answer, as docs/formats.md tells a client to.
func (t *Traffic) save(ctx context.Context, client *User, command *record.Command) *record.Call {
	for backoff := 5 * time.Millisecond; ; backoff = min(2*backoff, time.Second) {
		call := t.call(ctx, client, t.anyVoter(), record.Submit, record.Request{Command: command})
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
