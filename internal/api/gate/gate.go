// Package gate stands between a node's callers and its handlers, so that no caller can hurt the rest.
//
// It charges every request to its caller's name before the bytes are read or decoded, and every answer
// before it is encoded, until it has been sent. It ends calls whose caller has stalled. It shares the
// processor among all calls by name, and keeps part of it for the log.
//
// A handler begins in its call's turn. It calls [Rest] before a wait, [Turn] before it works on,
// and [Spend] for each part of an answer.
package gate

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"runtime"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tally/internal/api/gen/tallyv1/tallyv1connect"
	"tally/internal/base/budget"
	"tally/internal/base/wait"
	"tally/internal/credentials/pki"
	"tally/internal/net/framedrpc"
	"tally/internal/net/transport"
)

const (
	// callBytes is for a call's goroutine, headers and buffers.
	callBytes = 24 << 10
	// An answer is in memory as a message and again encoded, in a buffer that may have grown to twice its content.
	answerCopies = 3
	// tailBytes is for the batch that a stream of answers builds before anybody knows its size.
	tailBytes = 2 << 20
	// followBytes is for the entries that a follower's update keeps while it sends their links.
	followBytes = 256 << 10
	// A stream of requests may fill its flow-control window while it is not being read.
	windowBytes = 256 << 10

	// A refusal takes about refusalDelay, so that a caller who asks again at once cannot keep a core busy.
	refusalDelay = 100 * time.Millisecond
	maxDelayed   = 8192
)

// Gate guards one node. It is safe for concurrent use.
type Gate struct {
	budget     budget.Node
	turns      *turns
	brakes     brakes
	delayed    atomic.Int64
	maxRequest int64
	// patience is how long a caller may stall in the middle of a request, or of taking its answer.
	patience time.Duration
	// dropSilent also closes tails whose readers have paused, so it is only for a caller that lacks room.
	dropSilent func(context.Context) bool

	starved                      func() bool // nil on a node that does not vote
	awaitIdle                    func()
	handshakes, calls, responses *idleLine
}

// New returns the gate of a node. The work that takes turns gets a quarter of a voter's cores, and nearly all of a learner's.
func New(pools budget.Node, voter bool) *Gate {
	cores, share := runtime.GOMAXPROCS(0), 0.9
	if voter {
		share = 1.0 / 4
	}
	return &Gate{
		budget: pools, turns: newTurns(share*float64(cores), cores+1), patience: 20 * time.Second, maxRequest: MaxRequest,
		brakes: brakes{names: map[string]*brake{}}, dropSilent: transport.DropSilent,
	}
}

// NewSmall returns the gate of a server that has little memory, and no call that takes more than a few bytes.
func NewSmall(pools budget.Node) *Gate {
	g := New(pools, true)
	g.maxRequest = 64 << 10
	return g
}

// call is what the gate knows of one call.
type call struct {
	gate *Gate
	name string
	// in holds the request, and out the answer. In a stream, each belongs to one goroutine.
	in, out *budget.Tab
	json    bool
	web     *exchange // nil over frames

	parts int   // of the answer, so far
	spent int64 // bytes of those
	turn  turn
}

type callKey struct{}

func nameOf(ctx context.Context) string { return cmp.Or(pki.IdentityFrom(ctx).Name, budget.Anonymous) }

func (g *Gate) newCall(ctx context.Context) (*call, context.Context) {
	name := nameOf(ctx)
	c := &call{gate: g, name: name, in: g.budget.Bytes.Open(name), out: g.budget.Bytes.Open(name)}
	return c, context.WithValue(ctx, callKey{}, c)
}

func (c *call) close() {
	c.leaveTurn()
	c.in.Close()
	c.out.Close()
}

