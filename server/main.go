package server

import (
	"os"

	"tally/internal/ops/cli"
	"tally/machine"
)

// Main is the whole tally command with your state machine in the ledger's place, and exits when that has run.
// Its voter and learner run your machine, and its audit and upgrade check replay it. Unlike [Run], it takes over the process.
func Main(machineName string, factory machine.Factory) {
	os.Exit(cli.Program{MachineName: machineName, Machine: factory}.Process())
}
