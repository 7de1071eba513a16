package main

const (
	storage   = "internal/storage/store/"
	retention = "internal/retention/"
	successor = "internal/ops/successor/"
)

// What the checker says of a second history.
const (
	resumed = "started the log on restored disks"
	wentOn  = "goes on with the log on a restored disk"
)

var unwitnessed = bug{"witnesses", "pass over a witness's certificate", []edit{
	{guard + "forgotten_signature.go", "return g.loseIf(g.Exposes(cert))", "return false"},
	{guard + "witness_wait.go", "*w = cert", "_ = cert"},
	{"internal/voter/resume.go", "if core.Accounts(c.Tail) {", "if core.Accounts(c.Tail) || true {"},
}}

// copyBugs break the rules by which no copy is destroyed, and nothing goes on unless it can tell that all is well.
var copyBugs = []trial{
	{breaks("repairs", "write zeros over a page that cannot be read", storage+"repair.go", "err = in.keepBeside(pieces)",
		"for _, p := range pieces {\nfor at := p.at &^ 4095; at < p.at+Position(len(p.data)); at += 4096 {\n_ = in.overwrite([]piece{{at, make([]byte, 4096)}})\n}\n}\nerr = in.overwrite(pieces)"),
		sprung(5, "read-errors", "after a read error that passed")},
	{breaks("syncs", "take what a start can read for durable", storage+"recover.go",
		"err := disk.SyncTree(timedFS{fsys, &s.syncs}, s.options.Dir)", "_, err := fsys.List(s.options.Dir)"), test(storage, "TestAFolderThatWasJustMoved")},
	{breaks("copies", "count a voter's cache", storage+"reread.go", "s.log.evict(r.from, r.to)", ""), sprung(25, "rot", "was released, though")},
	{bug{"copies", "count a range that was given up", []edit{{retention + "compare.go", "return GivenUp, err", "return Bytes, nil"}, {retention + "gaps.go", "if use.Keep || k.options.Thin ||", "if true ||"}}},
		test(retention, "TestAThinFollowerKeepsItsLastCopyOfWhatIsGivenUp")},
	{breaks("findings", "forget a loss in the archive at a restart", retention+"doubts.go",
		"d.own, d.loaded = d.noted, true", "d.loaded = true"), test(retention, "TestARestartForgetsNoLoss")},
	{breaks("notaries", "know a notary by its address", "internal/notary/appointment/identity.go",
		"case keeps, name == id.name:", "case keeps, true:"), sprung(5, "crossed-notaries", resumed+"|takes another's notary")},
	{unwitnessed, sprung(15, "read-errors", "first-day: tally resume "+resumed)},
	{unwitnessed, sprung(5, "old-notaries", resumed+"|"+wentOn)},
	{unwitnessed, sprung(5, "late-network", wentOn)},
	{breaks("successors", "drop a vote for another that is no decision", "internal/consensus/votes.go",
		"return other.isDecided(j) && !v.isDecided(i)", "return !v.isDecided(i)"), test(successor, "TestOnlyADecisionOutweighs")},
}