// Intercept is the gate's part of a [connect.Server].
func (g *Gate) Intercept(next connect.ServerFunc) connect.ServerFunc {
	return func(ctx context.Context, spec connect.Spec, stream connect.ServerStream) error {
		if framedrpc.IsQuick(ctx) {
			if err := g.quickTurn(ctx); err != nil {
				return err
			}
			return next(ctx, spec, stream)
		}
		c, overHTTP := ctx.Value(callKey{}).(*call)
		if !overHTTP {
			c, ctx = g.newCall(ctx)
			defer c.close()
		}
		err := c.run(ctx, spec, stream, next)
		c.leaveTurn()
		return c.verdict(ctx, err)
	}
}

// A command takes its turn in the voter's admission, so that its sender's reads do not hold it up.
var isCommand = map[string]bool{
	tallyv1connect.LogServiceSubmitProcedure:      true,
	tallyv1connect.LedgerServiceExecuteProcedure:  true,
	tallyv1connect.LedgerServiceOpenProcedure:     true,
	tallyv1connect.LedgerServiceTransferProcedure: true,
}

func (c *call) run(ctx context.Context, spec connect.Spec, stream connect.ServerStream, next connect.ServerFunc) error {
	guarded := &guardedStream{ServerStream: stream, call: c, ctx: ctx, kind: spec.StreamType}
	if c.web != nil {
		c.web.kind = spec.StreamType
		// An export holds a checkpoint, which no share counts.
		c.web.mayPause = spec.StreamType != connect.StreamTypeUnary && spec.Procedure != tallyv1connect.StateServiceExportStateProcedure
	}
	var lasting int64
	switch spec.StreamType {
	case connect.StreamTypeUnary:
		guarded.needsTurn = !isCommand[spec.Procedure]
		return next(ctx, spec, guarded)
	case connect.StreamTypeServer:
		if strings.HasPrefix(spec.Procedure, "/grpc.") { // a watch of health, which every stock client may hold
			return next(ctx, spec, guarded)
		}
		if spec.Procedure == tallyv1connect.LedgerServiceFollowProcedure { // Thousands may be open, and each spends as it goes.
			lasting = followBytes
			break
		}
		release, err := c.take(ctx, c.gate.budget.Tails, 1)
		if err != nil {
			return exhausted(err)
		}
		defer release()
		lasting, guarded.prepaid = tailBytes, tailBytes
	case connect.StreamTypeClient, connect.StreamTypeBidi:
		lasting = windowBytes
	}
	release, err := c.take(ctx, c.gate.budget.Bytes, lasting)
	if err != nil {
		return exhausted(err)
	}
	defer release()
	if spec.StreamType == connect.StreamTypeServer {
		if err := c.work(ctx, slice*tailBytes/binaryPerSlice/2); err != nil {
			return err
		}
	}
	return next(ctx, spec, guarded)
}

// take waits for room only if the caller's own dead connections are giving theirs back.
func (c *call) take(ctx context.Context, pool *budget.Pool, n int64) (release func(), err error) {
	for {
		release, err = pool.Take(c.name, n)
		if err == nil || !c.gate.dropSilent(ctx) || !wait.Sleep(ctx, refusalDelay) {
			return release, err
		}
	}
}

// verdict gives a failed call the code that stock clients expect.
func (c *call) verdict(ctx context.Context, err error) error {
	switch {
	case errors.Is(err, budget.ErrExhausted):
		c.in.Close()
		c.out.Close()
		c.slowDown(ctx, err)
	case err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded):
		if coded, ok := errors.AsType[*connect.Error](err); ok && coded.Code() == connect.CodeUnavailable {
			return connect.NewError(connect.CodeDeadlineExceeded, coded.Message())
		}
	}
	return err
}

// slowDown comes before a refusal.
func (c *call) slowDown(ctx context.Context, reason error) {
	g := c.gate
	if errors.Is(reason, budget.ErrExhausted) {
		g.dropSilent(ctx)
	}
	g.brakes.apply(c.name)
	defer g.delayed.Add(-1)
	if g.delayed.Add(1) <= maxDelayed {
		wait.Sleep(ctx, refusalDelay/2+rand.N(refusalDelay))
	}
}

