package api

import (
	"google.golang.org/protobuf/encoding/protowire"

	"tally/internal/gen/tallyv1"
)

// requestParser decodes the requests of framed streams. Unlike the protobuf library it copies no
// command and makes no new message, which at full load cost a voter a tenth of a core.
type requestParser struct {
	request  tallyv1.SubmitStreamRequest
	commands []*tallyv1.Command // for reuse
}

// field is a field's number and wire type, as they are encoded.
type field uint64

const (
	requestCommands   = field(1<<3 | protowire.BytesType)
	requestPing       = field(2<<3 | protowire.VarintType)
	requestEpoch      = field(3<<3 | protowire.VarintType)
	commandID         = field(1<<3 | protowire.BytesType)
	commandData       = field(2<<3 | protowire.BytesType)
	commandAttachment = field(3<<3 | protowire.BytesType)
	commandOpaque     = field(4<<3 | protowire.VarintType)
	readFreshness     = field(1<<3 | protowire.BytesType)
)

// parse returns a request that points into raw, and is good until the next call.
func (p *requestParser) parse(raw []byte) (*tallyv1.SubmitStreamRequest, error) {
	r := &p.request
	r.Commands, r.Ping, r.Epoch = nil, false, 0
	return r, eachField(raw, func(f field, number uint64, bytes []byte) error {
		switch f {
		case requestCommands:
			return p.addCommand(bytes)
		case requestPing:
			r.Ping = number != 0
		case requestEpoch:
			r.Epoch = number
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
	return eachField(raw, func(f field, number uint64, bytes []byte) error {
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

// eachField gives visit each field of a message, with its value if that is a number or bytes.
func eachField(raw []byte, visit func(f field, number uint64, bytes []byte) error) error {
	for len(raw) > 0 {
		name, kind, n := protowire.ConsumeTag(raw)
		if n < 0 {
			return protowire.ParseError(n)
		}
		raw = raw[n:]
		var number uint64
		var bytes []byte
		switch kind {
		case protowire.VarintType:
			number, n = protowire.ConsumeVarint(raw)
		case protowire.BytesType:
			bytes, n = protowire.ConsumeBytes(raw)
		default:
			n = protowire.ConsumeFieldValue(name, kind, raw)
		}
		if n < 0 {
			return protowire.ParseError(n)
		}
		if err := visit(field(protowire.EncodeTag(name, kind)), number, bytes); err != nil {
			return err
		}
		raw = raw[n:]
	}
	return nil
}
