package traffic

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	random "math/rand/v2"
	"sync"
	"time"

	"tally/internal/testing/check/framed"
	"tally/internal/testing/check/record"
	"tally/internal/testing/check/spec"
)

// abuses is what a careless or hostile holder of a client's credential may do to one node.
var abuses = []struct {
	kind  string
	calls int // at once
	do    func(*Traffic, context.Context, record.Target)
}{
	{"flood", 300, (*Traffic).flood},
	{"bad commands", 12, (*Traffic).sendBadCommand},
	{"bad frames", 30, (*Traffic).sendBadFrame},
	{"spoiled frames", 30, (*Traffic).sendSpoiledFrame},
	{"silent connections", 200, (*Traffic).staySilent},
	{"reads that wait", 300, (*Traffic).readAhead},
}

// Abuse has Mallory misuse one node after another until ctx ends.
func (t *Traffic) Abuse(ctx context.Context) {
	for pause(ctx, random.N(5*time.Second)) {
		abuse, node := anyOf(abuses...), anyOf(t.anyVoter(), t.anyVoter(), anyOf(t.Nodes.Learners()...))
		t.Record.Fault("abuse: " + abuse.kind)
		t.Record.Tell("mallory's %s on %s", abuse.kind, node.Name)
		limited, stop := context.WithTimeout(ctx, 2*time.Second)
		var calls sync.WaitGroup
		for range abuse.calls {
			calls.Go(func() { abuse.do(t, limited, node) })
		}
		calls.Wait()
		stop()
	}
}

var filler = bytes.Repeat([]byte("filler! "), 1<<17+1)

// flood ignores the stream's credit.
func (t *Traffic) flood(ctx context.Context, node record.Target) {
	command := t.command([]byte("flood"), 0)
	command.Opaque, command.Attachment = true, filler[:2000]
	if oneIn(300) {
		command.Attachment = filler[:record.MaxCommand-len(command.Data)]
	}
	t.call(ctx, t.Mallory, node, record.Submit, record.Request{Command: command})
}

func (t *Traffic) sendBadCommand(ctx context.Context, node record.Target) {
	command := t.command(payment.Encode(), 0)
	switch random.IntN(7) {
	case 0:
		command.Attachment = filler[:record.MaxCommand+1-len(command.Data)]
	case 1, 2:
		command.ID = command.ID[:14] + "4" + command.ID[15:]
	case 3, 4:
		command.ID = spec.ID(time.Now().Add(time.Hour).UnixMilli(), random.Uint64(), random.Uint64())
	default:
		command.Checksum = spec.Checksum(command.Entry(t.Mallory.Name)) ^ 1<<random.IntN(64)
	}
	t.call(ctx, t.Mallory, node, record.Submit, record.Request{Command: command})
}

// sendBadFrame sends noise, or the start of a frame that never ends.
func (t *Traffic) sendBadFrame(ctx context.Context, node record.Target) {
	out, _, err := t.Mallory.framed.Open(ctx, node.Address, anyOf("tally-submit/1", "tally-read/1"))
	if err != nil {
		return
	}
	noise := make([]byte, random.IntN(200))
	rand.Read(noise)
	_, _ = out.Write(append(binary.BigEndian.AppendUint32(nil, anyOf(uint32(len(noise)), 4<<20, 1<<32-1)), noise...)) // the node may hang up
	<-ctx.Done()
}

// sendSpoiledFrame is not recorded, so its payment from Alice's account must never be in the log, under any name.
func (t *Traffic) sendSpoiledFrame(ctx context.Context, node record.Target) {
	pause(ctx, random.N(time.Second))
	out, in, err := t.Mallory.framed.Open(ctx, node.Address, "tally-submit/1")
	if err == nil {
		_, _ = out.Write(framed.Spoiled(t.command(payment.Encode(), 0))) // the node may hang up
		_, _ = in.ReadByte()
	}
}

func (t *Traffic) staySilent(ctx context.Context, node record.Target) {
	if conn, err := t.Mallory.Dial(ctx, "tcp", node.Address); err == nil {
		<-ctx.Done()
		conn.Close()
	}
}

func (t *Traffic) readAhead(ctx context.Context, node record.Target) {
	t.call(ctx, t.Mallory, node, record.GetCertificate, record.Request{Freshness: anyOf(record.Freshness{MinIndex: 1 << 40}, record.Freshness{Barrier: true})})
}
