package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"tally/internal/api/gen/tallyv1"
	"tally/ledger"
	"tally/machine"
	"tally/verify"
)

// AskLedger puts one of the ledger's queries whose answer has a fixed size. As with [Reader.Query], two voters must agree.
func AskLedger[A ledger.Answers](ctx context.Context, r *Reader, query []byte, fresh Freshness) (none A, _ Verified, _ error) {
	return askLedger(ctx, r, query, fresh, ledger.ParseAnswer[A])
}

func askLedger[A any](ctx context.Context, r *Reader, query []byte, fresh Freshness, parse func([]byte) (A, error)) (none A, _ Verified, _ error) {
	if err := r.requireLedger(); err != nil {
		return none, Verified{}, err
	}
	raw, err := r.Query(ctx, query, fresh)
	if err != nil {
		return none, raw.Verified, err
	}
	answer, err := parse(raw.Data)
	return answer, raw.Verified, unverified(err)
}

// Hold reads a hold. The error is [ErrNotFound] if it has ended, or was never placed.
// A hold is proved. Without the reader role, its absence takes the word of two voters.
func (r *Reader) Hold(ctx context.Context, hold ledger.HoldID, fresh Freshness) (ledger.HoldState, Verified, error) {
	hold.Placer = verify.Owner(hold.Placer)
	request := func(d demand) *tallyv1.GetHoldRequest {
		m := &tallyv1.GetHoldRequest{Freshness: d.atOnce(), HoldReference: hold.Reference, Placer: hold.Placer, Attest: true}
		if hold.Reference == "" {
			m.Hold = &hold.Index
		}
		return m
	}
	return readKeyed(ctx, r, fresh, keyedRead[ledger.HoldState]{
		what: "such hold", query: ledger.HoldQuery(hold),
		call: func(ctx context.Context, n *node, d demand) (*tallyv1.KeyProof, error) {
			response, err := n.ledger.GetHold(ctx, request(d))
			return response.GetProof(), err
		},
		read: func(rows ledger.Rows, at []ledger.Place) (ledger.HoldState, bool, error) {
			named := hold
			named.Placer = cmp.Or(hold.Placer, r.owner())
			return rows.Hold(named, ledger.HoldPlaces{Own: at[0], Older: at[len(at)-1]})
		},
	})
}

// Mandate reads how much a name may still take from an account. The error is [ErrNotFound] if it has no mandate.
// A mandate is proved. Without the reader role, its absence takes the word of two voters.
func (r *Reader) Mandate(ctx context.Context, account uint64, name string, fresh Freshness) (ledger.MandateState, Verified, error) {
	name = cmp.Or(verify.Owner(name), r.owner())
	return readKeyed(ctx, r, fresh, keyedRead[ledger.MandateState]{
		what: "such mandate", query: ledger.MandateQuery(account, name),
		call: func(ctx context.Context, n *node, d demand) (*tallyv1.KeyProof, error) {
			response, err := n.ledger.GetMandate(ctx, &tallyv1.GetMandateRequest{Freshness: d.atOnce(), Account: &account, Name: name, Attest: true})
			return response.GetProof(), err
		},
		read: func(rows ledger.Rows, at []ledger.Place) (ledger.MandateState, bool, error) {
			return rows.Mandate(account, name, at[0])
		},
	})
}

// owner is the name under which the ledger knows the reader.
func (r *Reader) owner() string { return verify.Owner(r.transport.Identity().Name) }

// keyedRead is how to read a hold or a mandate: from its rows, or by its query where no rows can tell.
type keyedRead[A ledger.Answers] struct {
	what  string
	call  func(context.Context, *node, demand) (*tallyv1.KeyProof, error)
	read  func(rows ledger.Rows, at []ledger.Place) (_ A, found bool, _ error) // at has the place of each row, and is not empty
	query []byte
}

type keyed[A ledger.Answers] struct {
	state A
	at    Verified
}

func (k *keyed[A]) verified() *Verified { return &k.at }

func readKeyed[A ledger.Answers](ctx context.Context, r *Reader, fresh Freshness, k keyedRead[A]) (none A, _ Verified, _ error) {
	if err := r.requireLedger(); err != nil {
		return none, Verified{}, err
	}
	byQuery := func(ctx context.Context, n *node, d demand) (reply[keyed[A]], error) {
		raw, err := r.query(k.query)(ctx, n, d)
		a := reply[keyed[A]]{value: keyed[A]{at: raw.value.Verified}, open: raw.open}
		if err == nil && raw.absent != nil {
			a.absent = k.absent(a.value.at)
		} else if err == nil {
			a.value.state, err = ledger.ParseAnswer[A](raw.value.Data)
			err = unverified(err)
		}
		return a, err
	}
	got, err := believe(ctx, r, fresh, func(ctx context.Context, n *node, d demand) (reply[keyed[A]], error) {
		if d.unproved {
			return byQuery(ctx, n, d)
		}
		proof, err := k.call(ctx, n, d)
		if err != nil {
			return reply[keyed[A]]{}, err
		}
		// There is none before rules 4, nor by the reference of a hold that was placed before them, nor of an absence to a client.
		if proof == nil {
			return reply[keyed[A]]{open: &claim{what: "this hold or mandate"}, ofVoters: byQuery}, nil
		}
		return k.check(ctx, r, n, proof, d.Freshness)
	})
	return got.state, got.at, err
}

func (k keyedRead[A]) absent(at Verified) error {
	return fmt.Errorf("%w: there is no %s at verified index %d", ErrNotFound, k.what, at.Index)
}

func (k keyedRead[A]) check(ctx context.Context, r *Reader, n *node, proof *tallyv1.KeyProof, fresh Freshness) (a reply[keyed[A]], _ error) {
	certificate, _, err := r.certify(ctx, n, proof, fresh)
	if err != nil {
		return a, err
	}
	b, err := r.basisOf(ctx, n, proof)
	if err != nil {
		return a, err
	}
	state, err := b.rows()
	if err == nil && (state == nil || len(proof.GetRows()) == 0) {
		err = errors.New("its proof has no state or no row")
	}
	if err != nil {
		return a, unverified(err)
	}
	var places []ledger.Place
	for _, row := range proof.GetRows() {
		places = append(places, ledger.Place{Present: row.GetTable() == ledger.KeyedTable, Slot: machine.Slot(row.GetSlot())})
	}
	rows, _, err := checkRows(proof.GetRows(), state)
	var found bool
	if err == nil {
		a.value.state, found, err = k.read(rows, places)
	}
	if err != nil {
		return a, unverified(err)
	}
	if a.value.at, err = provedAt(state, certificate, fresh); !found {
		a.absent = k.absent(a.value.at)
	}
	return a, err
}
