package framed

import (
	"bytes"
	"context"
	"slices"
	"testing"

	"tally/internal/testing/check/record"
)

func waitingFor(numbers ...uint64) *conn {
	k := &conn{waiting: map[uint64]*pending{}}
	for _, n := range numbers {
		k.waiting[n] = &pending{record.Call{Method: record.GetBalance, Request: record.Request{Command: &record.Command{}}}, make(chan struct{})}
	}
	return k
}

func TestEachOutcomeGoesToItsCommand(t *testing.T) {
	k := waitingFor(1, 2, 3)
	saved, clashed := k.waiting[2], k.waiting[1]
	frame := message{}.
		withBytes(1, message{}.withNumber(1, 2).withNumber(4, 70).withBytes(6, bytes.Repeat([]byte{9}, 64))).
		withBytes(1, message{}.withNumber(1, 1).withNumber(2, 4))
	if err := k.take(frame, &submits{}); err != nil {
		t.Fatal(err)
	}
	if e := saved.call.Answer.Entry; e == nil || e.Index != 70 || len(e.Proof) != 2 || clashed.call.Code != "already_exists" || len(k.waiting) != 1 {
		t.Errorf("got %+v and %+v, with %d waiting", saved.call, clashed.call, len(k.waiting))
	}
}

func TestAnExpectedLeafIsNumberedApartAndOwedNoAnswer(t *testing.T) {
	k := waitingFor(1, expected+1, expected+2)
	told := k.waiting[expected+1]
	frame := message{}.withBytes(1, message{}.withNumber(1, 1).withNumber(4, 70).withFlag(7, true)).withNumber(5, seats)
	if err := k.take(frame, &submits{}); err != nil {
		t.Fatal(err)
	}
	if e := told.call.Answer.Entry; e == nil || e.Index != 70 || k.waiting[1] == nil || k.owed() != 1 {
		t.Errorf("got %+v, with %d owed", told.call, k.owed())
	}
	if k.take(frame, &submits{}) == nil {
		t.Error("a second answer for one leaf went unnoticed")
	}
}

func TestALeaderWithNoSeatIsABreach(t *testing.T) {
	if waitingFor().take(message{}.withNumber(5, seats+1), &submits{}) == nil {
		t.Error("it went unnoticed")
	}
}

func TestASecondAnswerIsABreach(t *testing.T) {
	for speak, frame := range map[protocol][]byte{
		&submits{}: message{}.withBytes(1, message{}.withNumber(1, 5)),
		reads{}:    slices.Concat(be.AppendUint64(nil, 5), make([]byte, 4)),
	} {
		k := waitingFor(5)
		if first, second := k.take(frame, speak), k.take(frame, speak); first != nil || second == nil {
			t.Errorf("%T gave %v, and then %v", speak, first, second)
		}
	}
}

func TestOnlyAnOpenConnectionOwesAnswers(t *testing.T) {
	k := waitingFor(0)
	k.ctx = t.Context()
	c := Client{conns: map[route]*conn{{}: k}}
	if c.Unanswered() == nil {
		t.Error("an unanswered call went unnoticed")
	}
	k.ctx, k.close = context.WithCancelCause(k.ctx)
	c.Close()
	if err := c.Unanswered(); err != nil {
		t.Error(err)
	}
}
