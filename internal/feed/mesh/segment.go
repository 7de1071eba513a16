package mesh

import (
	"errors"
	"slices"

	"tally/internal/base/wire"
	"tally/internal/feed/local"
	"tally/internal/hashing"
	"tally/verify"
)

// segmentBytes is where a long stretch between two certificates is cut, so that its start moves on while its end is still coming.
const segmentBytes = 1 << 20

// segment is whole entries, and their certificate if one comes right after them. It is a sealed block's payload, and a range's part.
type segment struct {
	Entries     []byte
	Certified   bool
	Certificate verify.Certificate
	Order       []byte

	count uint64 // known only to the end that cut it
}

// segments cuts up what the log has read.
func segments(c local.Span, thin bool) (list []segment, err error) {
	if thin {
		c = c.Thinned()
	}
	raw, left := c.Entries, c.Certificate.Size-c.First
	for len(raw) > segmentBytes {
		var s segment
		length := 0
		for ; length < segmentBytes/2; s.count++ {
			size, err := verify.EntrySize(raw[length:])
			if err != nil {
				return nil, err
			}
			length += size
		}
		if length == len(raw) { // An exact range's reader would take this part for the last, and not expect the certificate.
			break
		}
		s.Entries, raw, left = raw[:length], raw[length:], left-s.count
		list = append(list, s)
	}
	return append(list, segment{raw, true, c.Certificate, c.Order, left}), nil
}

func (s segment) append(w *wire.Writer) {
	w.Bytes(s.Entries)
	s.appendEnding(w)
}

func (s segment) appendEnding(w *wire.Writer) {
	w.Bool(s.Certified)
	if s.Certified {
		*w = s.Certificate.Append(*w)
		w.Bytes(s.Order)
	}
}

// payload is what append writes, in pieces, so that the entries are not copied.
func (s segment) payload() [][]byte {
	var length, ending wire.Writer
	length.U32(uint32(len(s.Entries)))
	s.appendEnding(&ending)
	return [][]byte{length, s.Entries, ending}
}

func readSegment(r *wire.Reader) segment {
	s := segment{Entries: r.Bytes(), Certified: r.Bool()}
	if s.Certified {
		s.Certificate, s.Order = readCertificate(r), r.Bytes()
	}
	return s
}

// parcel is hashed entries that wait for the log to reach them.
type parcel struct {
	verify.Block
	end       uint64
	bytes     int
	certified bool
	onTrust   bool       // some of its chunks have not been checked against their seal
	onward    auditReply // what came just before a range's certificate

	sealed  *block // where it came from: one of these two
	fetched *request
}

var errStripped = errors.New("attachments were left out")

func (n *Node) lost() verify.Lost { return n.cfg.Log.Head().Trust.History().Genesis().Lost() }

// add hashes a segment. A thin entry hashes like a full one, so only here can it be refused.
func (p *parcel) add(s segment, thin bool, lost verify.Lost) error {
	run, err := hashing.ParseRun(s.Entries)
	if err != nil {
		return err
	}
	if !thin && lost.Stripped(p.end, run) {
		return errStripped
	}
	p.Runs, p.end, p.bytes = append(p.Runs, hashing.At(run, p.end)), p.end+uint64(run.Len()), p.bytes+len(s.Entries)
	// The order is copied, or the log's head would keep the whole payload in memory.
	p.certified, p.Certificate, p.Order = s.Certified, s.Certificate, slices.Clone(s.Order)
	if s.Certified && s.Certificate.Size != p.end {
		return verify.ErrGap
	}
	return nil
}
