package client_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"tally/client"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/gen/tallyv1/tallyv1connect"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
)

func rent(text string, date time.Time) ledger.Referenced {
	return ledger.Referenced{Reference: ledger.Reference{Text: text, Date: date}, Command: ledger.Transfer{From: 1, To: 10, Amount: 5}}
}

func TestALearnerCannotPassOffAnOpaqueEntryAsABooking(t *testing.T) {
	b := startBank(t)
	ctx, payment := b.Context(), rent("R", time.Now())
	booked := logtest.Must(b.admin.Book(ctx, payment.Command, ""))
	opaque := client.LedgerCommand(payment, "")
	opaque.Opaque = true
	logged := logtest.Must(b.admin.Submit(ctx, opaque))
	var forged *tallyv1.LookupResponse
	l := &liar{edit: func(m proto.Message) {
		switch m := m.(type) {
		case *tallyv1.LookupResponse:
			m.Entry.Result, forged = booked.Result, m
		case *tallyv1.FindReferenceResponse:
			m.Status, m.Entry, m.Certificate = "booked", forged.GetEntry(), forged.GetCertificate()
		}
	}, refuse: func(method string) error {
		if method == "ProveResult" {
			return errors.New("no proof")
		}
		return nil
	}}
	l.serve(t, b.Cluster, "liar")
	if _, err := readerAt(t, b.Cluster, "admin", l.address).Lookup(ctx, logged.ID, logged.Fresh()); !errors.Is(err, client.ErrUnverified) {
		t.Errorf("the look-up gave %v", err)
	}
	// The kind alone refutes it, with no voter's help.
	settings := func(c *client.Config) {
		noVoters(c)
		c.Unconfirmed = func(string) {}
	}
	if _, err := readerWith(b, "admin", settings, l.address).FindReference(ctx, "", payment.Reference, logged.Fresh()); !errors.Is(err, client.ErrUnverified) {
		t.Errorf("the search for the reference gave %v", err)
	}
}

func TestALearnerCannotPassOffAForgottenBookingOfAReference(t *testing.T) {
	b := startBankWith(t, testcluster.Options{FourthRules: true}) // That version books a forgotten text again.
	b.MustRun("bounds", "references=128")
	now := time.Now()
	b.book(b.admin, rent("RENT", now.AddDate(0, 0, -30)), "")
	var old proto.Message
	l := &liar{edit: func(m proto.Message) {
		if _, is := m.(*tallyv1.FindReferenceResponse); is && old == nil {
			old = proto.Clone(m)
		} else if is {
			proto.Reset(m)
			proto.Merge(m, old)
		}
	}}
	r := readerAt(t, b.Cluster, "admin", l.serve(t, b.Cluster, "liar").address)
	logtest.Must(r.FindReference(b.Context(), "", ledger.Reference{Text: "RENT"}, barrier))
	for i := range 200 {
		b.book(b.admin, rent(fmt.Sprint(i), now.AddDate(0, 0, i/20-29)), "")
	}
	again := b.book(b.admin, rent("RENT", now), "")
	b.Await(func() error { // The voter that is asked may lag.
		found, err := r.FindReference(b.Context(), "", ledger.Reference{Text: "RENT", Date: now}, client.Freshness{})
		if err == nil && found.Index != again {
			t.Fatalf("it gives entry %d, and entry %d booked that date", found.Index, again)
		}
		return err
	})
}

func TestALearnerThatUsesUpAReadsTimeDeniesNothing(t *testing.T) {
	testcluster.Simulate(t, func(t *testing.T) {
		b := startBank(t)
		payment := rent("R", time.Now())
		booked := b.book(b.admin, payment, "")
		for i, fresh := range []client.Freshness{barrier, {MinIndex: booked + 1}} {
			ctx, expire := context.WithCancel(b.Context())
			denied := make(chan struct{})
			l := &liar{edit: denyEverything, refuse: func(method string) error {
				select {
				case <-denied:
					expire() // It is being asked for handovers, before any voter has answered.
				default:
					if method == "FindReference" {
						close(denied)
					}
				}
				return nil
			}}
			r := readerAt(t, b.Cluster, "admin", l.serve(t, b.Cluster, fmt.Sprint("liar-", i)).address)
			logtest.Must(r.Certificate(ctx, barrier)) // so that it needs no handovers before the denial
			if _, err := r.FindReference(ctx, "", payment.Reference, fresh); errors.Is(err, client.ErrNotFound) {
				t.Errorf("under %+v: %v", fresh, err)
			}
			expire()
		}
	})
}

func TestAReferenceFoundWithNoDateTakesTwoVoters(t *testing.T) {
	b := startBankWith(t, testcluster.Options{FourthRules: true}) // That version books a forgotten text again.
	b.MustRun("bounds", "references=128")
	now := time.Now()
	first := b.book(b.admin, rent("RENT", now.AddDate(0, 0, -30)), "")
	for i := range 200 {
		b.book(b.admin, rent(fmt.Sprint(i), now.AddDate(0, 0, i/20-29)), "")
	}
	again := b.book(b.admin, rent("RENT", now), "")
	l := new(liar)
	l.heed = func(_ protoreflect.Message, m proto.Message) error {
		found, is := m.(*tallyv1.FindReferenceResponse)
		if !is {
			return nil
		}
		old, err := tallyv1connect.NewLogServiceClient(l.upstream).ProveResult(b.Context(), &tallyv1.ProveResultRequest{Index: first, Attachment: true, Attest: true})
		found.Entry, found.Certificate, found.State, found.Attestation = old.GetEntry(), old.GetCertificate(), old.GetState(), old.GetAttestation()
		return err
	}
	r, undated := readerAt(t, b.Cluster, "admin", l.serve(t, b.Cluster, "liar").address), ledger.Reference{Text: "RENT"}
	for _, fresh := range []client.Freshness{barrier, {MinIndex: again + 1}} {
		if found, err := r.FindReference(b.Context(), "", undated, fresh); err != nil || found.Index != again {
			t.Errorf("under %+v it gives entry %d, not %d: %v", fresh, found.Index, again, err)
		}
	}
}

func TestAnEmptyReferenceIsRefusedBeforeAnyNodeCanAnswerIt(t *testing.T) {
	b := startBank(t)
	r := readerWith(b, "alice", amongLearners(), "")
	if _, err := r.FindReference(b.Context(), "", ledger.Reference{}, client.Freshness{}); !errors.Is(err, client.ErrInvalid) {
		t.Error(err)
	}
}
