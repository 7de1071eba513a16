package conformance_test

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/proofpb"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

// nearMisses changes a valid vector in each of its fields, or else in each of its bytes.
func nearMisses(v vector) (misses []vector) {
	add := func(what string, proof []byte) {
		miss := vector{check: v.check, name: v.name + ", with a change to " + what}
		miss.Proof = proof
		misses = append(misses, miss)
	}
	if messages[v.Type] == nil {
		for at := range v.Proof {
			add(fmt.Sprint("byte ", at), flipped(v.Proof, at))
		}
		if v.Type == "consistency" {
			misses = append(misses, vector{check: v.with(func(c *check) { c.OldSize = c.Size + 1 }), name: v.name + ", from a longer log"})
		}
		add("its length", append(slices.Clone(v.Proof), make([]byte, len(verify.Hash{}))...))
		return misses
	}
	switch m := v.message().(type) {
	case *tallyv1.RowProof:
		m.Path = append(m.Path, make([]byte, len(verify.Hash{}))...)
		add("the length of its path", encode(m))
	case *tallyv1.TailResponse:
		m.Frontier = nil
		add("the length of its frontier", encode(m))
	}
	for i, f := range fieldsOf(v.message()) {
		if v.Type == "barrier" && f.path == "leaves" {
			continue // Nobody signs that size, and a path fits several.
		}
		for _, change := range []func(field){field.nudge, field.stretch} {
			m := v.message()
			change(fieldsOf(m)[i])
			add(f.path, encode(m))
		}
	}
	return misses
}

func TestEveryNearMissOfAValidProofIsRefused(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, d *driver) {
		for _, v := range published(t) {
			// The neighbours of an unused slot are unused too.
			if v.valid && v.text == "" && v.name != "a slot that was never used" {
				d.judge(nearMisses(v))
			}
		}
	})
}

// forger holds the voters' keys, so that each of its lies is well signed and breaks only one rule.
type forger struct{ *logtest.Log }

func newForger() forger {
	l := logtest.New("near misses")
	l.Fill(3)
	l.Readmit(1)
	l.Fill(2)
	return forger{l}
}

func (f forger) check(kind string, proof []byte) check {
	c := check{Type: kind, Genesis: string(logtest.Must(json.Marshal(f.Genesis))), Proof: proof}
	for _, handover := range f.Handovers {
		c.Handovers = append(c.Handovers, handover.Append(nil))
	}
	return c
}

func (f forger) receiptUnder(index uint64, c verify.Certificate) check {
	return f.check("receipt", receiptOf(f.Entries[index], index, f.Tree.Inclusion(index, c.Size), string(c.Note())))
}

func (f forger) receipt(e verify.Entry) check {
	f.Append(e)
	return f.receiptUnder(f.Tail.Size-1, f.Certificate())
}

// certified signs the log at a size, and changes its tail first.
func (f forger) certified(size uint64, change func(*verify.Tail)) check {
	tail := f.Tail
	tail.Size, tail.Root = size, f.Tree.Frontier(size).Root()
	change(&tail)
	return f.receiptUnder(0, f.Certify(tail, 0, 1))
}

// handover gives a receipt under the certificate that hands over to a changed membership.
func (f forger) handover(change func(*verify.Membership)) check {
	next := f.Next(0)
	change(&next)
	f.Tree.PushHash(next.Entry().Leaf())
	f.Tail.Size, f.Tail.Root = f.Tree.Size(), f.Tree.Frontier(f.Tree.Size()).Root()
	c := f.Certify(f.Tail, 0, 1)
	f.Handovers = append(f.Handovers, verify.Handover{Membership: next, Certificate: c, Proof: f.Tree.Inclusion(c.Size-1, c.Size)})
	return f.receiptUnder(0, c)
}

// state has two seats log a state hash, so many entries after its checkpoint.
func (f forger) state(after uint64, kind verify.Kind, seats ...string) check {
	layout := new(verify.Layout)
	layout.Facts.Rows = 1 // as in any state after the switch
	proof := verify.StateProof{State: verify.State{Size: f.Tail.Size - after, Machine: layout.Hash()}, Layout: layout}
	for i, seat := range seats {
		proof.Witnesses[i] = verify.Witness{Seat: seat, Index: f.Tail.Size}
		f.Append(verify.Entry{Kind: kind, Submitter: seat, Command: verify.Claim{Size: proof.State.Size, Hash: proof.State.Hash()}.Append(nil)})
	}
	for i := range proof.Witnesses {
		proof.Witnesses[i].Proof = f.Receipt(proof.Witnesses[i].Index).Proof
	}
	proof.Certificate = f.Certificate()
	return f.check("state", encode(proofpb.FromState(proof)))
}

