package archive

import (
	"tally/internal/base/wire"
	"tally/verify"
)

// stamped is set in the length of an outcome from the switch on. An earlier one is written as its bare result,
// as the second release wrote it. A result can hold any bytes, so only this bit tells the two apart.
const stamped = 1 << 31

// AppendOutcome writes an encoded outcome as archives and data folders hold it.
func AppendOutcome(w wire.Writer, outcome []byte) wire.Writer {
	if result, bare := verify.BareResult(outcome); bare {
		w.Bytes(result)
		return w
	}
	w.U32(stamped | uint32(len(outcome)))
	w.Raw(outcome)
	return w
}

// ReadOutcome undoes AppendOutcome. What it returns may share the reader's memory.
func ReadOutcome(r *wire.Reader) []byte {
	length := r.U32()
	held := r.Raw(int(length &^ stamped))
	if length&stamped != 0 {
		return held
	}
	return verify.BareOutcome(held)
}
