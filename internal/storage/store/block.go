package store

import (
	"bytes"
	"fmt"

	"tally/internal/base/wire"
	"tally/internal/hashing"
	"tally/internal/storage/archive"
	"tally/verify"
)

// blockRecord is a block in the log stream. Its entries lie earlier in the stream.
type blockRecord struct {
	previous Position // the last block before it that has entries
	first    uint64
	ending   Ending
	handover *verify.Handover
	runs     []extent
	results  [][]byte
}

func (e Ending) append(w wire.Writer) wire.Writer {
	w = e.Certificate.Append(w)
	w.Bytes(e.Order)
	return w
}

func readEnding(r *wire.Reader) Ending {
	c, err := verify.ParseCertificate(r.Raw(verify.CertificateSize))
	if err != nil {
		r.Fail("%v", err)
	}
	return Ending{c, bytes.Clone(r.Bytes())}
}

func appendEndings(w wire.Writer, endings []Ending) wire.Writer {
	w.U32(uint32(len(endings)))
	for _, e := range endings {
		w = e.append(w)
	}
	return w
}

func readEndings(r *wire.Reader) []Ending {
	endings := make([]Ending, r.Count(64))
	for i := range endings {
		endings[i] = readEnding(r)
	}
	return endings
}

func readHandover(r *wire.Reader) verify.Handover {
	h, err := verify.ParseHandover(r.Bytes())
	if err != nil {
		r.Fail("%v", err)
	}
	return h
}

const extentSize = 12

func (e extent) append(w wire.Writer) wire.Writer {
	w.U64(uint64(e.at))
	w.U32(e.length)
	return w
}

func readExtent(r *wire.Reader) extent { return extent{Position(r.U64()), r.U32()} }

func appendResults(w wire.Writer, results [][]byte) wire.Writer {
	w.U32(uint32(len(results)))
	return append(w, encodeResults(results)...)
}

// encodeResults leaves out their count.
func encodeResults(results [][]byte) []byte {
	size := 0
	for _, result := range results {
		size += 4 + len(result)
	}
	w := make(wire.Writer, 0, size)
	for _, result := range results {
		w = archive.AppendOutcome(w, result)
	}
	return w
}

func readResults(r *wire.Reader) [][]byte {
	results := make([][]byte, r.Count(4))
	for i := range results {
		results[i] = archive.ReadOutcome(r)
	}
	return results
}

func (b blockRecord) encode() []byte { return appendResults(b.encodeHead(), b.results) }

// encodeHead is all that comes before the count of results.
func (b blockRecord) encodeHead() wire.Writer {
	w := make(wire.Writer, 0, 64+verify.CertificateSize+len(b.ending.Order)+extentSize*len(b.runs))
	w.U64(uint64(b.previous))
	w.U64(b.first)
	w = b.ending.append(w)
	w.Bool(b.handover != nil)
	if b.handover != nil {
		w.Bytes(b.handover.Append(nil))
	}
	w.U32(uint32(len(b.runs)))
	for _, run := range b.runs {
		w = run.append(w)
	}
	return w
}

// parseBlock decodes a block record. Its results share data's memory.
func parseBlock(data []byte) (blockRecord, error) {
	r := wire.NewReader(data)
	b := blockRecord{previous: Position(r.U64()), first: r.U64(), ending: readEnding(r)}
	if r.Bool() {
		b.handover = new(readHandover(r))
	}
	b.runs = make([]extent, r.Count(extentSize))
	for i := range b.runs {
		b.runs[i] = readExtent(r)
	}
	b.results = readResults(r)
	if b.first+uint64(len(b.results)) != b.ending.Certificate.Size {
		r.Fail("a block has %d results from index %d", len(b.results), b.first)
	}
	return b, r.Done()
}

func (r *reader) block(at Position) (blockRecord, error) {
	kind, _, data, err := r.record(at)
	if err != nil {
		return blockRecord{}, err
	}
	if kind != kindBlock {
		return blockRecord{}, fmt.Errorf("the block at byte %d is %w: another record is there", at, ErrDamaged)
	}
	return parseBlock(data)
}

// runsOf reads and hashes a block's entries. The caller checks the hashes.
func (r *reader) runsOf(b blockRecord) ([]verify.Run, error) {
	runs := make([]verify.Run, len(b.runs))
	for i, e := range b.runs {
		raw, err := r.extent(e)
		if err != nil {
			return nil, err
		}
		if runs[i], err = hashing.ParseRun(raw); err != nil {
			return nil, fmt.Errorf("the entries at byte %d are %w: %w", e.at, ErrDamaged, err)
		}
	}
	return runs, b.checkCount(runs)
}

func (b blockRecord) checkCount(runs []verify.Run) error {
	if count := (verify.Block{Runs: runs}).Len(); count != uint64(len(b.results)) {
		return fmt.Errorf("the block at index %d is %w: it has %d entries of %d", b.first, ErrDamaged, count, len(b.results))
	}
	return nil
}

func (r *reader) extent(e extent) ([]byte, error) {
	if e.end() > r.stream.progress().end {
		return nil, fmt.Errorf("%s is %w: it ends before byte %d", r.stream.dir, ErrDamaged, e.end())
	}
	data := make([]byte, e.length)
	return data, r.read(data, e.at)
}
