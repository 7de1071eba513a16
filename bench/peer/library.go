package peer

import (
	"context"
	"errors"
	"net"
	"net/rpc"
	"strconv"
	"sync"
)

// Nodes gives, for each argument with which the benchmark calls itself, the library's node to run with the rest.
var Nodes = map[string]func(args []string) error{raftNode: serving(openRaft), dragonboatNode: serving(openDragonboat)}

// place is what a library's node is told of itself.
type place struct {
	node    int
	dir     string
	members []string
	books   *books
}

// appendLog is a node's service. Append answers once the batch is committed.
type appendLog interface {
	Append(batch []byte, index *uint64) error
}

var errNoSnapshots = errors.New("snapshots are off")

// serving runs one node until the process is killed.
func serving(open func(place) (appendLog, error)) func([]string) error {
	return func(args []string) error {
		if len(args) != 4+regions {
			return errors.New("a node needs its number, its folder, its ledger's accounts, its clients' address and the members' addresses")
		}
		node, err := strconv.Atoi(args[0])
		if err != nil {
			return err
		}
		accounts, err := strconv.ParseUint(args[2], 10, 64)
		if err != nil {
			return err
		}
		log, err := open(place{node, args[1], args[4:], openBooks(accounts)})
		if err != nil {
			return err
		}
		listener, err := net.Listen("tcp", args[3])
		if err == nil {
			err = rpc.RegisterName("Log", log)
		}
		if err == nil {
			rpc.Accept(listener)
		}
		return err
	}
}

// library is the clients of a peer that has no server of its own, and so runs in one of Nodes.
type library struct {
	binary, verb string
	cluster      *cluster
	conns        [regions][regions]libraryConn // by the clients' region, then by node
}

type libraryConn struct {
	mu     sync.Mutex
	client *rpc.Client
}

// Followers refuse writes, so the clients come to rest at the leader.
func (r *library) prefers(_, current int) int { return current }

func (r *library) command(c *cluster, node int) ([]string, error) {
	argv := []string{r.binary, r.verb, strconv.Itoa(node), c.path(node, "data"), strconv.Itoa(c.options.Accounts), c.nodes[node].api.Address}
	for i := range c.nodes {
		argv = append(argv, c.nodes[i].link.Address)
	}
	return argv, nil
}

// An empty batch also asks for the lead to be in region a.
func (r *library) connect(ctx context.Context, c *cluster) error {
	r.cluster = c
	return errors.Join(r.send(ctx, 0, 0, nil), r.send(ctx, 1, 0, nil), r.send(ctx, 2, 0, nil))
}

func (r *library) leader(ctx context.Context) (node int, err error) {
	for node = range regions {
		if err = r.send(ctx, node, node, nil); err == nil {
			break
		}
	}
	return node, err
}

func (r *library) send(ctx context.Context, region, node int, batch []byte) (err error) {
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

func (c *libraryConn) drop(client *rpc.Client) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if client != nil && c.client == client {
		_, c.client = client.Close(), nil
	}
}

// Connections end with the network.
func (r *library) close() {}
