// Command tally runs, operates and talks to a Tally cluster.
package main

import (
	"os"

	"tally/internal/ops/cli"
)

func main() { os.Exit(cli.Process()) }