func (f forger) attestation(epoch verify.Epoch, spans int) check {
	f.Membership.Epoch = epoch
	return f.check("attestation", f.Attest(verify.Statement{Size: f.Tail.Size, Spans: make([]verify.Span, spans)}).Encode())
}

// unusedRow proves a slot under an attestation at a size, whose one span starts at an index, over a state hash at size 5.
func (f forger) unusedRow(size, from uint64) check {
	state := f.state(1, verify.KindStateHash, "a", "b")
	c := f.check("row", encode(proofpb.FromRow(verify.RowProof{Table: "accounts"})))
	c.State, c.Attestation = state.Proof, f.Attest(verify.Statement{Size: size, Spans: []verify.Span{{From: from}}}).Encode()
	return c
}

func (c check) with(change func(*check)) check {
	change(&c)
	return c
}

func (c check) withLastHandover(change func(*verify.Handover)) check {
	last := &c.Handovers[len(c.Handovers)-1]
	handover := logtest.Must(verify.ParseHandover(*last))
	change(&handover)
	*last = handover.Append(nil)
	return c
}

// barrier logs the nonce of a challenge, at an offset in an entry of a kind.
func (f forger) barrier(kind verify.Kind, offset int) check {
	challenge := []byte("sixteen letters!")
	root := sha256.Sum256(append([]byte{0}, challenge...))
	e := verify.Entry{Kind: kind, Command: make([]byte, 2*verify.NonceSize)}
	copy(e.Command[offset:], root[:verify.NonceSize])
	saved := f.receipt(e).message().(*tallyv1.SubmitResponse)
	c := f.check("barrier", encode(&tallyv1.BarrierResponse{Entry: saved.GetEntry(), Certificate: saved.GetCertificate(), Leaves: 1}))
	c.Challenge = challenge
	return c
}

