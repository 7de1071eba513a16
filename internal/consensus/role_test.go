package consensus

import (
	"crypto/sha256"
	"math/rand/v2"
	"testing"

	"tally/internal/consensus/position"
	"tally/internal/notary"
	"tally/internal/recovery/rollback"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

// A copy of a voter's folder holds the keys that the original has asked for. If one of those is
// listed, the copy must not take it up: two processes would then vote as one proven seat.
func TestAVoterTakesUpNoKeyButItsOwn(t *testing.T) {
	log := logtest.New("copied key")
	seat := log.Genesis.Membership.Seats[0]
	trust := verify.NewTrust(log.History())
	_, change, err := trust.Extend(log.Readmit(0))
	if err != nil {
		t.Fatal(err)
	}
	core := must(New(Config{
		Identity: seat.Identity, Standing: rollback.Standing{Key: seat.Key}, Keys: []verify.PublicKey{seat.Key, log.History().Membership().Seats[0].Key}, Trust: trust,
		IDs: func(int64, func(verify.ID, uint64)) error { return nil }, Rand: rand.New(rand.NewPCG(1, 1)), Timing: DefaultTiming(),
	}, nil, Clock{}))
	core.takeMembership(&link{cluster: core.cluster, members: change.Handover().Membership})
	if got := core.Report().State; got != StateDisplaced {
		t.Errorf("the voter is %s", got)
	}
}

// unproven returns the core of a rebooted voter in the first seat, and the key that it asks for.
func unproven(log *logtest.Log) (*Core, verify.PublicKey) {
	seat, own := log.Genesis.Membership.Seats[0], verify.PublicKey{1}
	return must(New(Config{
		Identity: seat.Identity, Standing: rollback.Standing{Key: own, Cause: rollback.CauseNoMark}, Keys: []verify.PublicKey{seat.Key, own},
		Trust: verify.NewTrust(must(verify.NewHistory(log.Genesis))),
		IDs:   func(int64, func(verify.ID, uint64)) error { return nil }, Rand: rand.New(rand.NewPCG(1, 1)), Timing: DefaultTiming(),
	}, nil, Clock{})), own
}

func TestAPermitIsForOneProcessInOneMembership(t *testing.T) {
	log := logtest.New("permit")
	core, own := unproven(log)
	for name, p := range map[string]Permit{
		"no id":           {Keys: [seats]verify.PublicKey{own, {2}}},
		"another epoch":   {ID: 7, Epoch: 1, Keys: [seats]verify.PublicKey{own, {2}}},
		"another process": {ID: 7, Keys: [seats]verify.PublicKey{{3}, {2}}},
		"other seats":     {ID: 7, Keys: [seats]verify.PublicKey{{}, own, {2}}},
	} {
		if core.Resume(p) == nil {
			t.Errorf("it took a permit with %s", name)
		}
	}
	if err := core.Resume(Permit{ID: 7, Keys: [seats]verify.PublicKey{own, {2}}}); err != nil {
		t.Fatal(err)
	}
	for _, step := range []struct {
		seat int
		want PermitID
	}{{2, 7}, {0, 0}} {
		log.Readmit(step.seat)
		core.takeMembership(&link{cluster: core.cluster, members: log.Membership})
		if got := core.Disk().Permit; got != step.want {
			t.Errorf("once seat %d has another key, its permit is %d", step.seat, got)
		}
	}
}

func TestAKeyIsAskedForOnlyOnceBothProvenPeersHaveAnsweredItsProcess(t *testing.T) {
	log := logtest.New("request")
	type peer struct{ proven, answers bool }
	for name, c := range map[string]struct {
		peers        []peer
		permit, want bool
	}{
		"both answer":                 {peers: []peer{{true, true}, {true, true}}, want: true},
		"one is silent":               {peers: []peer{{true, true}}},
		"one spoke to an earlier run": {peers: []peer{{true, true}, {true, false}}},
		"one is unproven":             {peers: []peer{{true, true}, {false, true}}},
		"a permit":                    {permit: true, want: true},
	} {
		core, own := unproven(log)
		for i, p := range c.peers {
			seat := log.Membership.Seats[i+1]
			status := &Status{Key: verify.PublicKey{9}, EchoRun: core.journal.run + 2}
			if p.proven {
				status.Key = seat.Key
			}
			if p.answers {
				status.EchoRun = core.journal.run
			}
			core.Receive(Clock{}, seat.Identity, status)
		}
		if c.permit {
			must(0, core.Resume(Permit{ID: 7, Keys: [seats]verify.PublicKey{own, {2}}}))
		}
		if asks := core.statusOf(0).Generation == log.Membership.Seats[0].Generation; asks != c.want {
			t.Errorf("%s: asking is %v", name, asks)
		}
	}
}

func TestAVoterThatMeetsItsOwnForgottenSignatureJournalsALoss(t *testing.T) {
	log := logtest.New("forgotten")
	cert := log.Fill(1).Certificate
	signed := func(seats ...int) verify.Certificate {
		for i, seat := range seats {
			cert.Signatures[i] = verify.Signature{Seat: uint8(seat), KeyID: verify.KeyID(seat, log.Membership.Seats[seat].Key)}
		}
		return cert
	}
	for name, meet := range map[string]func(*Core, verify.Certificate){
		"by the feed": (*Core).Meet,
		"from a peer": func(c *Core, cert verify.Certificate) {
			c.Receive(Clock{}, log.Membership.Seats[1].Identity, Signature{position.Of(cert.Tail), cert.Chain, cert.Signatures[0]})
		},
	} {
		core, own := unproven(log)
		meet(core, signed(1, 2))
		if core.Disk().Lost || core.Accounts(cert.Tail) {
			t.Errorf("%s: the others' certificate counts for or against it", name)
		}
		meet(core, signed(0, 2))
		if records := core.Flush(Clock{}).Records; !core.Disk().Lost || records[0].(Stamp).AfterLoss != own {
			t.Errorf("%s: it journals %v", name, records)
		}
	}
}

func TestAnOutgoingVotersBatchesGoWithItsSeat(t *testing.T) {
	log := logtest.New("outgoing")
	core, _ := unproven(log)
	run := must(verify.NewRun(logtest.Entry(1)))
	for i, seat := range log.Membership.Seats[1:] {
		core.Receive(Clock{}, seat.Identity, &Batch{Boot: 9, Number: uint64(i + 1), Run: run})
	}
	next := log.Membership
	next.Epoch, next.Seats[2].Identity = 1, "newcomer"
	core.takeMembership(&link{cluster: core.cluster, members: next})
	if have := core.lane(9).have; have != 1 {
		t.Errorf("it holds %d batches of the lane, of which the retired voter sent the second", have)
	}
}

func TestAnEchoBeyondTheMarkShowsARevertByItself(t *testing.T) {
	log := logtest.New("echo")
	core, _ := unproven(log)
	for _, echo := range []uint64{0, 1} {
		core.Receive(Clock{}, log.Genesis.Membership.Seats[1].Identity, Counted{Header: rollback.Header{Echo: rollback.Count{Key: core.guard.Header(1).Count.Key, Value: echo}}, Message: &Status{}})
		if core.Reverted() != (echo > 0) {
			t.Errorf("after an echo of %d, reverted is %v", echo, core.Reverted())
		}
	}
}

// Both of its peers may have been replaced since the part of the log that it is copying.
func TestAVoterThatHearsNoPeerKeepsTheFeedThatBringsBlocks(t *testing.T) {
	log := logtest.New("no peer")
	trust := verify.NewTrust(log.History())
	core, _ := unproven(log)
	now := Clock{Mono: 2 * DefaultTiming().Stuck()}
	for core.Flush(now).Sync {
		core.Synced(now)
	}
	for block := range 3 {
		if !core.Flush(now).Follow {
			t.Fatalf("it does not follow the feed after %d blocks", block)
		}
		b, order := log.Fill(1), core.base.order
		order.next = position.Of(b.Certificate.Tail).Plus(1)
		b.Order = order.encode()
		b.Certificate.Chain = sha256.Sum256(b.Order)
		b.Certificate = log.Certify(b.Certificate.Tail, 1, 2)
		next, verified, err := trust.Extend(b)
		must(0, err)
		trust = next
		must(0, core.Adopt(now, verified))
	}
}

// Its listed key is bound to another notary, which would never hear of what it said here.
func TestADiskThatNoNotaryVouchesForIsOnlyPresentAtAnUnattendedStart(t *testing.T) {
	log := logtest.New("unvouched")
	seat, own := log.Genesis.Membership.Seats[0], verify.PublicKey{1}
	for _, vouched := range []bool{true, false} {
		standing := rollback.Standing{Key: own, Cause: rollback.CauseNoMark, Notarised: rollback.Notarised{Binding: notary.Binding{Record: notary.RecordID{1}}}}
		if !vouched {
			standing.Notarised.Unbound = []verify.PublicKey{seat.Key}
		}
		signed := false
		core := must(New(Config{
			Identity: seat.Identity, Standing: standing, Keys: []verify.PublicKey{seat.Key, own}, Trust: verify.NewTrust(log.History()),
			Sign: func(verify.Tail, int, verify.PublicKey) (verify.Signature, bool) {
				signed = true
				return verify.Signature{}, true
			},
			IDs: func(int64, func(verify.ID, uint64)) error { return nil }, Rand: rand.New(rand.NewPCG(1, 1)), Timing: DefaultTiming(),
		}, nil, Clock{}))
		core.takePermit(Permit{ID: 7, unattended: true})
		s := core.slot(core.open())
		answer := core.record(s, firstStep, Proposal{Priority: 1})
		core.decide(s, Value{Now: logtest.Start})
		if core.advance(); answer.Lost == vouched || signed != vouched {
			t.Errorf("vouched is %v, and it answers %+v, and signing is %v", vouched, answer, signed)
		}
	}
}
