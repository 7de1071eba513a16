package store

import "slices"

// An idle cluster certifies several empty blocks a second, which with a voter's journal is
// hundreds of megabytes a day. Each replaces the last, so the store gives their room back.
const (
	// holeBytes is how much of that is worth a checkpoint: about a minute's.
	holeBytes = 256 << 10
	// minGap is the shortest stretch that frees whole pages.
	minGap = 8 << 10
	// maxGap is the most that one gap record covers.
	maxGap = 1 << 30
)

// stretch is a part of the log stream that has added nothing to the log.
type stretch struct {
	from, to Position // to is where the record of its last empty block starts, or 0
	size     uint64   // of the log meanwhile
}

func (q stretch) length() Position { return max(q.to, q.from) - q.from }

// quiet has the stretch at the end of the log stream, and the earlier ones that are not swept yet.
type quiet struct {
	stretch
	earlier []stretch
}

// follow notes a change of the log stream, which now ends at a position. empty is where it put an empty block, or 0.
func (q *quiet) follow(empty, end Position, size uint64, swept Position) {
	if empty != 0 && q.from != 0 {
		q.to = empty
		return
	}
	if q.length() >= minGap {
		q.earlier = append(slices.Clip(q.after(swept)), q.stretch)
	}
	q.stretch = stretch{from: end, size: size}
}

// after returns the earlier stretches that end after a position.
func (q quiet) after(swept Position) []stretch {
	for len(q.earlier) > 0 && q.earlier[0].to <= swept {
		q.earlier = q.earlier[1:]
	}
	return q.earlier
}

// holesDue reports whether a checkpoint now would free enough.
func (s *Store) holesDue(saved checkpoint) bool {
	q, idle := s.view.Load().quiet, Position(0)
	for _, st := range append(slices.Clip(q.after(saved.label.synced)), q.stretch) {
		st.from = max(st.from, saved.label.synced)
		idle += st.length()
	}
	return idle >= holeBytes
}

// punchHoles turns each quiet stretch before a durable checkpoint into one gap record, and then into a hole.
// Only a rebuild of the whole index reads the gap records. The caller holds checkpointing.
func (s *Store) punchHoles(c checkpoint) error {
	q := c.view.quiet
	for _, st := range append(slices.Clip(q.after(Position(s.swept.Load()))), q.stretch) {
		if st.from >= c.journal || st.size < c.view.first() {
			continue
		}
		if err := s.punchStretch(c, st); err != nil {
			return err
		}
		if st.to <= c.journal && st != q.stretch {
			s.swept.Store(uint64(st.to))
		}
	}
	return nil
}

func (s *Store) punchStretch(c checkpoint, st stretch) error {
	from, done := st.from, st.from
	if from < s.gap.at {
		from, done = s.gap.at-headerSize, s.gap.end()
		if s.gap.length >= maxGap {
			from = done
		}
	}
	to := s.unusedUpTo(c, st, done)
	if to < done+minGap || to-from > 2*maxGap || from < s.log.progress().start {
		return nil
	}
	gap := extent{from + headerSize, uint32(to - from - headerSize)}
	header := encodeHeader(kindGap, gap, 0)
	s.log.patchChunks(from, header[:])
	if err := s.log.overwrite([]piece{{from, header[:]}}); err != nil {
		return s.classify(err)
	}
	s.gap = gap
	s.log.punch(gap.at, to)
	return nil
}

// unusedUpTo returns where the first record of a stretch starts, from a position on, that is still of use.
// A voter's later blocks may point into journal records that it wrote meanwhile.
func (s *Store) unusedUpTo(c checkpoint, st stretch, from Position) Position {
	to := min(st.to, c.journal)
	used, err := s.lowestFrom(c.view, st.size)
	if err != nil {
		return from
	} else if used >= to {
		return to
	}
	in := s.log.reader()
	defer in.close()
	to, _ = scan(in, from, used, func(_ recordKind, e extent, _ []byte) error {
		if e.end() > used {
			return errEnough
		}
		return nil
	})
	return to
}
