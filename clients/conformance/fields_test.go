package conformance_test

import (
	"bytes"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// field is one value in a message, at a path such as state.witnesses.index.
type field struct {
	path  string
	value protoreflect.Value
	set   func(protoreflect.Value)
}

// fieldsOf lists the values that are set, at any depth.
func fieldsOf(m proto.Message) []field { return appendFields(nil, m.ProtoReflect(), "") }

func appendFields(fields []field, m protoreflect.Message, prefix string) []field {
	for i := range m.Descriptor().Fields().Len() {
		d := m.Descriptor().Fields().Get(i)
		add := func(value protoreflect.Value, set func(protoreflect.Value)) {
			if path := prefix + string(d.Name()); d.Message() != nil {
				fields = appendFields(fields, value.Message(), path+".")
			} else {
				fields = append(fields, field{path, value, set})
			}
		}
		switch {
		case !m.Has(d):
		case d.IsList():
			list := m.Mutable(d).List()
			for j := range list.Len() {
				add(list.Get(j), func(v protoreflect.Value) { list.Set(j, v) })
			}
		default:
			add(m.Get(d), func(v protoreflect.Value) { m.Set(d, v) })
		}
	}
	return fields
}

func flipped(raw []byte, at int) []byte {
	raw = bytes.Clone(raw)
	raw[at] ^= 1
	return raw
}

// nudge makes the smallest change to a value. In a certificate or an attestation, that falls in the last signature.
func (f field) nudge() {
	var changed any
	switch v := f.value.Interface().(type) {
	case []byte:
		changed = flipped(v, max(0, len(v)-10))
	case string:
		changed = string(flipped([]byte(v), max(0, len(v)-10)))
	case protoreflect.EnumNumber:
		changed = v + 1
	case uint64:
		changed = v + 1
	case uint32:
		changed = v + 1
	case int64:
		changed = v + 1
	case bool:
		changed = !v
	}
	f.set(protoreflect.ValueOf(changed))
}

// stretch makes bytes longer, and gives a number its top bit, which a language with signed or short numbers may lose.
func (f field) stretch() {
	switch v := f.value.Interface().(type) {
	case []byte:
		f.set(protoreflect.ValueOf(append(bytes.Clone(v), 0)))
	case string:
		f.set(protoreflect.ValueOf(v + "\n"))
	case protoreflect.EnumNumber:
		f.set(protoreflect.ValueOf(v + 256))
	case uint64:
		f.set(protoreflect.ValueOf(v ^ 1<<63))
	case uint32:
		f.set(protoreflect.ValueOf(v ^ 1<<31))
	case int64:
		f.set(protoreflect.ValueOf(v ^ -1<<63))
	}
}
