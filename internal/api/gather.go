package api

import (
	"tally/internal/gen/tallyv1"
	"tally/internal/voter"
	"tally/verify"
)

// A gathering goes to the voter once it has this much, which with one more request is still less
// than the voter takes at once.
const (
	gatherEntries = 4096
	gatherBytes   = 1 << 20
)

// gathering is the commands, of one stream or many, that the voter is about to get in one call.
type gathering struct {
	*Server
	entries []verify.Entry
	bytes   int
	origins []origin
}

// origin is a stretch of a gathering's entries that were consecutive in one stream.
type origin struct {
	session *session
	first   uint64 // the sequence number
	count   int
}

// add takes a request's commands, whose bytes must stay as they are until forward has been called.
func (g *gathering) add(from *session, request *tallyv1.SubmitStreamRequest) error {
	sequence, err := from.admitRequest(request)
	if err != nil {
		return err
	}
	for _, command := range request.GetCommands() {
		if entry, err := toEntry(command, from.submitter); err != nil {
			from.answer(sequence, []voter.Outcome{{Err: err}})
		} else {
			g.addEntry(from, sequence, entry)
		}
		sequence++
	}
	if len(g.entries) >= gatherEntries || g.bytes >= gatherBytes {
		g.forward()
	}
	return nil
}

func (g *gathering) addEntry(from *session, sequence uint64, entry verify.Entry) {
	g.entries, g.bytes = append(g.entries, entry), g.bytes+len(entry.Command)+len(entry.Attachment)
	if n := len(g.origins); n > 0 {
		if last := &g.origins[n-1]; last.session == from && last.first+uint64(last.count) == sequence {
			last.count++
			return
		}
	}
	g.origins = append(g.origins, origin{from, sequence, 1})
}

// forward gives the voter what has been gathered. Each outcome goes back to its stream.
func (g *gathering) forward() {
	if len(g.entries) == 0 {
		return
	}
	origins := append([]origin(nil), g.origins...)
	answer := func(outcomes []voter.Outcome) {
		for _, o := range origins {
			o.session.answer(o.first, outcomes[:o.count])
			outcomes = outcomes[o.count:]
		}
	}
	if err := g.submit(g.entries, answer); err != nil {
		outcomes := make([]voter.Outcome, len(g.entries))
		for i := range outcomes {
			outcomes[i].Err = err
		}
		answer(outcomes)
	}
	clear(g.entries)
	clear(g.origins)
	g.entries, g.origins, g.bytes = g.entries[:0], g.origins[:0], 0
}
