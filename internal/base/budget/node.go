package budget

import (
	"fmt"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// Limits is what a node's process may use in all.
type Limits struct {
	Memory      int64 // bytes
	Descriptors int64
}

// HostLimits reads the memory limit of this process's cgroup, or else of its host, and its limit on open files.
func HostLimits() (Limits, error) {
	memory, err := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)()
	if err != nil {
		return Limits{}, fmt.Errorf(`reading the host's memory limit: %w`, err)
	}
	descriptors, err := descriptorLimit()
	return Limits{Memory: int64(memory), Descriptors: descriptors}, err
}

const (
	// Callers get one part in callersPart of the memory. The collector lets as much garbage build up
	// again, and the rest is for the state, the log's caches and consensus.
	callersPart = 4
	// More than this would only be a longer queue. Less would refuse the largest single request.
	minBytes, maxBytes = 96 << 20, 2 << 30

	// A voter that is behind takes no commands, so its waiting blocks take the place of what callers would hold. A start reads them all again.
	unappliedPart, maxUnapplied = 8, 2<<30 - 1

	// Storage and the node's own connections keep one part in ownPart of the descriptors, within these bounds.
	ownPart        = 4
	minOwn, maxOwn = 128, 2048

	// Of the node's own, so many are for connections. Of the rest, one part in strangersPart is for strangers.
	reserve                     = 48
	strangersPart, maxStrangers = 4, 2048

	maxConnections = 32768
	tails          = 1024
	reads          = 4096
	refusals       = 4096
	// One name's unfinished requests then hold about 300 MB at most, however large the node.
	uploadBytes = 768 << 20
)

// Node is the pools of one node. The zero value has no limits.
type Node struct {
	// Bytes is the memory that callers hold: requests being read or decoded, commands that wait for
	// their receipts, and answers not yet sent.
	Bytes *Pool
	// Descriptors is the connections that callers hold. What storage and the links between voters
	// need is not in the pool.
	Descriptors *Pool
	// Reserve is the connections that voters and admins may still open when they get no more Descriptors.
	Reserve *Pool
	// Strangers is how many connections may be open whose caller has not yet shown a credential.
	Strangers int
	// Tails is the streams of the log that are open.
	Tails *Pool
	// Reads is the reads that are running, or waiting for their turn.
	Reads *Pool
	// Uploads is the part of Bytes that is for requests which have not come whole.
	Uploads *Pool
	// Refusals is the calls that were refused with no charge, and whose callers have not taken the answer.
	Refusals *Pool
	// Unapplied is the bytes of certified blocks that may wait for a voter's state machine.
	Unapplied int
}

// Statuses describes the pools that callers share.
func (n Node) Statuses() []Status {
	return []Status{n.Bytes.Status(), n.Descriptors.Status(), n.Tails.Status(), n.Reads.Status()}
}

// ForNode sizes a node's pools.
func ForNode(limits Limits) Node {
	own := min(max(limits.Descriptors/ownPart, minOwn), maxOwn, limits.Descriptors*3/4)
	strangers := min((limits.Descriptors-own)/strangersPart, maxStrangers)
	return Node{
		Bytes:       NewPool("bytes", min(max(limits.Memory/callersPart, minBytes), maxBytes)),
		Descriptors: NewPool("connections", min(limits.Descriptors-own-strangers, maxConnections)),
		Reserve:     NewPool("reserved connections", reserve),
		Strangers:   int(strangers),
		Tails:       NewPool("tails", tails),
		Reads:       NewPool("reads", reads),
		Uploads:     NewPool("bytes of unfinished requests", uploadBytes),
		Refusals:    NewPool("refusals", refusals),
		Unapplied:   int(min(limits.Memory/unappliedPart, maxUnapplied)),
	}
}
