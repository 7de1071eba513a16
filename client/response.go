package client

import (
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/net/frame/protoframe"
)

// responseParser decodes a stream's responses in place. With the protobuf library, a third of a
// command's garbage was the copies of its receipt.
type responseParser struct {
	response tallyv1.SubmitStreamResponse
	outcomes []*tallyv1.Outcome // for reuse
}

var responseParsers = sync.Pool{New: func() any { return new(responseParser) }}

const (
	responseOutcomes    = protoframe.Field(1<<3 | protowire.BytesType)
	responseCertificate = protoframe.Field(2<<3 | protowire.BytesType)
	responsePong        = protoframe.Field(3<<3 | protowire.VarintType)
	responseHandovers   = protoframe.Field(4<<3 | protowire.BytesType)
	responseLeader      = protoframe.Field(5<<3 | protowire.VarintType)
	outcomeSequence     = protoframe.Field(1<<3 | protowire.VarintType)
	outcomeRefusal      = protoframe.Field(2<<3 | protowire.VarintType)
	outcomeDetail       = protoframe.Field(3<<3 | protowire.BytesType)
	outcomeIndex        = protoframe.Field(4<<3 | protowire.VarintType)
	outcomeResult       = protoframe.Field(5<<3 | protowire.BytesType)
	outcomeProof        = protoframe.Field(6<<3 | protowire.BytesType)
	outcomeExpected     = protoframe.Field(7<<3 | protowire.VarintType)
)

// parse returns a response that points into raw, and is good until the next call.
func (p *responseParser) parse(raw []byte) (*tallyv1.SubmitStreamResponse, error) {
	r := &p.response
	*r = tallyv1.SubmitStreamResponse{}
	return r, protoframe.EachField(raw, func(f protoframe.Field, number uint64, bytes []byte) error {
		switch f {
		case responseOutcomes:
			return p.addOutcome(bytes)
		case responseCertificate:
			r.Certificate = bytes
		case responsePong:
			r.Pong = number != 0
		case responseLeader:
			r.Leader = uint32(number)
		case responseHandovers:
			r.Handovers = append(r.Handovers, append([]byte{}, bytes...))
		default:
		}
		return nil
	})
}

func (p *responseParser) addOutcome(raw []byte) error {
	n := len(p.response.GetOutcomes())
	if n == len(p.outcomes) {
		p.outcomes = append(p.outcomes, new(tallyv1.Outcome))
	}
	o := p.outcomes[n]
	p.response.Outcomes, *o = p.outcomes[:n+1], tallyv1.Outcome{}
	return protoframe.EachField(raw, func(f protoframe.Field, number uint64, bytes []byte) error {
		switch f {
		case outcomeSequence:
			o.Sequence = number
		case outcomeRefusal:
			o.Refusal = tallyv1.Refusal(number)
		case outcomeDetail:
			o.Detail = string(bytes)
		case outcomeIndex:
			o.Index = number
		case outcomeResult:
			o.Result = bytes
		case outcomeProof:
			o.Proof = bytes
		case outcomeExpected:
			o.Expected = number != 0
		default:
		}
		return nil
	})
}
