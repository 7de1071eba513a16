package framed

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// message is encoded protobuf. The numbers of its fields are those of proto/tally/v1.
type message []byte

func (m message) withNumber(field protowire.Number, n uint64) message {
	if n == 0 {
		return m
	}
	return protowire.AppendVarint(protowire.AppendTag(m, field, protowire.VarintType), n)
}

func (m message) withFixed(field protowire.Number, n uint64) message {
	if n == 0 {
		return m
	}
	return protowire.AppendFixed64(protowire.AppendTag(m, field, protowire.Fixed64Type), n)
}

func (m message) withFlag(field protowire.Number, set bool) message {
	return m.withNumber(field, protowire.EncodeBool(set))
}

func (m message) withBytes(field protowire.Number, b []byte) message {
	if len(b) == 0 {
		return m
	}
	return protowire.AppendBytes(protowire.AppendTag(m, field, protowire.BytesType), b)
}

// values gives each value of a field, still encoded. It stops at a malformed one, and the answer then fails its checks.
func (m message) values(field protowire.Number) (values [][]byte) {
	for len(m) > 0 {
		number, _, size := protowire.ConsumeField(m)
		if size < 0 {
			break
		}
		if number == field {
			values = append(values, m[protowire.SizeTag(field):size])
		}
		m = m[size:]
	}
	return values
}

func (m message) number(field protowire.Number) uint64 {
	n, _ := protowire.ConsumeVarint(slices.Concat(m.values(field)...))
	return n
}

func (m message) list(field protowire.Number) [][]byte {
	values := m.values(field)
	for i := range values {
		values[i], _ = protowire.ConsumeBytes(values[i])
	}
	return values
}

// bytes is nil if the field is left out.
func (m message) bytes(field protowire.Number) message {
	if list := m.list(field); len(list) > 0 {
		return list[0]
	}
	return nil
}

func (m message) text(field protowire.Number) string { return string(m.bytes(field)) }
