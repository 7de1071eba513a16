package api

import (
	"google.golang.org/protobuf/encoding/protowire"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/net/frame/protoframe"
)

// requestParser decodes the requests of framed streams. Unlike the protobuf library it copies no
// command and makes no new message, which at full load cost a voter a tenth of a core.
type requestParser struct {
	request  tallyv1.SubmitStreamRequest
	commands []*tallyv1.Command // for reuse
}

const (
	requestCommands   = protoframe.Field(1<<3 | protowire.BytesType)
	requestPing       = protoframe.Field(2<<3 | protowire.VarintType)
	requestEpoch      = protoframe.Field(3<<3 | protowire.VarintType)
	requestExpect     = protoframe.Field(4<<3 | protowire.BytesType)
	commandID         = protoframe.Field(1<<3 | protowire.BytesType)
	commandData       = protoframe.Field(2<<3 | protowire.BytesType)
	commandAttachment = protoframe.Field(3<<3 | protowire.BytesType)
	commandOpaque     = protoframe.Field(4<<3 | protowire.VarintType)
	readFreshness     = protoframe.Field(1<<3 | protowire.BytesType)
)

// parse returns a request that points into raw, and is good until the next call.
func (p *requestParser) parse(raw []byte) (*tallyv1.SubmitStreamRequest, error) {
	r := &p.request
	r.Commands, r.Ping, r.Epoch, r.Expect = nil, false, 0, r.GetExpect()[:0]
	return r, protoframe.EachField(raw, func(f protoframe.Field, number uint64, bytes []byte) error {
		switch f {
		case requestCommands:
			return p.addCommand(bytes)
		case requestPing:
			r.Ping = number != 0
		case requestEpoch:
			r.Epoch = number
		case requestExpect:
			if r.Expect = append(r.Expect, bytes); len(r.GetExpect()) > maxCommands {
				return errTooManyCommands
			}
		default:
		}
		return nil
	})
}

func (p *requestParser) addCommand(raw []byte) error {
	n := len(p.request.GetCommands())
	if n == maxCommands {
		return errTooManyCommands
	}
	if n == len(p.commands) {
		p.commands = append(p.commands, new(tallyv1.Command))
	}
	c := p.commands[n]
	p.request.Commands = p.commands[:n+1]
	c.Id, c.Data, c.Attachment, c.Opaque = "", nil, nil, false
	return protoframe.EachField(raw, func(f protoframe.Field, number uint64, bytes []byte) error {
		switch f {
		case commandID:
			c.Id = string(bytes)
		case commandData:
			c.Data = bytes
		case commandAttachment:
			c.Attachment = bytes
		case commandOpaque:
			c.Opaque = number != 0
		default:
		}
		return nil
	})
}
