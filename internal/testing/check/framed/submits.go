package framed

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"tally/internal/testing/check/record"
	"tally/internal/testing/check/spec"
)

const seats = 3

// submits is tally-submit/1.
type submits struct {
	certificate string // the last that came
}

// refusals gives each Refusal the error code with the same meaning.
var refusals = []string{"", "resource_exhausted", "unavailable", "out_of_range", "already_exists", "invalid_argument", "data_loss", "resource_exhausted"}

func (*submits) encode(_ uint64, calls []*record.Call) (frames []byte) {
	for calls := range slices.Chunk(calls, 1+rand.IntN(8)) {
		var request message
		for _, call := range calls {
			if call.Method == record.Expect {
				leaf := spec.Leaf(call.Entry())
				request = request.withBytes(4, leaf[:])
				continue
			}
			request = request.withBytes(1, encodeCommand(call.Request.Command))
		}
		frames = appendFrame(frames, request.withFlag(2, rand.IntN(8) == 0)) // a ping keeps the stream open
	}
	return frames
}

// Spoiled is a frame of tally-submit/1 that has a whole command, and then a byte that cannot be decoded.
func Spoiled(c *record.Command) []byte {
	return appendFrame(nil, append(message{}.withBytes(1, encodeCommand(c)), 0xff))
}

func encodeCommand(c *record.Command) message {
	return message{}.withBytes(1, []byte(c.ID)).withBytes(2, c.Data).withBytes(3, c.Attachment).withFlag(4, c.Opaque).withFixed(5, c.Checksum)
}

func (s *submits) decode(frame []byte, claim func(uint64) *record.Call) error {
	response := message(frame)
	if certificate := response.bytes(2); certificate != nil {
		s.certificate = spec.Note(certificate)
	}
	if leader := response.number(5); leader > seats {
		return fmt.Errorf("there is no seat %d to lead", leader)
	}
	for _, raw := range response.list(1) {
		outcome := message(raw)
		what, number := "command", outcome.number(1)
		if outcome.number(7) != 0 {
			what, number = "expected leaf", number+expected
		}
		call, refusal := claim(number), outcome.number(2)
		switch {
		case call == nil:
			return fmt.Errorf("%s %d was not sent, or has been answered before", what, outcome.number(1))
		case refusal >= uint64(len(refusals)):
			return fmt.Errorf("there is no refusal %d", refusal)
		case refusal > 0:
			call.Code, call.Message = refusals[refusal], outcome.text(3)
		default:
			e := call.Entry()
			e.Index, e.Result, e.Proof = outcome.number(4), outcome.bytes(5), slices.Collect(slices.Chunk([]byte(outcome.bytes(6)), 32))
			call.Answer = record.Answer{Entry: &e, Certificate: s.certificate}
		}
	}
	return nil
}
