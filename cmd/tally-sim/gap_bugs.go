package main

// gapBugs lose what the seventh release has left in a journal, past a gap.
var gapBugs = []trial{
	{breaks("R5", "drop the batches past a gap", core+"core.go", "if c.HasGap() { // The batches", "if false { // The batches"), gapped},
	{breaks("R5", "keep the certificate at a gap's end from its signer", core+"recent.go", "if c.proveGaps(); c.proof", "if c.proof"), gapped},
}

var gapped = test(simulator, "Gap|Bridge")
