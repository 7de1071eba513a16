// Command tally runs, operates and talks to a Tally cluster.
package main

import (
	"os"

	"tally/internal/cli"
)

func main() { os.Exit(cli.Process()) }
