package client

import (
	"context"
	"errors"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/base/wire"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

func flatten(list []verify.Hash) (separate [][]byte, joined []byte) {
	for _, h := range list {
		separate, joined = append(separate, h[:]), append(joined, h[:]...)
	}
	return separate, joined
}

// waiting is a client with no network that has sent the entry at index 3 of a log.
type waiting struct {
	*Client
	conn     *conn
	receipts []Receipt
}

func newWaiting(log *logtest.Log) *waiting {
	c := &Client{Reader: &Reader{trust: logtest.Must(NewTrust(log.Genesis))}, router: newRouter(1), timer: time.NewTimer(time.Hour)}
	w := &waiting{Client: c, conn: &conn{route: c.router.routes[0]}}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.cancel()
	c.router.connected(w.conn.route, time.Now())
	entry := log.Entries[3]
	k := &call{ctx: context.Background(), id: entry.ID, leaf: entry.Leaf(), done: func(r Receipt, err error) {
		if err == nil {
			w.receipts = append(w.receipts, r)
		}
	}}
	_ = c.router.submit(k, time.Now())
	return w
}

func receiptResponse(log *logtest.Log, index uint64, c verify.Certificate) *tallyv1.SubmitStreamResponse {
	_, proof := flatten(log.Tree.Inclusion(index, c.Size))
	response := &tallyv1.SubmitStreamResponse{Certificate: c.Append(nil), Outcomes: []*tallyv1.Outcome{{Index: index, Proof: proof}}}
	for _, h := range log.Handovers {
		response.Handovers = append(response.Handovers, h.Append(nil))
	}
	return response
}

func TestOnlyATrueReceiptIsAccepted(t *testing.T) {
	log, other := logtest.New("ours"), logtest.New("theirs")
	old := log.Fill(5).Certificate
	other.Fill(5)
	retired := log.Fork()
	log.Readmit(0)
	log.Readmit(1)
	log.Fill(3)
	retired.Fill(9)
	honest := func() *tallyv1.SubmitStreamResponse { return receiptResponse(log, 3, log.Certificate()) }
	change := func(f func(*tallyv1.SubmitStreamResponse)) *tallyv1.SubmitStreamResponse {
		r := honest()
		f(r)
		return r
	}
	w := newWaiting(log)
	twice := change(func(r *tallyv1.SubmitStreamResponse) { r.Outcomes = append(r.Outcomes, r.GetOutcomes()[0]) })
	if err := w.receive(w.conn, twice); err != nil || len(w.receipts) != 1 || w.receipts[0].Index != 3 {
		t.Fatalf("a true receipt gives %v, %v", w.receipts, err)
	}
	for name, response := range map[string]*tallyv1.SubmitStreamResponse{
		"another entry's":     receiptResponse(log, 2, log.Certificate()),
		"another cluster's":   receiptResponse(other, 3, other.Certificate()),
		"one signer twice":    receiptResponse(log, 3, log.Certify(log.Tail, 1, 1)),
		"a retired epoch's":   receiptResponse(log, 3, old),
		"another index":       change(func(r *tallyv1.SubmitStreamResponse) { r.Outcomes[0].Index++ }),
		"a flipped proof":     change(func(r *tallyv1.SubmitStreamResponse) { r.Outcomes[0].Proof[5] ^= 1 }),
		"a short proof":       change(func(r *tallyv1.SubmitStreamResponse) { r.Outcomes[0].Proof = r.GetOutcomes()[0].GetProof()[1:] }),
		"an unsent command's": change(func(r *tallyv1.SubmitStreamResponse) { r.Outcomes[0].Sequence++ }),
		"no certificate":      change(func(r *tallyv1.SubmitStreamResponse) { r.Certificate = nil }),
		"no handovers":        change(func(r *tallyv1.SubmitStreamResponse) { r.Handovers = nil }),
		"a skipped handover":  change(func(r *tallyv1.SubmitStreamResponse) { r.Handovers = r.GetHandovers()[1:] }),
		"retired voters'": change(func(r *tallyv1.SubmitStreamResponse) {
			forged := receiptResponse(retired, 3, retired.Certificate())
			r.Certificate, r.Outcomes = forged.GetCertificate(), forged.GetOutcomes()
		}),
	} {
		w := newWaiting(log)
		_ = w.receive(w.conn, response) // it ends the connection, or has the command sent again
		if len(w.receipts) > 0 || w.router.pending != 1 {
			t.Errorf("%s: %d receipts, and %d commands still pending", name, len(w.receipts), w.router.pending)
		}
	}
}

func TestAJointProofGivesAllItsReceiptsOrNone(t *testing.T) {
	log := logtest.New("joint")
	c := log.Fill(7).Certificate
	receive := func(spoil func(*tallyv1.SubmitStreamResponse)) ([]Receipt, error) {
		w := newWaiting(log)
		w.router.maxPending = 2
		first := w.conn.route.flights[0].call
		_ = w.router.submit(&call{ctx: t.Context(), leaf: log.Entries[5].Leaf(), done: first.done}, time.Now())
		response := &tallyv1.SubmitStreamResponse{Certificate: c.Append(nil), Outcomes: []*tallyv1.Outcome{{Index: 3}, {Sequence: 1, Index: 5}}}
		for from, to := range verify.JointSubtrees([]uint64{3, 5}, c.Size) {
			var subtree verify.Frontier
			for _, e := range log.Entries[from:to] {
				subtree.Push(e.Leaf())
			}
			root := subtree.Root()
			response.JointProof = append(response.JointProof, root[:]...)
		}
		spoil(response)
		err := w.receive(w.conn, response)
		return w.receipts, err
	}
	receipts, err := receive(func(*tallyv1.SubmitStreamResponse) {})
	if err != nil || len(receipts) != 2 || receipts[0].covers() != nil || receipts[1].covers() != nil {
		t.Fatalf("a true proof gives %v, %v", receipts, err)
	}
	for name, spoil := range map[string]func(*tallyv1.SubmitStreamResponse){
		"no proof":        func(r *tallyv1.SubmitStreamResponse) { r.JointProof = nil },
		"a flipped proof": func(r *tallyv1.SubmitStreamResponse) { r.JointProof[40] ^= 1 },
		"a ragged proof":  func(r *tallyv1.SubmitStreamResponse) { r.JointProof = append(r.JointProof, 0) },
		"swapped entries": func(r *tallyv1.SubmitStreamResponse) { r.Outcomes[0].Sequence, r.Outcomes[1].Sequence = 1, 0 },
		"one index twice": func(r *tallyv1.SubmitStreamResponse) { r.Outcomes[1].Index = 3 },
	} {
		if receipts, err := receive(spoil); err == nil || len(receipts) > 0 {
			t.Errorf("%s gives %d receipts, and %v", name, len(receipts), err)
		}
	}
}

func TestACheckedCertificateIsSharedUntilItsMembershipEnds(t *testing.T) {
	log := logtest.New("shared")
	certificate := log.Fill(2).Certificate
	trust := logtest.Must(NewTrust(log.Genesis))
	if first, second := logtest.Must(trust.check(certificate)), logtest.Must(trust.check(certificate)); first != second {
		t.Error("the certificate was checked twice")
	}
	forged := certificate
	forged.Signatures[1].Bytes[0] ^= 1
	if _, err := trust.check(forged); !errors.Is(err, verify.ErrSignature) {
		t.Errorf("a checked tail with a bad signature: %v", err)
	}
	log.Readmit(0)
	if err := trust.Advance(log.Handovers...); err != nil {
		t.Fatal(err)
	}
	if _, err := trust.check(certificate); !errors.Is(err, verify.ErrOldEpoch) {
		t.Errorf("after the handover: %v", err)
	}
}

func FuzzSubmitResponse(f *testing.F) {
	log := logtest.New("fuzz")
	log.Fill(5)
	log.Readmit(2)
	f.Add(logtest.Must(proto.Marshal(receiptResponse(log, 3, log.Certificate()))))
	f.Fuzz(func(t *testing.T, raw []byte) {
		var response tallyv1.SubmitStreamResponse
		if proto.Unmarshal(raw, &response) != nil {
			return
		}
		for _, o := range response.GetOutcomes() {
			if o.GetRefusal() == tallyv1.Refusal_REFUSAL_UNKNOWN {
				return // the look-up would need a network
			}
		}
		w := newWaiting(log)
		_ = w.receive(w.conn, &response)
		if len(w.receipts) > 1 || len(w.receipts) == 1 && w.receipts[0].Index != 3 {
			t.Errorf("accepted %+v", w.receipts)
		}
	})
}

func FuzzTailBatch(f *testing.F) {
	log := logtest.New("fuzz")
	c := log.Fill(20).Certificate
	batch := func(from, to uint64) *tallyv1.TailResponse {
		response := &tallyv1.TailResponse{PackedEntries: logtest.Must(verify.NewRun(log.Entries[from:to]...)).Bytes()}
		for range to - from {
			(*wire.Writer)(&response.PackedResults).Bytes(nil)
		}
		response.Frontier, _ = flatten(log.Tree.Frontier(from).Peaks())
		response.Proof, _ = flatten(log.Tree.Consistency(to, c.Size))
		return response
	}
	if _, err := checkBatch(batch(5, 9), TailQuery{From: 5}, &c, nil); err != nil {
		f.Fatal(err)
	}
	flipped := batch(5, 9)
	flipped.PackedEntries[3] ^= 1
	for _, response := range []*tallyv1.TailResponse{batch(5, 9), batch(6, 10), batch(3, 7), flipped} {
		f.Add(logtest.Must(proto.Marshal(response)))
	}
	f.Fuzz(func(t *testing.T, raw []byte) {
		var response tallyv1.TailResponse
		if proto.Unmarshal(raw, &response) != nil {
			return
		}
		got, err := checkBatch(&response, TailQuery{From: 5}, &c, nil)
		for i := range got.Entries.Len() {
			if err == nil && got.Entries.Leaf(i) != log.Entries[5+i].Leaf() {
				t.Fatalf("accepted a false entry at index %d", 5+i)
			}
		}
	})
}
