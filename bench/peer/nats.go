package peer

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"strconv"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
)

// JetStream publishes each batch to one file stream with three replicas and `sync_interval: always`.
func JetStream(binary string) System { return &jetStream{binary: binary} }

const streamName = "LOG"

type jetStream struct {
	binary  string
	streams [regions][regions]jetstream.JetStream // by the clients' region, then by node
}

func (j *jetStream) prefers(region, _ int) int { return region }

func (j *jetStream) command(c *cluster, node int) ([]string, error) {
	n := &c.nodes[node]
	config := fmt.Sprintf(`server_name: "%d"
listen: %q
jetstream { store_dir: %q, max_file_store: 40G, sync_interval: always }
cluster { name: bench, listen: %q, routes: ["nats://%s", "nats://%s"] }
`, node, n.api.Address, c.path(node, "data"), n.link.Address, c.nodes[(node+1)%regions].link.Address, c.nodes[(node+2)%regions].link.Address)
	return []string{j.binary, "-c", c.path(node, "conf")}, os.WriteFile(c.path(node, "conf"), []byte(config), 0o600)
}

// pinned dials one node whatever address the client library asks for.
type pinned func() (net.Conn, error)

func (p pinned) Dial(string, string) (net.Conn, error) { return p() }

func (j *jetStream) connect(ctx context.Context, c *cluster) error {
	for i := range regions * regions {
		region, node := i/regions, i%regions
		if j.streams[region][node] != nil {
			continue
		}
		dial := pinned(func() (net.Conn, error) { return c.dial(context.Background(), region, node) })
		conn, err := nats.Connect(c.nodes[node].api.Address, nats.SetCustomDialer(dial),
			nats.MaxReconnects(-1), nats.ReconnectWait(100*time.Millisecond), nats.ReconnectBufSize(-1), nats.ErrorHandler(func(*nats.Conn, *nats.Subscription, error) {}))
		if err != nil {
			return err
		}
		if j.streams[region][node], err = jetstream.New(conn); err != nil {
			return err
		}
	}
	home := j.streams[0][0]
	if _, err := home.CreateStream(ctx, jetstream.StreamConfig{Name: streamName, Replicas: regions, Storage: jetstream.FileStorage}); err != nil {
		return err
	}
	if leader, err := j.leader(ctx); err != nil || leader != 0 {
		_, stepErr := home.Conn().RequestWithContext(ctx, "$JS.API.STREAM.LEADER.STEPDOWN."+streamName, []byte(`{"placement":{"preferred":"0"}}`))
		return errors.Join(errLeaderElsewhere, err, stepErr)
	}
	for i := range regions * regions {
		if err := j.send(ctx, i/regions, i%regions, nil); err != nil {
			return err
		}
	}
	return nil
}

func (j *jetStream) leader(ctx context.Context) (int, error) {
	stream, err := j.streams[0][0].Stream(ctx, streamName)
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(stream.CachedInfo().Cluster.Leader)
}

func (j *jetStream) send(ctx context.Context, region, node int, batch []byte) error {
	_, err := j.streams[region][node].Publish(ctx, streamName, batch, jetstream.WithRetryAttempts(0))
	return err
}

func (j *jetStream) close() {
	for i := range regions * regions {
		if stream := j.streams[i/regions][i%regions]; stream != nil {
			stream.Conn().Close()
		}
	}
}
