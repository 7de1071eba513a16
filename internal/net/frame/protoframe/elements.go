package protoframe

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// ElementBytes is about what an element takes once it is decoded, which two bytes can encode.
const ElementBytes = 192

const maxDepth = 16

// Elements counts the nested messages and list elements that raw would put in a message, and stops once they are more than most.
// It leaves malformed input for the decoder to name.
func Elements(raw []byte, message proto.Message, most int) int {
	return elements(raw, message.ProtoReflect().Descriptor(), most, maxDepth)
}

func elements(raw []byte, descriptor protoreflect.MessageDescriptor, most, depth int) (count int) {
	for len(raw) > 0 && count <= most {
		number, kind, length := protowire.ConsumeField(raw)
		if length < 0 {
			return count
		}
		encoded := raw[:length]
		raw = raw[length:]
		field := descriptor.Fields().ByNumber(number)
		if field == nil || !field.IsList() && field.Message() == nil {
			continue
		}
		count++
		if kind != protowire.BytesType {
			continue
		}
		_, _, tag := protowire.ConsumeTag(encoded)
		value, _ := protowire.ConsumeBytes(encoded[tag:])
		switch {
		case field.Message() != nil && depth == 0:
			return most + 1
		case field.Message() != nil:
			count += elements(value, field.Message(), most, depth-1)
		case field.Kind() != protoreflect.BytesKind && field.Kind() != protoreflect.StringKind:
			count += len(value) * 16 / ElementBytes // packed numbers
		}
	}
	return count
}
