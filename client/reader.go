package client

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/gen/tallyv1/tallyv1connect"
	"tally/internal/base/wait"
	"tally/internal/net/framedrpc"
	"tally/internal/net/pki"
	"tally/internal/net/transport"
	"tally/verify"
)

const (
	// readHedgeDelay is how long a node may take before the next one is asked too.
	readHedgeDelay = 250 * time.Millisecond
	maxResponse    = 16 << 20
)

// Freshness says how new a read must be. The zero value takes whatever the node has verified.
// A node that is too stale, or cannot reach the index or barrier in five seconds, answers [ErrUnavailable].
type Freshness struct {
	// MinIndex is the least verified index, which is a count of entries. See [Receipt.Fresh].
	MinIndex uint64
	// MaxStaleness is how far the node's log time may be behind its clock. Zero is no limit.
	MaxStaleness time.Duration
	// Barrier makes the read linearizable: it sees every command saved before it began. The reader checks that; see [Reader.Barrier].
	Barrier bool
}

func (f Freshness) message() *tallyv1.Freshness {
	if f == (Freshness{}) {
		return nil
	}
	staleness := min(max(f.MaxStaleness+time.Millisecond-1, 0).Milliseconds(), 1<<31)
	return &tallyv1.Freshness{MinIndex: f.MinIndex, MaxStalenessMs: uint32(staleness), Barrier: f.Barrier}
}

// Verified is the prefix of the log that an answer comes from. An answer has it even with [ErrNotFound].
type Verified struct {
	// Index is the verified index: the answer reflects exactly the entries below it.
	Index   uint64      `json:"index"`
	LogTime time.Time   `json:"log_time"`
	Root    verify.Hash `json:"root"`
}

// Reader reads from the nodes of a [Config]. It stays with a node while that works, and asks each
// of the others once when it fails or is slow. For old entries that they lack, it asks the voters. It is safe for concurrent use.
type Reader struct {
	trust     *Trust
	addresses []string
	transport *transport.Transport
	http      *http.Client
	nodes     sync.Map     // of address to *node
	favourite atomic.Int32 // the place of the node that answered last

	life context.Context //nolint:containedctx // It ends the cross-checks, which run in the background.
	end  context.CancelFunc
}

// node is the API of one node.
type node struct {
	address string
	log     tallyv1connect.LogServiceClient
	ledger  tallyv1connect.LedgerServiceClient
	frames  *framedrpc.Transport            // carries log and ledger
	streams tallyv1connect.LogServiceClient // over HTTP/2, for its flow control
	last    atomic.Pointer[parsedNote]
}

type parsedNote struct {
	text        string
	certificate verify.Certificate
}

// parse remembers the last note, which a busy reader gets many times over. It checks no signature.
func (n *node) parse(note string) (verify.Certificate, error) {
	if last := n.last.Load(); last != nil && last.text == note {
		return last.certificate, nil
	}
	parsed, err := verify.ParseNote([]byte(note))
	if err == nil {
		n.last.Store(&parsedNote{note, parsed})
	}
	return parsed, err
}

// NewReader returns a reader. It connects when it is first used.
func NewReader(config Config) (*Reader, error) {
	t, keeper, err := config.transport()
	if err != nil {
		return nil, err
	}
	if err := t.Identity().Require(pki.Client | pki.Reader | pki.Node | pki.Admin); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDenied, err)
	}
	r := &Reader{trust: config.Trust, addresses: slices.Clone(config.Nodes), transport: t, http: t.HTTPClient()}
	r.life, r.end = context.WithCancel(context.Background())
	r.trust.witness.enlist(r)
	go r.keepCredentials(r.life, keeper)
	return r, nil
}

// Close ends the reader's connections. A tail that is running ends with its own context.
func (r *Reader) Close() {
	if r.end != nil {
		r.end()
	}
	for _, n := range r.nodes.Range {
		n.(*node).frames.Close()
	}
	r.http.CloseIdleConnections()
}

// Trust is the cluster that the reader checks answers against.
func (r *Reader) Trust() *Trust { return r.trust }

func (r *Reader) node(address string) *node {
	if n, ok := r.nodes.Load(address); ok {
		return n.(*node)
	}
	frames := framedrpc.NewTransport(func(ctx context.Context) (net.Conn, error) {
		return r.transport.Dial(ctx, address, transport.Read)
	})
	unary := connect.NewClient(frames)
	streams := connect.NewClient(connecthttp.NewTransport(r.http, "https://"+address,
		connecthttp.WithCompressors(), connecthttp.WithReadMaxBytes(maxResponse)))
	n, _ := r.nodes.LoadOrStore(address, &node{
		address: address, frames: frames, streams: tallyv1connect.NewLogServiceClient(streams),
		log: tallyv1connect.NewLogServiceClient(unary), ledger: tallyv1connect.NewLedgerServiceClient(unary),
	})
	return n.(*node)
}

func (r *Reader) voters() []string {
	var addresses []string
	for _, seat := range r.trust.History().Membership().Seats {
		addresses = append(addresses, seat.Address)
	}
	return addresses
}

func (r *Reader) candidates() []string {
	if len(r.addresses) > 0 {
		return r.addresses
	}
	return r.voters()
}

// settled reports whether another node would give the same answer, or an equally good one.
func settled(err error) bool {
	return err == nil || errors.Is(err, ErrConflict) || errors.Is(err, ErrNotFound) || errors.Is(err, ErrDenied) || errors.Is(err, ErrInvalid)
}

