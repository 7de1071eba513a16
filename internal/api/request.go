package api

import (
	"google.golang.org/protobuf/encoding/protowire"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/net/frame/protoframe"
)

const (
	requestCommands = protoframe.Field(1<<3 | protowire.BytesType)
	requestExpect   = protoframe.Field(4<<3 | protowire.BytesType)
	// leastField is a tag and a length of zero.
	leastField = 2
)

// decodeRequest replaces all that a request holds. It then points into raw. It counts first, since two bytes make
// a command that takes over a hundred in memory.
func decodeRequest(request *tallyv1.SubmitStreamRequest, raw []byte) error {
	resetRequest(request) // decoding appends
	if len(raw) > leastField*maxCommands {
		commands, expected := 0, 0
		err := protoframe.EachField(raw, func(f protoframe.Field, _ uint64, _ []byte) error {
			switch f {
			case requestCommands:
				commands++
			case requestExpect:
				expected++
			default:
			}
			if max(commands, expected) > maxCommands {
				return errTooManyCommands
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return request.UnmarshalVTUnsafe(raw)
}

// resetRequest empties a request for the next decoding, and lets go of the bytes that it pointed into.
func resetRequest(request *tallyv1.SubmitStreamRequest) {
	for _, c := range request.GetCommands() {
		c.Data, c.Attachment = nil, nil
	}
	clear(request.GetExpect())
	request.ResetVT()
}
