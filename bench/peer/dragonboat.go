package peer

import (
	"context"
	"io"
	"path/filepath"

	"github.com/lni/dragonboat/v4"
	"github.com/lni/dragonboat/v4/config"
	"github.com/lni/dragonboat/v4/logger"
	"github.com/lni/dragonboat/v4/plugin/tan"
	"github.com/lni/dragonboat/v4/statemachine"
	"github.com/lni/vfs"

	"tally/internal/testing/lab/process"
)

const (
	dragonboatNode = "dragonboat-node"
	shard          = 1
	replicaInA     = 1
)

// Dragonboat proposes each batch as one entry of one shard, on the Tan log.
// The given program must serve Nodes.
func Dragonboat(binary string) System { return &library{binary: binary, verb: dragonboatNode} }

type dragonboatState struct{ books *books }

func (s dragonboatState) Update(entry statemachine.Entry) (statemachine.Result, error) {
	s.books.apply(entry.Cmd)
	return statemachine.Result{}, nil
}
func (dragonboatState) Lookup(any) (any, error) { return nil, nil }
func (dragonboatState) Close() error            { return nil }
func (dragonboatState) SaveSnapshot(io.Writer, statemachine.ISnapshotFileCollection, <-chan struct{}) error {
	return errNoSnapshots
}

func (dragonboatState) RecoverFromSnapshot(io.Reader, []statemachine.SnapshotFile, <-chan struct{}) error {
	return errNoSnapshots
}

// noPreallocation hides a new file's type, so that Tan sets no room aside in it. In memory that
// clears the room, which stalls the log for 40 ms for each 64 MiB.
type noPreallocation struct{ vfs.FS }

func (fs noPreallocation) Create(name string) (vfs.File, error) {
	file, err := fs.FS.Create(name)
	return struct{ vfs.File }{file}, err
}

type dragonboatLog struct {
	host    *dragonboat.NodeHost
	replica uint64
}

func (l *dragonboatLog) Append(batch []byte, _ *uint64) error {
	leader, _, known, err := l.host.GetLeaderID(shard)
	if err != nil || !known || leader != l.replica {
		if len(batch) == 0 && known && l.replica == replicaInA {
			_ = l.host.RequestLeaderTransfer(shard, replicaInA) // the caller asks again
		}
		return errLeaderElsewhere
	}
	if len(batch) == 0 {
		batch = []byte{0} // an empty proposal is not applied
	}
	ctx, cancel := context.WithTimeout(context.Background(), resendAfter)
	defer cancel()
	_, err = l.host.SyncPropose(ctx, l.host.GetNoOPSession(shard), batch)
	return err
}

func openDragonboat(p place) (appendLog, error) {
	for _, name := range []string{"raft", "rsm", "transport", "dragonboat", "logdb", "config", "tan", "settings"} {
		logger.GetLogger(name).SetLevel(logger.ERROR)
	}
	members := map[uint64]string{}
	for i, address := range p.members {
		members[uint64(replicaInA+i)] = address
	}
	replica := uint64(replicaInA + p.node)
	expert := config.GetDefaultExpertConfig()
	expert.LogDBFactory = tan.Factory
	if process.InMemory(filepath.Dir(p.dir)) {
		expert.FS = noPreallocation{vfs.Default}
	}
	host, err := dragonboat.NewNodeHost(config.NodeHostConfig{NodeHostDir: p.dir, RTTMillisecond: 30, RaftAddress: members[replica], Expert: expert})
	if err != nil {
		return nil, err
	}
	create := func(uint64, uint64) statemachine.IStateMachine { return dragonboatState{p.books} }
	// It has no default timing, so it gets etcd's: a heartbeat every 100 ms, and an election after a second.
	timing := config.Config{ShardID: shard, ReplicaID: replica, ElectionRTT: 33, HeartbeatRTT: 3, CheckQuorum: true}
	return &dragonboatLog{host, replica}, host.StartReplica(members, false, create, timing)
}
