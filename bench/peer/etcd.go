package peer

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials/insecure"
)

// Etcd puts each batch under a new, ascending key. Its election timing is the default.
func Etcd(binary string) System { return &etcd{binary: binary} }

type etcd struct {
	binary string
	conns  [regions][regions]*grpc.ClientConn // by the clients' region, then by node
	keys   atomic.Uint64

	mu sync.Mutex
	// leading is the leader of term, the latest that was seen.
	leading int
	term    uint64
}

// A follower would forward the put, but the tail is far shorter when clients go to the leader.
func (e *etcd) prefers(int, int) int {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.leading
}

// watch notes whenever a node leads a new term, until its connection is closed.
func (e *etcd) watch(node int) {
	for ; e.conns[node][node].GetState() != connectivity.Shutdown; time.Sleep(retryPause) {
		if term, leads := e.leads(context.Background(), node); leads {
			e.mu.Lock()
			if term > e.term {
				e.leading, e.term = node, term
			}
			e.mu.Unlock()
		}
	}
}

func (e *etcd) leads(ctx context.Context, node int) (term uint64, leads bool) {
	status, err := e.admin(node).Status(ctx, &pb.StatusRequest{})
	return status.GetRaftTerm(), err == nil && status.GetLeader() == status.GetHeader().GetMemberId()
}

func (e *etcd) command(c *cluster, node int) ([]string, error) {
	var members []string
	for i := range c.nodes {
		members = append(members, fmt.Sprintf("n%d=http://%s", i, c.nodes[i].link.Address))
	}
	n := &c.nodes[node]
	return []string{
		e.binary, "--name", fmt.Sprint("n", node), "--data-dir", c.path(node, "data"), "--initial-cluster", strings.Join(members, ","),
		"--listen-client-urls", "http://" + n.api.Address, "--advertise-client-urls", "http://" + n.api.Address,
		"--listen-peer-urls", "http://" + n.link.Address, "--initial-advertise-peer-urls", "http://" + n.link.Address,
		"--logger", "zap", "--log-level", "error", "--quota-backend-bytes", "34359738368",
		// Short backend commits keep the tail low; the write-ahead log is synced regardless.
		"--backend-batch-interval", "10ms", "--snapshot-count", "1000000",
	}, nil
}

func (e *etcd) connect(ctx context.Context, c *cluster) (err error) {
	for i := range regions * regions {
		region, node := i/regions, i%regions
		if e.conns[region][node] != nil {
			continue
		}
		e.conns[region][node], err = grpc.NewClient("passthrough:///localhost", grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithConnectParams(grpc.ConnectParams{Backoff: backoff.Config{BaseDelay: 100 * time.Millisecond, Multiplier: 1}, MinConnectTimeout: 5 * time.Second}),
			grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return c.dial(ctx, region, node) }))
		if err != nil {
			return err
		}
		if region == node {
			go e.watch(node)
		}
	}
	for i := range regions * regions {
		if err := e.send(ctx, i/regions, i%regions, nil); err != nil {
			return err
		}
	}
	leader, err := e.leader(ctx)
	if err != nil || leader == 0 {
		return err
	}
	a, err := e.admin(0).Status(ctx, &pb.StatusRequest{})
	if err == nil {
		_, err = e.admin(leader).MoveLeader(ctx, &pb.MoveLeaderRequest{TargetID: a.GetHeader().GetMemberId()})
	}
	return errors.Join(errLeaderElsewhere, err)
}

func (e *etcd) admin(node int) pb.MaintenanceClient {
	return pb.NewMaintenanceClient(e.conns[node][node])
}

func (e *etcd) leader(ctx context.Context) (int, error) {
	for node := range regions {
		if _, leads := e.leads(ctx, node); leads {
			return node, nil
		}
	}
	return 0, errors.New("no node leads")
}

func (e *etcd) send(ctx context.Context, region, node int, batch []byte) error {
	key := binary.BigEndian.AppendUint64(nil, e.keys.Add(1))
	_, err := pb.NewKVClient(e.conns[region][node]).Put(ctx, &pb.PutRequest{Key: key, Value: batch})
	return err
}

func (e *etcd) close() {
	for i := range regions * regions {
		if conn := e.conns[i/regions][i%regions]; conn != nil {
			_ = conn.Close()
		}
	}
}
