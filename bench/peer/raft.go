package peer

import (
	"errors"
	"io"
	"os"
	"strconv"
	"time"

	"github.com/hashicorp/raft"
	wal "github.com/hashicorp/raft-wal"

	"tally/internal/testing/lab/process"
)

const raftNode = "raft-node"

// Raft applies each batch as one entry of hashicorp/raft on raft-wal.
// The given program must serve Nodes.
func Raft(binary string) System { return &library{binary: binary, verb: raftNode} }

// raftLog is a node's service and its state machine.
type raftLog struct {
	node  *raft.Raft
	books *books
}

func (l *raftLog) Apply(entry *raft.Log) any {
	l.books.apply(entry.Data)
	return nil
}

func (*raftLog) Snapshot() (raft.FSMSnapshot, error) { return nil, errNoSnapshots }
func (*raftLog) Restore(io.ReadCloser) error         { return errNoSnapshots }

func (l *raftLog) Append(batch []byte, index *uint64) error {
	future := l.node.Apply(batch, 0)
	err := future.Error()
	*index = future.Index()
	return err
}

func openRaft(p place) (appendLog, error) {
	if err := os.MkdirAll(p.dir, 0o700); err != nil {
		return nil, err
	}
	segment := wal.DefaultSegmentSize
	if process.InMemory(p.dir) {
		segment = 4 << 20 // in memory, setting room aside clears it, which stalls the log for 40 ms for each 64 MiB
	}
	log, err := wal.Open(p.dir, wal.WithSegmentSize(segment))
	if err != nil {
		return nil, err
	}
	transport, err := raft.NewTCPTransportWithConfig(p.members[p.node], nil, &raft.NetworkTransportConfig{MaxPool: 3, MaxRPCsInFlight: 10, Timeout: 10 * time.Second})
	if err != nil {
		return nil, err
	}
	config := raft.DefaultConfig()
	config.LocalID, config.LogLevel = raft.ServerID(strconv.Itoa(p.node)), "warn"
	config.MaxAppendEntries, config.BatchApplyCh, config.SnapshotThreshold = 1024, true, 1<<62
	node, err := raft.NewRaft(config, &raftLog{books: p.books}, log, log, raft.NewDiscardSnapshotStore(), transport)
	if err != nil || p.node != 0 {
		return &raftLog{node: node}, err
	}
	// Only node a is told the members, so it wins the first election.
	var members raft.Configuration
	for i, address := range p.members {
		members.Servers = append(members.Servers, raft.Server{ID: raft.ServerID(strconv.Itoa(i)), Address: raft.ServerAddress(address)})
	}
	if err := node.BootstrapCluster(members).Error(); err != nil && !errors.Is(err, raft.ErrCantBootstrap) {
		return nil, err
	}
	return &raftLog{node: node}, nil
}
