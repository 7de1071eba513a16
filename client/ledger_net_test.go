package client_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"tally/client"
	"tally/internal/testing/kit/logtest"
	"tally/ledger"
)

// framesOf cuts a cycle's file into its first line and its frames.
func framesOf(file []byte) [][]byte {
	frames := [][]byte{file[:bytes.IndexByte(file, '\n')+1]}
	for rest := file[len(frames[0]):]; len(rest) > 0; rest = rest[len(frames[len(frames)-1]):] {
		frames = append(frames, rest[:5+binary.BigEndian.Uint32(rest[1:])])
	}
	return frames
}

func TestACyclesFileProvesItsPositionsAndNoOthers(t *testing.T) {
	b := startBank(t)
	b.book(b.admin, ledger.Open{Account: 1000, Count: 20_000, Asset: "OTHER"}, "") // So the members' accounts are on a later page.
	for _, asset := range []string{"C", "EUR"} {
		first := map[string]uint64{"C": 100, "EUR": 200}[asset]
		b.book(b.admin, ledger.Open{Account: first, Asset: asset, Issuing: true}, "")
		b.book(b.admin, ledger.Open{Account: first + 1, Asset: asset, Owner: "alice", From: first, Amount: 1000}, "")
		b.book(b.admin, ledger.Open{Account: first + 2, Asset: asset, Owner: "bob"}, "")
	}
	b.book(b.alice, ledger.Transfer{From: 101, To: 102, Amount: 500}, "before the cycle")
	named := func(text string, c ledger.Command) ledger.Referenced {
		return ledger.Referenced{Reference: ledger.Reference{Text: text}, Command: c}
	}
	since := b.book(b.alice, named("paid", ledger.Transfer{From: 101, To: 102, Amount: 100}), "a secret")
	b.book(b.bob, ledger.Return{Payment: ledger.Payment{Submitter: "alice", Reference: ledger.Reference{Text: "paid"}, From: 101, To: 102, Amount: 100}, Amount: 10}, "")
	b.book(b.alice, named("held", ledger.Hold{From: 101, To: 102, Amount: 50, Timeout: time.Hour}), "")
	b.book(b.alice, ledger.Post{Hold: ledger.HoldID{Reference: "held"}, Amount: 20}, "")
	b.book(b.alice, ledger.Legs{{From: 101, To: 102, Amount: 3}, {From: 101, To: 100, Amount: 40}, {From: 201, To: 202, Amount: 7}}, "")
	logtest.Must(b.alice.Book(b.Context(), ledger.Transfer{From: 101, To: 102, Amount: 9999}, "refused"))
	until := b.book(b.alice, ledger.Transfer{From: 101, To: 102, Amount: 1}, "after the cycle")

	var file bytes.Buffer
	query := client.NetQuery{Asset: "C", SettleIn: new("EUR"), Since: &client.Point{Index: since}, Until: &client.Point{Index: until}, Proof: &file}
	cycle := logtest.Must(b.admin.NetInParts(b.Context(), query, 2))
	if got := fmt.Sprint(cycle.Positions, cycle.Legs); got != "[{alice -113 4} {bob 113 4}] [{201 202 113 bob EUR} {102 101 113 alice C}]" {
		t.Errorf("the cycle is %s", got)
	}
	check := func(frames ...[]byte) (client.NetCycle, error) {
		return client.CheckCycle(b.Genesis, bytes.NewReader(slices.Concat(frames...)))
	}
	if got, err := check(file.Bytes()); err != nil || !reflect.DeepEqual(got, cycle) || bytes.Contains(file.Bytes(), []byte("a secret")) {
		t.Fatalf("its file has a memo, or gives %+v: %v", got, err)
	}
	frames := framesOf(file.Bytes())
	for i, frame := range frames {
		if got, err := check(slices.Concat(frames[:i], frames[i+1:])...); err == nil {
			t.Errorf("without its part %d it gives %+v", i, got)
		}
		if got, err := check(slices.Concat(frames[:i+1], frames[i:])...); err == nil && !reflect.DeepEqual(got, cycle) {
			t.Errorf("with its part %d twice it gives %+v", i, got)
		}
		if got, err := check(slices.Concat(frames[:i], [][]byte{frame[:len(frame)-1]})...); err == nil {
			t.Errorf("cut short in its part %d it gives %+v", i, got)
		}
		for at := 0; at < len(frame); at += 1 + len(frame)/20 {
			frame[at] ^= 1
			if got, err := check(frames...); err == nil && !reflect.DeepEqual(got, cycle) {
				t.Errorf("with byte %d of its part %d changed it gives %+v", at, i, got)
			}
			frame[at] ^= 1
		}
	}
	for old, edited := range map[string]string{`"settle_in":"EUR"`: `"settle_in":"USD"`, `"asset":"C"`: `"asset":"D"`} {
		if got, err := check(bytes.Replace(file.Bytes(), []byte(old), []byte(edited), 1)); !errors.Is(err, client.ErrUnverified) || !strings.Contains(err.Error(), "changed") {
			t.Errorf("with %s it gives %+v: %v", edited, got, err)
		}
	}
	head := slices.IndexFunc(frames, func(frame []byte) bool { return frame[0] == 'h' })
	question := frames[head][5 : len(frames[head])-sha256.Size]
	frames[0], frames[head] = []byte("tally cycle 1\n"), append(binary.BigEndian.AppendUint32([]byte{'h'}, uint32(len(question))), question...)
	if got, err := check(frames...); err != nil || !reflect.DeepEqual(got, cycle) {
		t.Errorf("in the first format it gives %+v: %v", got, err)
	}
	if _, err := b.alice.Net(b.Context(), query); !errors.Is(err, client.ErrDenied) {
		t.Errorf("a member nets the cycle: %v", err)
	}
}
