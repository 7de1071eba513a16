package main

// bridgeBugs break the rules by which a voter votes ahead of its log.
var bridgeBugs = []trial{
	{breaks("R19", "cross a bridge without its ids", core+"bridge.go", "c.window.add(known.ID, known.Index)", "_ = known"), bridged},
	{breaks("R19", "leave a bridge out of the journal", core+"bridge.go", "c.write(part)", "_ = part"), bridged},
	{breaks("R19", "give two voters a gap at once", core+"bridge.go", " || c.peers[other].mayLack != (Position{})", ""), bridged},
	{breaks("R19", "let a voter that has lost data cross a bridge", core+"bridge.go", "c.voting() && c.proven() &&", "c.voting() &&"), bridged},
	{breaks("R19", "keep the certificate at a gap's end from its signer", core+"recent.go", "		c.prove(cert)\n", "		_ = cert\n"), bridged},
}

var bridged = test(simulator, "Gap|BeforeItIsReadmitted")
