package main

import "tally/internal/testing/sim"

const (
	notaryRules = "internal/notary/rules.go"
	simulator   = "internal/testing/sim"
)

var (
	notarisedAny     = catcher{faults: sim.NotarisedAny}
	notarisedSitting = catcher{faults: sim.NotarisedSitting}
)

// notaryBugs break the rules of notaries and of the unattended start.
var notaryBugs = []trial{
	{breaks("R3", "choose between two proposals at the top priority", core+"proposer.go",
		"if p.sawTwoLeads() {", "if false {"), test(core, "TestOfTwoLeads")},

	{breaks("R16", "speak before the notary has answered", core+"sync.go",
		"j.unasked = point\n", "j.unasked, j.durable = point, point.stamp\nfor _, h := range j.held { if h.record <= j.durable { c.send(h.Peer, h.Message) } }\n"), notarisedAny},
	{breaks("R16", "answer under a permit before the record has moved", core+"permit.go",
		"	c.beRelied()\n", ""), test(simulator, "TestADiskMovesItsRecord")},
	{breaks("R16", "take any digest", notaryRules,
		"slices.Contains(r.From, held.Digest) && held.Digest.Syncs < r.To.Syncs:", "slices.Contains(r.From, held.Digest) || true:"), notarisedAny},
	{breaks("R16", "keep a count in place of the hash", guard+"notary_record.go",
		"Hash: r.sum}", "Hash: verify.Hash{}}"), test(simulator, "TestAVoterThatGoesBackByOneVote")},
	{breaks("R16", "leave the votes out of the digest", core+"journal.go",
		"if !c.guard.HasNotary() {", "if true {"), test(simulator, "TestAVoterThatGoesBackByOneVote")},
	{breaks("R16", "ask the notary for a sync that has not finished", core+"sync.go",
		"j.asked, j.unasked, c.out.Notarise = j.unasked, syncPoint{}, new(c.guard.Ask())", "c.requestSync()\nc.guard.Synced()\nj.asked, j.unasked, c.out.Notarise = j.unasked, syncPoint{}, new(c.guard.Ask())"), notarisedSitting},
	{breaks("R16", "leave the call in hand out of a stamp", guard+"notary_record.go",
		"{r.recorded, r.asked, r.synced}", "{r.recorded, r.synced}"), notarisedSitting},
	{breaks("R16", "start on a disk that the notary refuses", guard+"notary_record.go",
		"case v == notary.Stale && !s.Lost:", "case false:"), test(guard, "TestAStartTakesItsNotarysVerdict")},
	{breaks("R16", "keep a key under another notary", guard+"notary_record.go",
		`case v == notary.Unknown && s.Cause == "":`, "case false:"), notarisedSitting},
	{breaks("R16", "keep a key whose record a crashed start had left", guard+"notary_record.go",
		"slices.Contains(unbound, s.Key) {", "false {"), notarisedAny},
	{breaks("R16", "let an emptied notary take up any record", notaryRules,
		"case r.Binding.Notary != s.ID || !known || held.Cluster != r.Cluster:",
		"case !known:\nreturn answer(Recorded), &Record{r.Binding.Record, r.Cluster, voter, r.To, r.Certified, r.Reach, false}, nil\ncase held.Cluster != r.Cluster:"), test(simulator, "TestTwoNotariesThatForget")},
	{breaks("R16", "blame the disk for a notary that went back", notaryRules,
		"case held.Digest.Syncs < r.oldest():", "case false:"), test(simulator, "TestTwoNotariesThatForget")},
	{breaks("R16", "send a batch before the notary has it", core+"lane.go",
		"c.originate(b)", "c.issue(b)"), test(simulator, "TestALeaderThatGoesBackSends")},
	{breaks("R16", "propose before the notary has it", core+"lead.go",
		"c.originate(Lead{at, v})", "c.tell(c.send, Lead{at, v})\nc.originate(Lead{at, v})"), test(simulator, "TestALeaderThatGoesBackSends")},
	{breaks("R16", "leave drafts out of the digest", core+"draft.go",
		"	c.absorb(m)\n", ""), test(simulator, "TestAVoterThatGoesBackByOneBatch")},
	{breaks("R16", "count its own answer before the notary has it", core+"proposer.go",
		"c.guard.HasNotary() && s.answer", "false && s.answer"), test(simulator, "TestASecondLifeLeavesNoFalseQuorum")},
	{breaks("R16", "use the journal of a record that refused it", core+"journal.go",
		"if !disowned {", "if !disowned || true {"), test(simulator, "TestARefusedVoterSendsNoBatch")},
	{breaks("R16", "give up a journal that was passed over", core+"core.go",
		" && !c.base.order.next.Before(c.journal.disownedTo)", ""), test(simulator, "TestARefusedVoterKeepsItsJournal")},
	{breaks("R16", "vote under the next notary's key with the old record", core+"move.go",
		"		c.guard.AddKey(key)\n", ""), test(simulator, "TestNoFaultAtAnyStepOfAChange")},
	{breaks("R16", "leave the old record at a start amid a change of notary", guard+"ring.go",
		"i >= 0 && r[i].Binding != newest {", "i < -1 {"), test(simulator, "TestNoFaultAtAnyStepOfAChange")},

	{breaks("R17", "take a notary that may have been restored for a mark", guard+"assured_disk.go",
		" && (g.proven() || g.record.Unbroken)", ""), test(simulator, "TestAMarkThatWentBack")},
	{breaks("R17", "let an unproven voter's write make its notary unbroken", notaryRules,
		"held.Unbroken || r.Reach.Proven", "true"), test(simulator, "TestOnlyAProvenVotersWrite")},
	{breaks("R17", "vouch for a key that another notary had", guard+"notary_record.go",
		" && !slices.Contains(g.record.Unbound, g.listed(g.voter.Seat()))", ""), test(simulator, "TestTwoNotariesThatForget")},
	{breaks("R17", "start with two disks that are vouched for", guard+"unattended_start.go",
		"vouched == seats", "vouched >= 2"), test(simulator, "TestARestoredRegionBeside")},
	{breaks("R17", "start beside a lost disk, however far it had voted", guard+"lost_disk.go",
		"held.Before(lost.End) ||", "held.Before(position.Position{}) ||"), test(simulator, "TestALostDisksNotary")},
	{breaks("R17", "take a vote for a slot that a lost disk had contested", guard+"lost_disk.go",
		"certified.Before(lost.Contested)", "certified.Before(position.Position{})"), test(simulator, "TestALostDisksNotary")},
	{breaks("R17", "wait for a voter to catch up", core+"core.go",
		"			c.standAside(seat, m)\n", ""), test(simulator, "TestAnUnattendedStartDoesNotWait")},
	{breaks("R9", "go on at once when a notary returns", core+"sync.go",
		"	c.guard.NoteSync(j.syncTime)\n", ""), test(simulator, "TestAWitnessHasItsTimeWhen")},
	{breaks("R17", "rely on a disk that is not vouched for", core+"permit.go",
		" || c.permit.unattended && !c.guard.Vouched()", ""), test(core, "TestADiskThatNoNotaryVouchesFor")},
	{breaks("R17", "sign with a key that the notary does not follow", core+"permit.go",
		" && (!c.permit.unattended || c.guard.Vouched())", ""), test(core, "TestADiskThatNoNotaryVouchesFor")},
	{breaks("R17", "start without the third voter", guard+"unattended_start.go",
		"may bool) {\n", "may bool) {\nfor _, seat := range g.peers() {\nif word, fresh := g.voter.Word(seat); fresh && !g.proven() {\n"+
			"keys[g.voter.Seat()], keys[seat] = g.voter.Key(), word.Key\nreturn keys, true\n}\n}\n"), test(simulator, "TestAnUnattendedStartWaits")},
	{breaks("R17", "start before the witnesses have had their time", guard+"unattended_start.go",
		" || !g.over(g.muster.until)", ""), test(simulator, "TestALaterCertificateVetoes")},
	{breaks("R17", "count the witnesses' time while the network is down", guard+"witness_wait.go",
		"	g.countMuster()\n", ""), test(simulator, "TestAWitnessHasItsTime")},
	{breaks("R17", "start whatever a witness shows", guard+"unattended_start.go",
		"if c.Cluster != g.cluster ||", "if true ||"), test(simulator, "TestALaterCertificateVetoes")},
	{breaks("R17", "let a certificate veto that a peer holds as its vote", guard+"unattended_start.go",
		"held = position.Latest(held, word.Held)", "_ = word"), test(simulator, "TestAfterAPowerCutTheVoters")},
	{breaks("R13", "keep no certificate at the notary", guard+"notary_record.go",
		", Certified: r.certified.synced}", "}"), test(simulator, "TestOneSoundNotary")},
	{breaks("R13", "take a permit whatever a notary shows", core+"permit.go",
		"if c.guard.Vetoes(p.Keys) {", "if false {"), test(simulator, "TestOneSoundNotary")},
	{breaks("R13", "ask an old quorum for readmission", core+"permit.go",
		" || c.permit.ID == 0 && c.guard.BehindWitness()", ""), test(simulator, "TestOneSoundNotary")},
	{breaks("R16", "forget a record that a notary called unknown", guard+"left_records.go",
		"return kept.age(", "return true || kept.age("), test(simulator, "TestANotaryThatFirstRanOnTheWrongFolder")},
	{breaks("R17", "wait for an operator", core+"core.go",
		"	c.startUnattended()\n", ""), notarisedSitting},
}
