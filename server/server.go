// Package server runs a Tally node with a state machine of your own.
//
// Make the cluster with "tally init --machine NAME", then run your program in place of "tally voter" and
// "tally learner". Every other command of tally works as usual, except those of the ledger.
//
//	settings, err := server.ReadSettings("cluster/nodes/a")
//	...
//	err = server.Run(ctx, server.Config{Settings: settings, MachineName: "votes", Machine: newVotes})
package server

import (
	"context"
	"log/slog"

	"tally/internal/node"
	"tally/internal/node/config"
	"tally/machine"
)

// Settings is the content of a node.json file. docs/configuration.md describes each field.
type Settings = config.Node

// ReadSettings reads a node.json file, or the one in a node's folder.
func ReadSettings(path string) (Settings, error) { return config.ReadNode(path) }

// Config describes one node. Its credential's role makes it a voter, a notary or a learner.
type Config struct {
	Settings Settings
	// MachineName must equal the name in the genesis file, so that no node applies the log with the wrong machine.
	MachineName string
	Machine     machine.Factory
	// Logger is slog.Default if nil.
	Logger *slog.Logger
}

// Run serves until ctx ends, then stops cleanly and returns nil.
//
// It leaves the program's threads and collector alone, and never waits for the logger. While it runs, a
// closed standard error does not end the program.
//
// An error means that the node could not start, that its disk failed a write, or that it cannot stop because its state
// machine hangs. Exit then, and let a supervisor start the program again: only a new start can tell what is really on the disk.
func Run(ctx context.Context, c Config) error {
	return node.Run(ctx, node.Config{Settings: c.Settings, MachineName: c.MachineName, Machine: c.Machine, Logger: c.Logger})
}
