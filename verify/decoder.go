package verify

// maxKnownSubmitters bounds a Decoder's memory. Past it, it starts afresh.
const maxKnownSubmitters = 1 << 14

// Decoder is [Run.Entry] for one goroutine that decodes very many. It makes each submitter's string only once. The zero value is ready.
type Decoder struct {
	last  string
	known map[string]string
}

// Decode sets e to entry i of a run, and returns its leaf hash. Both share the run's memory, and must not be changed.
func (d *Decoder) Decode(e *Entry, r *Run, i int) (leaf *Hash) {
	b, l, raw := &r.briefs[i], r.layout(i), r.raw[r.starts[i]:]
	if name := l.submitter(raw); string(name) != d.last {
		d.last = d.find(name)
	}
	e.ID, e.Kind, e.Submitter = b.id, b.kind, d.last
	l.setPayload(e, raw)
	return &b.leaf
}

func (d *Decoder) find(name []byte) string {
	text, known := d.known[string(name)]
	if !known {
		if d.known == nil || len(d.known) == maxKnownSubmitters {
			d.known = map[string]string{}
		}
		text = string(name)
		d.known[text] = text
	}
	return text
}
