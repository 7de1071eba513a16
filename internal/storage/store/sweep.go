package store

// An idle cluster certifies several empty blocks a second, which with a voter's journal is
// hundreds of megabytes a day. Each replaces the last, so the store gives their room back.
const (
	// sweepBytes is how much of that is worth a checkpoint: about a minute's.
	sweepBytes = 256 << 10
	// maxGap is the most that one gap record covers.
	maxGap = 1 << 30
)

// quiet is the stretch at the end of the log stream that has added nothing to the log.
type quiet struct {
	from      Position // where it starts
	lastEmpty Position // where the record of its last empty block starts, or 0
}

// sweepDue reports whether a checkpoint now would free enough.
func (s *Store) sweepDue(saved checkpoint) bool {
	q := s.view.Load().quiet
	return q.lastEmpty >= max(q.from, saved.label.synced)+sweepBytes
}

// sweep turns the quiet stretch before a durable checkpoint into one gap record, and then into a hole.
// Only a rebuild of the whole index reads the gap record. The caller holds checkpointing.
func (s *Store) sweep(c checkpoint) error {
	from, to := c.view.quiet.from, min(c.view.quiet.lastEmpty, c.journal)
	if from < s.gap.at {
		if from = s.gap.at - headerSize; s.gap.length >= maxGap {
			from = s.gap.end()
		}
	}
	if to < max(from, s.gap.end())+sweepBytes/2 || to-from > 2*maxGap || from < s.log.progress().start {
		return nil
	}
	gap := extent{from + headerSize, uint32(to - from - headerSize)}
	header := encodeHeader(kindGap, gap, 0)
	if err := s.log.patch(from, header[:]); err != nil {
		return s.classify(err)
	}
	s.gap = gap
	s.log.punch(gap.at, to)
	return nil
}
