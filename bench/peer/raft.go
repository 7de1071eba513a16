package peer

import (
	"context"
	"errors"
	"io"
	"net"
	"net/rpc"
	"os"
	"strconv"
	"sync"
	"time"

	"github.com/hashicorp/raft"
	wal "github.com/hashicorp/raft-wal"
)

// RaftNodeCommand is the argument on which a program must call ServeRaft with the rest.
const RaftNodeCommand = "raft-node"

// Raft applies each batch as one entry of hashicorp/raft on raft-wal, with no state machine.
// That is a library, so its nodes are the given program, which must serve RaftNodeCommand.
func Raft(binary string) System { return &raftClients{binary: binary} }

type raftClients struct {
	binary  string
	cluster *cluster
	conns   [regions][regions]raftConn // by the clients' region, then by node
}

type raftConn struct {
	mu     sync.Mutex
	client *rpc.Client
}

// Followers refuse writes, so the clients come to rest at the leader.
func (r *raftClients) prefers(_, current int) int { return current }

func (r *raftClients) command(c *cluster, node int) ([]string, error) {
	argv := []string{r.binary, RaftNodeCommand, strconv.Itoa(node), c.path(node, "data"), c.nodes[node].api.Address, c.nodes[node].link.Address}
	for i := range c.nodes {
		argv = append(argv, c.nodes[i].door.Addr().String())
	}
	return argv, nil
}

// Only node a is told the members, so it wins the first election.
func (r *raftClients) connect(ctx context.Context, c *cluster) error {
	r.cluster = c
	return errors.Join(r.send(ctx, 0, 0, nil), r.send(ctx, 1, 0, nil), r.send(ctx, 2, 0, nil))
}

func (r *raftClients) leader(ctx context.Context) (node int, err error) {
	for node = range regions {
		if err = r.send(ctx, node, node, nil); err == nil {
			break
		}
	}
	return node, err
}

func (r *raftClients) send(ctx context.Context, region, node int, batch []byte) (err error) {
	conn := &r.conns[region][node]
	conn.mu.Lock()
	if conn.client == nil {
		var raw net.Conn
		if raw, err = r.cluster.dial(ctx, region, node); err == nil {
			conn.client = rpc.NewClient(raw)
		}
	}
	client := conn.client
	conn.mu.Unlock()
	if err != nil {
		return err
	}
	result := make(chan error, 1)
	go func() { result <- client.Call("Log.Append", batch, new(uint64)) }()
	select {
	case err = <-result:
	case <-ctx.Done():
		return ctx.Err()
	}
	if errors.Is(err, rpc.ErrShutdown) {
		conn.drop(client)
	}
	return err
}

func (c *raftConn) drop(client *rpc.Client) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if client != nil && c.client == client {
		_, c.client = client.Close(), nil
	}
}

// Connections end with the network.
func (r *raftClients) close() {}

// raftLog is a node's service and its state machine, which does nothing: the log is the product.
type raftLog struct{ node *raft.Raft }

var errNoSnapshots = errors.New("snapshots are off")

func (*raftLog) Apply(*raft.Log) any                 { return nil }
func (*raftLog) Snapshot() (raft.FSMSnapshot, error) { return nil, errNoSnapshots }
func (*raftLog) Restore(io.ReadCloser) error         { return errNoSnapshots }

// Append answers once the batch is committed.
func (l *raftLog) Append(batch []byte, index *uint64) error {
	future := l.node.Apply(batch, 0)
	err := future.Error()
	*index = future.Index()
	return err
}

// ServeRaft runs one node until the process is killed.
func ServeRaft(args []string) error {
	if len(args) != 4+regions {
		return errors.New("a raft node needs its number, its folder, its two addresses and the members' addresses")
	}
	id, dir, api, link := raft.ServerID(args[0]), args[1], args[2], args[3]
	var members raft.Configuration
	var advertised string
	for i, address := range args[4:] {
		member := raft.Server{ID: raft.ServerID(strconv.Itoa(i)), Address: raft.ServerAddress(address)}
		if members.Servers = append(members.Servers, member); member.ID == id {
			advertised = address
		}
	}
	node, err := openRaft(id, dir, link, advertised)
	if err != nil {
		return err
	}
	if id == members.Servers[0].ID {
		if err := node.BootstrapCluster(members).Error(); err != nil && !errors.Is(err, raft.ErrCantBootstrap) {
			return err
		}
	}
	listener, err := net.Listen("tcp", api)
	if err == nil {
		err = rpc.RegisterName("Log", &raftLog{node})
	}
	if err == nil {
		rpc.Accept(listener)
	}
	return err
}

func openRaft(id raft.ServerID, dir, link, advertised string) (*raft.Raft, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	log, err := wal.Open(dir)
	if err != nil {
		return nil, err
	}
	address, err := net.ResolveTCPAddr("tcp", advertised)
	if err != nil {
		return nil, err
	}
	transport, err := raft.NewTCPTransportWithConfig(link, address, &raft.NetworkTransportConfig{MaxPool: 3, MaxRPCsInFlight: 10, Timeout: 10 * time.Second})
	if err != nil {
		return nil, err
	}
	config := raft.DefaultConfig()
	config.LocalID, config.LogLevel = id, "warn"
	config.MaxAppendEntries, config.BatchApplyCh, config.SnapshotThreshold = 1024, true, 1<<62
	return raft.NewRaft(config, &raftLog{}, log, log, raft.NewDiscardSnapshotStore(), transport)
}
