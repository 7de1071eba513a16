package protoframe

import "google.golang.org/protobuf/encoding/protowire"

// Field is a field's number and wire type, as they are encoded: number<<3 | type.
type Field uint64

// EachField gives visit each field of a message, with its value if that is a number or bytes.
// It is for judging a message before memory is spent on decoding it.
func EachField(raw []byte, visit func(f Field, number uint64, bytes []byte) error) error {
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
		if err := visit(Field(protowire.EncodeTag(name, kind)), number, bytes); err != nil {
			return err
		}
		raw = raw[n:]
	}
	return nil
}
