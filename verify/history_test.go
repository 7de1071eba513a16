package verify_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

// twoChanges has the blocks: 3 entries, seat 1 readmitted, 2 entries, seat 2 readmitted, 4 entries.
func twoChanges() *logtest.Log {
	log := logtest.New("vectors")
	log.Fill(3)
	log.Readmit(0)
	log.Fill(2)
	log.Readmit(1)
	log.Fill(4)
	return log
}

func expect(t *testing.T, name string, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Errorf("%s: got %v, want %v", name, got, want)
	}
}

// signed certifies a tail with given generations of the first two seats.
func signed(tail verify.Tail, first, second verify.Generation) verify.Certificate {
	return verify.Certificate{Tail: tail, Signatures: [2]verify.Signature{
		verify.Sign(tail, 0, logtest.Key(0, first)), verify.Sign(tail, 1, logtest.Key(1, second)),
	}}
}

func TestCertificateNearMisses(t *testing.T) {
	log := twoChanges()
	history, tail := log.History(), log.Tail
	with := func(change func(*verify.Tail)) verify.Tail {
		changed := tail
		change(&changed)
		return changed
	}
	oneKeyTwoSeats, noSuchSeat := log.Certify(tail, 0, 1), log.Certify(tail, 0, 1)
	oneKeyTwoSeats.Signatures[1], noSuchSeat.Signatures[1].Seat = verify.Sign(tail, 1, log.Keys[0]), 3
	for name, c := range map[string]struct {
		certificate verify.Certificate
		want        error
	}{
		"seats 1 and 2":                {log.Certify(tail, 0, 1), nil},
		"seats 3 and 1":                {log.Certify(tail, 2, 0), nil},
		"the last handover's":          {log.Handovers[1].Certificate, nil},
		"one seat twice":               {log.Certify(tail, 2, 2), verify.ErrSignature},
		"one key for two seats":        {oneKeyTwoSeats, verify.ErrSignature},
		"a fourth seat":                {noSuchSeat, verify.ErrSignature},
		"no signatures":                {verify.Certificate{Tail: tail}, verify.ErrSignature},
		"an old generation":            {signed(tail, 1, 0), verify.ErrSignature},
		"a future generation":          {signed(tail, 1, 2), verify.ErrSignature},
		"retired voters, new index":    {signed(with(func(t *verify.Tail) { t.Epoch = 0 }), 0, 0), verify.ErrSignature},
		"new voters, old index":        {log.Certify(with(func(t *verify.Tail) { t.Size = 6 }), 0, 1), verify.ErrSignature},
		"a true one of an old epoch":   {log.Blocks[2].Certificate, verify.ErrOldEpoch},
		"an earlier handover's":        {log.Handovers[0].Certificate, verify.ErrOldEpoch},
		"a rival of the handover's":    {signed(with(func(t *verify.Tail) { t.Epoch, t.Size = 1, 7 }), 1, 0), verify.ErrOldEpoch},
		"a later epoch":                {log.Certify(with(func(t *verify.Tail) { t.Epoch++ }), 0, 1), verify.ErrUnknownEpoch},
		"another cluster":              {log.Certify(with(func(t *verify.Tail) { t.Cluster[0]++ }), 0, 1), verify.ErrCluster},
		"another cluster, later epoch": {log.Certify(with(func(t *verify.Tail) { t.Cluster[0]++; t.Epoch++ }), 0, 1), verify.ErrCluster},
	} {
		expect(t, name, history.Check(c.certificate), c.want)
	}
	other := logtest.New("other")
	if err := history.Check(other.Fill(1).Certificate); !strings.Contains(err.Error(), other.Genesis.ID().String()) ||
		!strings.Contains(err.Error(), log.Genesis.ID().String()) {
		t.Errorf("both clusters should be named: %v", err)
	}
}

func TestAnOldEpochNeedsAProofToTheNewest(t *testing.T) {
	log := twoChanges()
	history, old, newest := log.History(), log.Blocks[0].Certificate, log.Certificate()
	proof := log.Tree.Consistency(old.Size, newest.Size)
	expect(t, "a true prefix", history.CheckPrefix(old, proof, newest), nil)
	forged := old.Tail
	forged.Root = flipped(forged.Root)
	expect(t, "retired keys, another root", history.CheckPrefix(signed(forged, 0, 0), proof, newest), verify.ErrProof)
	expect(t, "unsigned", history.CheckPrefix(verify.Certificate{Tail: old.Tail}, proof, newest), verify.ErrSignature)
	expect(t, "a proof to an old epoch", history.CheckPrefix(old, nil, old), verify.ErrOldEpoch)
}

// handoverTo certifies any membership as the next entry of a copy of log.
func handoverTo(log *logtest.Log, m verify.Membership) verify.Handover {
	log = log.Fork()
	block := log.Append(m.Entry())
	return verify.Handover{Membership: m, Certificate: block.Certificate, Proof: log.Receipt(block.First).Proof}
}

