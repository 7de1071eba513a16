package gate

import (
	"context"
	"io"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tally/internal/net/frame/protoframe"
)

const (
	// maxElements is well above what the largest valid request holds.
	maxElements = 1 << 17
	// A request with more than manyElements takes turns with the calls, at about so many in a slice.
	manyElements, elementsPerSlice = 2048, 2048
)

// Codec counts what a request would decode to, and charges for that before codec decodes it.
func Codec(codec connect.Codec) connect.Codec { return countingCodec{codec} }

type countingCodec struct{ connect.Codec }

func (cc countingCodec) UnmarshalRead(ctx context.Context, source io.Reader, message any) error {
	raw, err := protoframe.Buffer(source)
	if err != nil {
		return err
	}
	var elements int
	if cc.Name() == connect.CodecNameJSON {
		elements = jsonElements(raw.Bytes())
	} else {
		elements = protoframe.Elements(raw.Bytes(), message.(proto.Message), maxElements)
	}
	if c, guarded := ctx.Value(callKey{}).(*call); guarded {
		if err := c.payDecoding(ctx, raw.Len(), elements); err != nil {
			return err
		}
	}
	return cc.Codec.UnmarshalRead(ctx, raw, message)
}

func (c *call) payDecoding(ctx context.Context, size, elements int) error {
	if elements > manyElements {
		if err := c.workAside(ctx, slice*time.Duration(min(elements, maxElements))/elementsPerSlice); err != nil {
			return err
		}
	}
	if elements > maxElements {
		return connect.Errorf(connect.CodeInvalidArgument, "a request may hold %d fields and elements at most; send fewer at a time", maxElements)
	}
	if err := c.web.pay(int64(size)); err != nil {
		return err
	}
	return exhausted(c.in.Charge(int64(elements) * protoframe.ElementBytes))
}

// jsonElements counts the values of a JSON text, roughly, and stops once they are too many.
func jsonElements(raw []byte) (count int) {
	for i, inString := 0, false; i < len(raw) && count <= maxElements; i++ {
		switch b := raw[i]; {
		case b == '"':
			inString = !inString
		case inString && b == '\\':
			i++
		case !inString && (b == ',' || b == '[' || b == '{'):
			count++
		}
	}
	return count
}
