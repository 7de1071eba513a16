package counter

import (
	"os"
	"strings"
	"sync/atomic"
	"time"
)

// Flag starts an argument that makes a test's node run the counter. The rest of it names a build:
//
//	sound    version 1, where "odd" adds nothing
//	next     version 2
//	panics   at the command "odd", and at the query "odd"
//	forgets  loses the count when it restores a snapshot
//	differs  adds its process id for "odd"
//	hangs=F  at "odd", until the file F exists
//	slips=F  adds one for "odd" the first time, and when that is replayed hangs likewise
const Flag = "--counter="

// FromArguments returns the build that the last Flag names, and the other arguments.
func FromArguments(args []string) (b Build, rest []string, found bool) {
	for _, arg := range args {
		if name, ok := strings.CutPrefix(arg, Flag); ok {
			b, found = named(name), true
		} else {
			rest = append(rest, arg)
		}
	}
	return b, rest, found
}

func named(name string) Build {
	name, file, _ := strings.Cut(name, "=")
	hang := func() int {
		for _, err := os.Stat(file); err != nil; _, err = os.Stat(file) {
			time.Sleep(10 * time.Millisecond)
		}
		return 0
	}
	var slipped atomic.Bool
	slip := func() int {
		if slipped.Swap(true) {
			return hang()
		}
		return 1
	}
	nothing := func() int { return 0 }
	return map[string]Build{
		"sound":   {Odd: nothing},
		"next":    {Odd: nothing, Newest: 2},
		"panics":  {Odd: func() int { panic("odd") }, OddQuery: func() { panic("odd") }},
		"forgets": {Odd: nothing, Forgetful: true},
		"differs": {Odd: os.Getpid},
		"hangs":   {Odd: hang},
		"slips":   {Odd: slip},
	}[name]
}
