package client_test

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"tally/client"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/testing/kit/logtest"
	"tally/ledger"
)

// nearMisses changes a message in place in each small way, one at a time, and yields the field's name while it is changed.
func nearMisses(m protoreflect.Message, path string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for i := range m.Descriptor().Fields().Len() {
			field := m.Descriptor().Fields().Get(i)
			name, had, old := path+"."+string(field.Name()), m.Has(field), m.Get(field)
			vary := func(value protoreflect.Value, set func(protoreflect.Value)) {
				if inner, is := value.Interface().(protoreflect.Message); is {
					for name := range nearMisses(inner, name) {
						yield(name)
					}
					return
				}
				for _, near := range nearValues(value) {
					set(near)
					yield(name)
				}
				set(value)
			}
			switch {
			case field.IsList() && had:
				for j := range old.List().Len() {
					vary(old.List().Get(j), func(v protoreflect.Value) { old.List().Set(j, v) })
				}
				for skipped := range old.List().Len() {
					shorter := m.NewField(field)
					for j := range old.List().Len() {
						if j != skipped {
							shorter.List().Append(old.List().Get(j))
						}
					}
					saved := proto.Clone(m.Interface())
					m.Set(field, shorter)
					yield(name + " less one")
					m.Set(field, saved.ProtoReflect().Get(field))
				}
			case !field.IsList() && (had || field.Message() == nil):
				vary(old, func(v protoreflect.Value) { m.Set(field, v) })
			}
			saved := proto.Clone(m.Interface())
			if m.Clear(field); had {
				yield(name + " left out")
				m.Set(field, saved.ProtoReflect().Get(field))
			}
		}
	}
}

func nearValues(value protoreflect.Value) (near []protoreflect.Value) {
	add := func(values ...any) {
		for _, v := range values {
			near = append(near, protoreflect.ValueOf(v))
		}
	}
	switch v := value.Interface().(type) {
	case []byte:
		add(append(bytes.Clone(v), 0), v[:len(v)/2])
		// A hash is all of a kind. Anything longer has fields of its own, none of them under four bytes but a few flags.
		for at := 0; at < len(v); at += map[bool]int{true: 32, false: 3}[len(v)%32 == 0 && len(v) != 128] {
			flipped := bytes.Clone(v)
			flipped[at] ^= 1
			add(flipped)
		}
	case string:
		add(v+"0", v[:len(v)/2])
	case protoreflect.EnumNumber:
		add(v+1, v-1)
	case uint64:
		add(v+1, v-1)
	case uint32:
		add(v+1, v-1)
	case int64:
		add(v+1, v-1)
	default:
		add(!value.Bool())
	}
	return near
}

// onlyAttested reports whether an answer has an attestation, and no state hash that has passed an entry too.
func onlyAttested(m proto.Message, index uint64) bool {
	if keyed, is := m.(interface{ GetProof() *tallyv1.KeyProof }); is {
		m = keyed.GetProof()
	}
	based, is := m.(interface {
		GetState() *tallyv1.StateProof
		GetAttestation() []byte
	})
	return is && len(based.GetAttestation()) > 0 && based.GetState().GetSize() <= index
}

