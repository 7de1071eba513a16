package node

import (
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"
)

// mendText makes every string of a message valid UTF-8, without which it cannot be sent at all.
// A status quotes learners' addresses and a state machine's panics, which may be any bytes.
func mendText(m protoreflect.Message) {
	m.Range(func(field protoreflect.FieldDescriptor, v protoreflect.Value) bool {
		switch {
		case field.IsList():
			for i := range v.List().Len() {
				// A list of numbers may be shared between messages, as a histogram's bounds are.
				if element := mended(v.List().Get(i)); field.Kind() == protoreflect.StringKind {
					v.List().Set(i, element)
				}
			}
		case field.IsMap():
			whole := m.NewField(field)
			v.Map().Range(func(key protoreflect.MapKey, v protoreflect.Value) bool {
				whole.Map().Set(mended(key.Value()).MapKey(), mended(v))
				return true
			})
			m.Set(field, whole)
		default:
			m.Set(field, mended(v))
		}
		return true
	})
}

func mended(v protoreflect.Value) protoreflect.Value {
	switch held := v.Interface().(type) {
	case string:
		return protoreflect.ValueOfString(strings.ToValidUTF8(held, "\ufffd"))
	case protoreflect.Message:
		mendText(held)
	}
	return v
}
