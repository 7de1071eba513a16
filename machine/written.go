package machine

// Tabled is a Machine whose state is in Tables. A node then proves a row as the newest within milliseconds of its change,
// and not only at the next state hash. An entry that changes a provable row must itself get it from Write, Add or Append.
type Tabled interface {
	// Tables are those that Snapshot would freeze now, or nil if there are none yet. It is called after every entry.
	Tables() *Tables
}

// Place is one row of a provable table.
type Place struct {
	Table *Table
	Slot  Slot
}

// Name is the one that the table was declared with.
func (t *Table) Name() string { return t.name }

// TakeWritten lists the provable rows that were written since its last call, some perhaps twice. It is for the node,
// and nothing is noted before its first call. The list is good until the next write.
func (s *Tables) TakeWritten() []Place {
	const kept = 1 << 12 // so that one large entry does not hold its memory for good
	places := s.written
	s.written, s.noting = places[:0], true
	if cap(places) > kept {
		s.written = nil
	}
	return places
}