func TestMembershipsThatCannotFollow(t *testing.T) {
	log := twoChanges()
	for name, change := range map[string]func(*verify.Membership){
		"a skipped epoch":       func(m *verify.Membership) { m.Epoch++ },
		"a repeated epoch":      func(m *verify.Membership) { m.Epoch-- },
		"the same generation":   func(m *verify.Membership) { m.Seats[0].Generation-- },
		"a skipped generation":  func(m *verify.Membership) { m.Seats[0].Generation++ },
		"the same key":          func(m *verify.Membership) { m.Seats[0].Key = log.Membership.Seats[0].Key },
		"another seat's key":    func(m *verify.Membership) { m.Seats[0].Key = m.Seats[2].Key },
		"no key":                func(m *verify.Membership) { m.Seats[0].Key = verify.PublicKey{} },
		"a new name":            func(m *verify.Membership) { m.Seats[0].Name = "z" },
		"another's identity":    func(m *verify.Membership) { m.Seats[0].Identity = m.Seats[1].Identity },
		"an identity, no key":   func(m *verify.Membership) { m.Seats[1].Identity = "intruder" },
		"no address":            func(m *verify.Membership) { m.Seats[0].Address = "" },
		"a long identity":       func(m *verify.Membership) { m.Seats[0].Identity = strings.Repeat("n", verify.MaxName+1) },
		"an address, not UTF-8": func(m *verify.Membership) { m.Seats[0].Address = "\xff:1" },
	} {
		next := log.Next(0)
		change(&next)
		_, err := log.History().Advance(handoverTo(log, next))
		expect(t, name, err, verify.ErrMembership)
		_, _, err = follow(t, log).Extend(log.Fork().Append(next.Entry()))
		expect(t, name+", in a block", err, verify.ErrMembership)
	}
}

func TestHandoverNearMisses(t *testing.T) {
	log := twoChanges()
	history, next := log.History(), log.Next(0)
	good := handoverTo(log, next)
	notLast, asCommand := log.Fork(), log.Fork()
	at := notLast.Append(next.Entry(), logtest.Entry(99)).First
	asCommand.Append(verify.Entry{Kind: verify.KindOpaque, Command: next.Append(nil)})
	for name, c := range map[string]struct {
		change func(*verify.Handover)
		want   error
	}{
		"the true one":        {func(*verify.Handover) {}, nil},
		"another membership":  {func(h *verify.Handover) { h.Membership = log.Next(1) }, verify.ErrProof},
		"signed by the new":   {func(h *verify.Handover) { h.Certificate = signed(h.Certificate.Tail, 2, 1) }, verify.ErrSignature},
		"no proof":            {func(h *verify.Handover) { h.Proof = nil }, verify.ErrProof},
		"the last handover's": {func(h *verify.Handover) { h.Certificate = log.Handovers[1].Certificate }, verify.ErrMembership},
		"not the last entry": {func(h *verify.Handover) {
			h.Certificate, h.Proof = notLast.Certificate(), notLast.Receipt(at).Proof
		}, verify.ErrProof},
		"a client's command": {func(h *verify.Handover) { h.Certificate = asCommand.Certificate() }, verify.ErrProof},
	} {
		h := good
		c.change(&h)
		_, err := history.Advance(h)
		expect(t, name, err, c.want)
	}
	_, err := verify.NewHistory(log.Genesis, log.Handovers[1])
	expect(t, "a skipped change", err, verify.ErrMembership)
	if again, err := history.Advance(log.Handovers...); err != nil || len(again.Handovers()) != 2 || history.Membership() != log.Membership {
		t.Errorf("known handovers should change nothing: %v", err)
	}
}

func TestGenesisNearMisses(t *testing.T) {
	log := twoChanges()
	fresh := func() verify.Genesis { return log.Successor().Genesis }
	for name, change := range map[string]func(*verify.Genesis){
		"a later version":      func(g *verify.Genesis) { g.Version++ },
		"no machine":           func(g *verify.Genesis) { g.Machine = "" },
		"no horizon":           func(g *verify.Genesis) { g.HorizonMS = 0 },
		"a shared key":         func(g *verify.Genesis) { g.Membership.Seats[0].Key = g.Membership.Seats[1].Key },
		"a lost base":          func(g *verify.Genesis) { g.Base = nil },
		"a lost era":           func(g *verify.Genesis) { g.Base.Eras = slices.Delete(g.Base.Eras, 1, 2) },
		"eras out of order":    func(g *verify.Genesis) { g.Base.Eras[1].Start = 9 },
		"an uncertified base":  func(g *verify.Genesis) { g.Base.Certificate.Size++ },
		"a base of the future": func(g *verify.Genesis) { g.Base.Certificate.Epoch = 3 },
		"a retired epoch's base": func(g *verify.Genesis) {
			g.Base.Certificate.Epoch = 0
			g.Base.Certificate = signed(g.Base.Certificate.Tail, 0, 0)
		},
	} {
		g := fresh()
		if change(&g); g.Check() == nil || g.ID() == fresh().ID() {
			t.Errorf("%s: accepted, or with the same id", name)
		}
	}
	for name, change := range map[string]func(*verify.Genesis){
		"nonce":   func(g *verify.Genesis) { g.Nonce[0]++ },
		"issuer":  func(g *verify.Genesis) { g.Issuer = "mallory" },
		"address": func(g *verify.Genesis) { g.Membership.Seats[2].Address = "elsewhere:1" },
		"era":     func(g *verify.Genesis) { g.Base.Eras[0].Cluster[0]++ },
	} {
		g := fresh()
		if change(&g); g.Check() != nil || g.ID() == fresh().ID() {
			t.Errorf("another %s should make another cluster: %v", name, g.Check())
		}
	}
}

