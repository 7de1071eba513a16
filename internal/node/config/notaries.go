package config

import (
	"errors"
	"slices"

	"tally/internal/base/hostport"
)

// ErrNeedNotaries states the rule of NeedNotaries.
var ErrNeedNotaries = errors.New("each voter needs a notary on another host in its region")

// NeedNotaries reports whether the voters of an existing cluster must have notaries, without which restored disks look just like a power cut.
// Only a cluster that an earlier release made on loopback may go on without them.
func NeedNotaries(voters ...string) bool {
	return slices.ContainsFunc(voters, func(address string) bool { return !hostport.IsLoopback(address) })
}
