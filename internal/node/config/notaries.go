package config

import (
	"errors"
	"slices"

	"tally/internal/base/hostport"
)

// ErrNeedNotaries states the rule of NeedNotaries.
var ErrNeedNotaries = errors.New("each voter needs a notary on another host in its region, unless all voters are on loopback addresses")

// NeedNotaries reports whether voters at these addresses must have notaries. Without them, restored disks look just like a power cut.
func NeedNotaries(voters ...string) bool {
	return slices.ContainsFunc(voters, func(address string) bool { return !hostport.IsLoopback(address) })
}