// stateProof logs a state's hash under two names, and proves it.
func stateProof(log *logtest.Log, state verify.State, kind verify.Kind, seats ...string) verify.StateProof {
	p := verify.StateProof{State: state}
	for i, seat := range seats {
		e := verify.Entry{Kind: kind, Submitter: seat, Command: verify.Claim{Size: state.Size, Hash: state.Hash()}.Append(nil)}
		p.Witnesses[i] = verify.Witness{Seat: seat, Index: log.Append(e).First}
	}
	for i, w := range p.Witnesses {
		p.Witnesses[i].Proof = log.Receipt(w.Index).Proof
	}
	p.Certificate = log.Certificate()
	return p
}

func TestStateProofNearMisses(t *testing.T) {
	log, results := twoChanges(), new(logtest.Tree)
	for i := range byte(5) {
		results.Push([]byte{i})
	}
	state := verify.State{Size: 5, Log: log.Tree.Frontier(5).Root(), Results: results.Frontier(5).Root()}
	history, good := log.History(), stateProof(log, state, verify.KindStateHash, "a", "c")
	expect(t, "two seats", history.CheckState(good), nil)
	expect(t, "one seat twice", history.CheckState(stateProof(log, state, verify.KindStateHash, "a", "a")), verify.ErrSignature)
	expect(t, "no seat", history.CheckState(stateProof(log, state, verify.KindStateHash, "a", "z")), verify.ErrSignature)
	expect(t, "clients named like seats", history.CheckState(stateProof(log, state, verify.KindOpaque, "a", "b")), verify.ErrProof)
	expect(t, "a future state", history.CheckState(stateProof(log, verify.State{Size: 99}, verify.KindStateHash, "a", "b")), verify.ErrSignature)
	for name, change := range map[string]func(*verify.StateProof){
		"size":        func(p *verify.StateProof) { p.State.Size-- },
		"log":         func(p *verify.StateProof) { p.State.Log[0]++ },
		"results":     func(p *verify.StateProof) { p.State.Results[0]++ },
		"machine":     func(p *verify.StateProof) { p.State.Machine[0]++ },
		"seat":        func(p *verify.StateProof) { p.Witnesses[1].Seat = "b" },
		"certificate": func(p *verify.StateProof) { p.Certificate.Slot++ },
	} {
		p := good
		if change(&p); history.CheckState(p) == nil {
			t.Errorf("accepted with another %s", name)
		}
	}
	expect(t, "a result", state.CheckResult(3, []byte{3}, results.Inclusion(3, 5)), nil)
	expect(t, "another result", state.CheckResult(3, []byte{2}, results.Inclusion(3, 5)), verify.ErrProof)
}

func TestConflictEvidence(t *testing.T) {
	log := twoChanges()
	agreeing, rival := log.Certificate(), log.Fork().Append(logtest.Entry(99)).Certificate
	log.Fill(4)
	evidence := func(shorter verify.Certificate) verify.Conflict {
		return verify.Conflict{
			Version: verify.ConflictVersion, Handovers: log.Handovers, Shorter: shorter, Longer: log.Certificate(),
			Root: log.Tree.Frontier(shorter.Size).Root(), Proof: log.Tree.Consistency(shorter.Size, log.Tree.Size()),
		}
	}
	expect(t, "two histories", evidence(rival).Check(log.Genesis), nil)
	if evidence(agreeing).Check(log.Genesis) == nil {
		t.Error("one history passed for a conflict")
	}
	framed, unsigned := evidence(agreeing), evidence(verify.Certificate{Tail: rival.Tail})
	framed.Root = flipped(framed.Root)
	expect(t, "a made-up root", framed.Check(log.Genesis), verify.ErrProof)
	expect(t, "an unsigned tail", unsigned.Check(log.Genesis), verify.ErrSignature)
	expect(t, "another cluster", evidence(rival).Check(logtest.New("other").Genesis), verify.ErrCluster)
}
