package protoframe

import (
	"bytes"
	"context"
	"fmt"
	"io"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"connectrpc.com/connect/v2/connectproto"
	"google.golang.org/protobuf/proto"
)

// answerElements is far more than a page of history or a batch of a tail holds.
const answerElements = 1 << 18

// CheckAnswer refuses a node's answer that would decode to many times its length.
func CheckAnswer(raw []byte, message proto.Message) error {
	if len(raw) > 2*answerElements && Elements(raw, message, answerElements) > answerElements {
		return fmt.Errorf("the node's answer holds more than %d elements, which no true one does", answerElements)
	}
	return nil
}

// CheckingAnswers has an HTTP client pass each answer to CheckAnswer before it is decoded.
func CheckingAnswers() connecthttp.Option {
	return connecthttp.WithCodecs(checkingCodec{connectproto.NewBinaryCodec()})
}

type checkingCodec struct{ connect.Codec }

func (c checkingCodec) UnmarshalRead(ctx context.Context, source io.Reader, message any) error {
	raw, err := Buffer(source)
	if err == nil {
		err = CheckAnswer(raw.Bytes(), message.(proto.Message))
	}
	if err != nil {
		return err
	}
	return c.Codec.UnmarshalRead(ctx, raw, message)
}

// Buffer gives a codec all of its source, with no copy if that is a buffer already.
func Buffer(source io.Reader) (*bytes.Buffer, error) {
	if raw, buffered := source.(*bytes.Buffer); buffered {
		return raw, nil
	}
	raw := new(bytes.Buffer)
	_, err := raw.ReadFrom(source)
	return raw, err
}