// No voter is in reach, so each answer stands or falls by its own proofs. They are of a state that no state hash has passed yet.
func TestNoNearMissOfAnAttestedAnswerIsBelieved(t *testing.T) {
	b := startBank(t)
	ctx, day := b.Context(), time.Now()
	b.book(b.alice, ledger.Mandate{Account: 11, Name: "bob", Limit: 7}, "")
	logtest.Must(b.Client("admin", b.Voters[0]).ProvedBalance(ctx, 11, barrier)) // so that some rows are older than the state hash
	l := new(liar).serve(t, b.Cluster, "liar")
	r := readerWith(b, "admin", noVoters, l.address)

	var booked client.Booking
	var order ledger.Reference
	balance := func(account uint64) func() (any, error) {
		return func() (any, error) {
			got, err := r.Balance(ctx, account, booked.Fresh())
			return fmt.Sprint(got.Account, got.Verified.Index, got.Verified.Root, got.Proved), err
		}
	}
	hold := func(reference func() string) func() (any, error) {
		return func() (any, error) {
			got, at, err := r.Hold(ctx, ledger.HoldID{Reference: reference(), Placer: "alice"}, booked.Fresh())
			return fmt.Sprint(got, at.Index), err
		}
	}
	mandate := func(name string) func() (any, error) {
		return func() (any, error) {
			got, at, err := r.Mandate(ctx, 11, name, booked.Fresh())
			return fmt.Sprint(got, at.Index), err
		}
	}
	entry := func(found client.Found, err error) (any, error) {
		return fmt.Sprintf("%d %v %x %v %t", found.Index, found.Entry, found.Result, found.Stamp, found.Confirmed), err
	}
	for name, read := range map[string]func() (any, error){
		"a changed balance": balance(10), "an older balance": balance(11), "no account": balance(15),
		"a hold": hold(func() string { return order.Text }), "no hold": hold(func() string { return "never" }),
		"a mandate": mandate("bob"), "no mandate": mandate("carol"),
		"entry":     func() (any, error) { return entry(r.Entry(ctx, booked.Index, booked.Fresh())) },
		"reference": func() (any, error) { return entry(r.FindReference(ctx, "alice", order, booked.Fresh())) },
		"lookup": func() (any, error) {
			found, err := r.Lookup(ctx, booked.ID, booked.Fresh())
			return fmt.Sprintf("%d %v %x %v %t", found.Index, found.Leaf, found.Result, found.Stamp, found.Confirmed), err
		},
		"history": func() (any, error) {
			page, err := r.History(ctx, client.HistoryQuery{Account: 10, Limit: 2, Memos: true}, booked.Fresh())
			shown := fmt.Sprint(page.Account, page.Verified.Index)
			for _, m := range page.Movements[:min(1, len(page.Movements))] { // A node may cut a page short.
				shown += fmt.Sprint(m.Index, m.Entry, string(m.Result), m.Step, m.Hidden, m.Time, m.Balance, m.Held, m.Proved)
			}
			return shown, err
		},
	} {
		var captured, served atomic.Pointer[proto.Message] // A request that the reader has given up may still be answered.
		keep := func(to *atomic.Pointer[proto.Message], m proto.Message) { to.Store(new(proto.Clone(m))) }
		var truth any
		var absent error
		for captured.Load() == nil {
			order = ledger.Reference{Text: client.NewID().String(), Date: day}
			booked = logtest.Must(b.alice.Book(ctx, ledger.Referenced{Reference: order, Command: ledger.Hold{From: 10, To: 20, Amount: 1, Timeout: time.Hour}}, "memo"))
			index := booked.Index
			l.lie(func(m proto.Message) {
				if onlyAttested(m, index) {
					keep(&captured, m)
				}
			})
			if truth, absent = read(); absent != nil && !errors.Is(absent, client.ErrNotFound) {
				t.Fatalf("%s: %v", name, absent)
			}
		}
		honest := *captured.Load()
		keep(&served, honest)
		l.lie(func(m proto.Message) {
			if answer := *served.Load(); m.ProtoReflect().Descriptor() == answer.ProtoReflect().Descriptor() {
				proto.Reset(m)
				proto.Merge(m, answer)
			}
		})
		var refused int
		for field := range nearMisses(honest.ProtoReflect(), "") {
			keep(&served, honest)
			switch got, err := read(); {
			case errors.Is(err, client.ErrUnverified), errors.Is(err, client.ErrUnavailable), errors.Is(err, client.ErrUnproved):
				refused++
			case got != truth || (err == nil) != (absent == nil):
				t.Errorf("%s with %s changed: %.300v, %v; the truth is %.300v", name, field, got, err, truth)
			}
		}
		keep(&served, honest)
		if got, err := read(); got != truth || refused < 50 {
			t.Errorf("%s: %d were refused, and the honest answer then gave %v, %v", name, refused, got, err)
		}
	}
}
