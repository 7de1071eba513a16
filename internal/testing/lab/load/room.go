package load

import (
	"runtime"
	"runtime/metrics"

	"tally/internal/base/hugepage"
	"tally/internal/testing/lab/process"
)

const (
	// garbagePerCommand is about what a command leaves behind in this process.
	garbagePerCommand = 2 << 10
	garbagePerRead    = 6 << 10
	// garbagePerLearner is the buffers of the lines that carry its connections.
	garbagePerLearner = 6 << 20
	maxRoom           = 4 << 30
	// bytesPerClient is about what a client and its three connections hold.
	bytesPerClient = 200 << 10
	// roomShare is the part of the machine's free memory that the room may take.
	roomShare = 8
)

// MakeRoom lets the garbage of Run pile up, so that the collector runs seldom or never. A collection
// holds up all the clients and delay lines of this process at once, which no real ones would share.
// Call it last before Run: it takes up to a few seconds, and the runtime gives idle memory back.
func (g *Generator) MakeRoom() {
	clear(g.commands) // so that the kernel provides the record's memory now
	garbage := float64(len(g.commands))*garbagePerCommand + g.sc.Reads.PerSecond*g.sc.Duration.D().Seconds()*garbagePerRead
	garbage += float64(g.sc.AllLearners()) * garbagePerLearner
	room := int(min(uint64(garbage), maxRoom, process.FreeMemory()/roomShare))
	// The heap may grow by as much as is live, and the ballast counts as live though it is never touched.
	// Past the room, the heap would grow into memory that is slow at first.
	runtime.GC()
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	g.ballast = make([]byte, max(0, room*7/8-int(live[0].Value.Uint64())))
	process.Touch(hugepage.Make[byte](room))
	runtime.GC()
}

// makeRoomForClients leaves free huge pages in the heap. Each command of a crowd meets another client's memory,
// and on a VM a miss in the page tables costs several in the cache.
func makeRoomForClients(clients int) {
	process.Touch(hugepage.Make[byte](clients * bytesPerClient))
	runtime.GC()
}