func exhausted(err error) error {
	if err == nil {
		return nil
	}
	return connect.NewError(connect.CodeResourceExhausted, err.Error()).WithCause(err)
}

// An answer of several parts, or of over smallAnswer bytes, is long. A name builds only a few of those at once.
const smallAnswer = 32 << 10

// Turn waits for the call's next turn, unless its present one lasts. Its error is the call's. Call it from the handler's goroutine.
func Turn(ctx context.Context) error {
	if c, guarded := ctx.Value(callKey{}).(*call); guarded {
		return c.awaitTurn(ctx, false)
	}
	return nil
}

// Uncut does work that may take many slices, and cannot pause between them. Call it from the handler's goroutine.
func Uncut(ctx context.Context, work func() error) error {
	c, guarded := ctx.Value(callKey{}).(*call)
	if !guarded {
		return work()
	}
	if err := c.awaitTurn(ctx, true); err != nil {
		return err
	}
	defer c.payForOverrun()
	return work()
}

// Rest ends the call's turn. Call it from the handler's goroutine.
func Rest(ctx context.Context) {
	if c, guarded := ctx.Value(callKey{}).(*call); guarded {
		c.leaveTurn()
	}
}

// Spend accounts for a part of an answer, of about so many bytes, that the handler is going to build.
// It may wait for the caller's turn. Its error is the call's. Call it from the handler's goroutine.
func Spend(ctx context.Context, bytes int) error {
	c, guarded := ctx.Value(callKey{}).(*call)
	if !guarded {
		return nil
	}
	c.parts++
	if err := c.awaitTurn(ctx, c.parts > 1 || bytes > smallAnswer); err != nil {
		return err
	}
	if err := c.out.Charge(int64(bytes)); err != nil {
		return exhausted(err)
	}
	c.spent += int64(bytes)
	return nil
}

// guardedStream accounts for the messages of one call.
type guardedStream struct {
	connect.ServerStream
	*call
	ctx     context.Context
	kind    connect.StreamType
	prepaid int64
	// needsTurn is true of a unary call. Its turn begins once its request has come, however slowly.
	needsTurn bool
}

func (s *guardedStream) Receive(message any) error {
	err := s.receive(message)
	if err == nil && s.needsTurn {
		return s.awaitTurn(s.ctx, false)
	}
	return err
}

func (s *guardedStream) receive(message any) error {
	if s.web == nil {
		return s.ServerStream.Receive(message)
	}
	s.web.beginMessage()
	defer s.web.endMessage()
	return s.ServerStream.Receive(message)
}

// So many bytes are read, encoded and written in about one slice.
const binaryPerSlice, jsonPerSlice = 128 << 10, 32 << 10

func (s *guardedStream) Send(message any) error {
	// Receipts are neither held up nor refused. The commands that they answer were charged.
	if s.kind == connect.StreamTypeBidi {
		return s.ServerStream.Send(message)
	}
	size, perSlice := int64(proto.Size(message.(proto.Message))), int64(binaryPerSlice)
	if s.json {
		size, perSlice = size*3/2, jsonPerSlice
	}
	if size > smallAnswer {
		if err := s.work(s.ctx, slice*time.Duration(size)/time.Duration(perSlice)); err != nil {
			return err
		}
	}
	s.leaveTurn()
	owed := max(0, answerCopies*size-s.spent-s.prepaid)
	// A small answer may be a receipt, which must not turn into a refusal. Its call has paid for it.
	if size > smallAnswer {
		if err := s.out.Charge(owed); err != nil {
			return exhausted(err)
		}
	}
	err := s.ServerStream.Send(message)
	s.out.Release(owed + s.spent)
	s.parts, s.spent = 0, 0
	return err
}