func TestWhatIsWellSignedAndBreaksOneRuleIsRefused(t *testing.T) {
	type membership = *verify.Membership
	f := newForger
	sized := func(name, payload int) verify.Entry {
		return verify.Entry{Kind: verify.KindOpaque, Submitter: strings.Repeat("n", name), Command: []byte{1}, Attachment: make([]byte, payload-1)}
	}
	var vectors []vector
	add := func(valid bool, name string, c check) { vectors = append(vectors, vector{c, name, valid, ""}) }
	add(true, "a certificate at the start of its epoch", f().certified(4, func(*verify.Tail) {}))
	add(true, "the largest numbers", f().certified(4, func(t *verify.Tail) { t.Term, t.Slot, t.Time, t.Forgotten = 1<<64-1, 1<<53+1, 1<<63-1, -1<<63 }))
	add(false, "a certificate before its epoch", f().certified(3, func(t *verify.Tail) { t.Time = 0 }))
	add(false, "a certificate of a later epoch", f().certified(4, func(t *verify.Tail) { t.Epoch++ }))
	add(false, "an epoch that wraps to the true one", f().certified(4, func(t *verify.Tail) { t.Epoch += 1 << 32 }))
	add(false, "a certificate of another cluster", f().certified(4, func(t *verify.Tail) { t.Cluster[0]++ }))
	add(true, "the largest entry", f().receipt(sized(verify.MaxName, verify.MaxPayload)))
	add(true, "a seat that moves", f().handover(func(m membership) { m.Seats[0].Address = "elsewhere:1" }))
	add(false, "a skipped epoch", f().handover(func(m membership) { m.Epoch++ }))
	add(false, "a renamed seat", f().handover(func(m membership) { m.Seats[0].Name = "z" }))
	add(false, "a new key in the old generation", f().handover(func(m membership) { m.Seats[0].Generation-- }))
	add(false, "a new generation with the old key", f().handover(func(m membership) { m.Seats[2].Generation++ }))
	add(false, "a move with no new key", f().handover(func(m membership) { m.Seats[2].Address = "elsewhere:1" }))
	add(false, "a shared key", f().handover(func(m membership) { m.Seats[0].Key = m.Seats[2].Key }))
	add(false, "a shared identity", f().handover(func(m membership) { m.Seats[0].Identity = m.Seats[2].Identity }))
	add(false, "a key of zeros", f().handover(func(m membership) { m.Seats[0].Key = verify.PublicKey{} }))
	add(false, "no address", f().handover(func(m membership) { m.Seats[0].Address = "" }))
	add(false, "an identity of 66 bytes", f().handover(func(m membership) { m.Seats[0].Identity = strings.Repeat("é", 33) }))
	add(false, "an identity that is not UTF-8", f().handover(func(m membership) { m.Seats[0].Identity = "\xff" }))
	add(false, "a handover by one seat twice", f().handover(func(membership) {}).withLastHandover(func(h *verify.Handover) {
		h.Certificate.Signatures[1] = h.Certificate.Signatures[0]
	}))
	add(false, "a handover under the one before", f().handover(func(membership) {}).withLastHandover(func(h *verify.Handover) {
		h.Certificate = f().Handovers[0].Certificate
	}))
	add(true, "spans that reach the state hash", f().unusedRow(5, 5))
	add(false, "spans that start after the state hash", f().unusedRow(7, 6))
	add(false, "an attestation before the state hash", f().unusedRow(4, 4))
	add(false, "a state with its layout left out", f().unusedRow(5, 5).with(func(c *check) {
		state := check{Type: "state", Proof: c.State}.message().(*tallyv1.StateProof)
		state.Layout = nil
		c.State = encode(state)
	}))
	for field, value := range map[string]string{`"version":1`: `"version":2`, `"epoch":0`: `"epoch":1`} {
		add(false, "a genesis with "+value, f().check("cluster", nil).with(func(c *check) { c.Genesis = strings.Replace(c.Genesis, field, value, 1) }))
	}
	add(true, "two witnesses", f().state(1, verify.KindStateHash, "a", "b"))
	add(false, "one witness twice", f().state(1, verify.KindStateHash, "a", "a"))
	add(false, "a witness with no seat", f().state(1, verify.KindStateHash, "a", "alice"))
	add(false, "a witness at the checkpoint", f().state(0, verify.KindStateHash, "a", "b"))
	add(false, "clients that are named as seats", f().state(1, verify.KindOpaque, "a", "b"))
	add(true, "the most spans", f().attestation(1, verify.MaxSpans))
	add(false, "a span too many", f().attestation(1, verify.MaxSpans+1))
	add(false, "a retired epoch", f().attestation(0, 1))
	add(false, "a later epoch", f().attestation(2, 1))
	add(true, "the second nonce", f().barrier(verify.KindBarrier, verify.NonceSize))
	add(false, "a nonce across two", f().barrier(verify.KindBarrier, 1))
	add(false, "a nonce in a client's entry", f().barrier(verify.KindOpaque, 0))
	thin := forger{logtest.New("thin").SuccessorOfThin()}
	vectors = append(vectors, vector{thin.check("cluster", nil), "a successor that has lost attachments", true, thin.Genesis.ID().String()})
	inEachLanguage(t, func(_ *testing.T, d *driver) { d.judge(vectors) })
}

func TestEveryByteOfAHandoverAndACertificateCounts(t *testing.T) {
	f := newForger()
	sound, note := f.receiptUnder(0, f.Certificate()), f.Certificate().Note()
	vectors := []vector{{sound, "unchanged", true, ""}}
	for at := range sound.Handovers[0] {
		c := sound
		c.Handovers = [][]byte{flipped(sound.Handovers[0], at)}
		vectors = append(vectors, vector{check: c, name: fmt.Sprint("the handover's byte ", at)})
	}
	for at := range note {
		c := sound
		c.Proof = receiptOf(f.Entries[0], 0, f.Receipt(0).Proof, string(flipped(note, at)))
		vectors = append(vectors, vector{check: c, name: fmt.Sprint("the note's byte ", at)})
	}
	inEachLanguage(t, func(_ *testing.T, d *driver) { d.judge(vectors) })
}