// ask runs a read against the reader's nodes, and returns the first settled answer.
func ask[T any](ctx context.Context, r *Reader, read func(context.Context, *node) (T, error)) (T, error) {
	value, place, err := race(ctx, r, r.candidates(), int(r.favourite.Load()), read)
	r.favourite.Store(int32(place))
	if voters := r.otherVoters(err); len(voters) > 0 {
		value, _, votersErr := race(ctx, r, voters, 0, read)
		if settled(votersErr) {
			return value, votersErr
		}
		err = errors.Join(err, votersErr)
	}
	return value, err
}

// otherVoters lists the voters that are left to ask when the reader's own nodes have failed for lack of old entries.
func (r *Reader) otherVoters(failure error) []string {
	if !errors.Is(failure, ErrPruned) {
		return nil
	}
	own := r.candidates()
	return slices.DeleteFunc(r.voters(), func(address string) bool { return slices.Contains(own, address) })
}

// race asks the nodes in turn from the one at start, each when the one before has failed or is slow.
func race[T any](ctx context.Context, r *Reader, addresses []string, start int,
	read func(context.Context, *node) (T, error),
) (value T, place int, err error) {
	type answer struct {
		value T
		place int
		given bool
	}
	attempt := func(ctx context.Context, turn int) (answer, error) {
		place := (start + turn) % len(addresses)
		value, err := read(ctx, r.node(addresses[place]))
		if err != nil && !errors.Is(err, ErrNotFound) {
			err = explain(ctx, addresses[place], err)
		}
		return answer{value, place, true}, err
	}
	if len(addresses) == 1 {
		only, err := attempt(ctx, 0)
		return only.value, 0, err
	}
	got, err := wait.Hedge(ctx, len(addresses), readHedgeDelay, settled, attempt)
	if !got.given {
		return value, start, err
	}
	return got.value, got.place, err
}

// Refresh learns the membership changes that the nodes know of. Reads do so when they need to.
func (r *Reader) Refresh(ctx context.Context) error {
	_, err := ask(ctx, r, func(ctx context.Context, n *node) (struct{}, error) {
		return struct{}{}, r.learnHandovers(ctx, n)
	})
	return err
}

func (r *Reader) learnHandovers(ctx context.Context, n *node) error {
	for {
		known := r.trust.epoch()
		response, err := n.log.GetHandovers(ctx, &tallyv1.GetHandoversRequest{AfterEpoch: uint64(known)})
		if err != nil {
			return err
		}
		if err := r.trust.advanceEncoded(response.GetHandovers()); err != nil || r.trust.epoch() == known {
			return unverified(err)
		}
	}
}

// stated reads the prefix that an answer claims, and holds it to the request.
func stated(v *tallyv1.Verified, fresh Freshness) (Verified, error) {
	if len(v.GetRoot()) != len(verify.Hash{}) || v.GetIndex() < fresh.MinIndex {
		return Verified{}, fmt.Errorf("%w: it has no root, or its verified index %d is below %d", ErrUnverified, v.GetIndex(), fresh.MinIndex)
	}
	return Verified{v.GetIndex(), time.UnixMilli(v.GetLogTimeMs()).UTC(), verify.Hash(v.GetRoot())}, nil
}

// certified is an answer that carries a certificate.
type certified interface {
	GetCertificate() string
}

// certify checks an answer's certificate, and returns the prefix that it proves.
func (r *Reader) certify(ctx context.Context, n *node, answer certified, fresh Freshness) (*verify.Certificate, Verified, error) {
	parsed, err := n.parse(answer.GetCertificate())
	if err != nil {
		return nil, Verified{}, unverified(err)
	}
	c, err := r.trust.check(parsed)
	if errors.Is(err, verify.ErrUnknownEpoch) {
		if err := r.learnHandovers(ctx, n); err != nil {
			return nil, Verified{}, err
		}
		c, err = r.trust.check(parsed)
	}
	if errors.Is(err, verify.ErrOldEpoch) {
		err = r.bridge(ctx, n, parsed)
	}
	if err == nil && c.Size < fresh.MinIndex {
		err = fmt.Errorf("its verified index %d is below %d", c.Size, fresh.MinIndex)
	}
	return c, Verified{c.Size, time.UnixMilli(c.Time).UTC(), c.Root}, unverified(err)
}

// bridge accepts a lagging node's certificate of a retired membership, once some node has proved
// that the present membership's log extends it (R8).
func (r *Reader) bridge(ctx context.Context, lagging *node, old verify.Certificate) error {
	addresses := append([]string{lagging.address}, r.voters()...)
	_, _, err := race(ctx, r, addresses, 0, func(ctx context.Context, n *node) (none struct{}, _ error) {
		response, err := n.log.ProveConsistency(ctx, &tallyv1.ProveConsistencyRequest{OldSize: old.Size})
		if err != nil {
			return none, err
		}
		later, err := verify.ParseNote([]byte(response.GetCertificate()))
		if err != nil {
			return none, unverified(err)
		}
		if later.Epoch > r.trust.epoch() {
			if err := r.learnHandovers(ctx, n); err != nil {
				return none, err
			}
		}
		proof, err := toHashes(response.GetProof())
		if err == nil {
			err = r.trust.History().CheckPrefix(old, proof, later)
		}
		if errors.Is(err, verify.ErrOldEpoch) {
			return none, errBehind
		}
		return none, unverified(err)
	})
	return err
}
