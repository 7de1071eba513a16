package store

import (
	"bytes"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"tally/internal/base/wire"
	"tally/internal/storage/disk"
	"tally/verify"
)

// SalvagedBlock is a sound block record in a folder that was cut off, with what is left of its entries.
type SalvagedBlock struct {
	Ending
	Handover *verify.Handover
	// Entries end at the certificate's size, and are not verified. They may start after the block does, or before it.
	Entries []byte
	// Journal is set in the first block after damage. It may have the votes for a block whose record is gone.
	Journal [][]byte
}

// SalvagedJournal is the sound records that had not been released where such a folder ends.
type SalvagedJournal struct {
	Records [][]byte
	Damaged bool        // others may have lain among them, or after them
	Last    verify.Tail // of the folder's last sound block
}

// Salvage reads the folder past any damage. It yields each block that was certified after a tail, oldest first.
func (f CutFolder) Salvage(after verify.Tail, yield func(SalvagedBlock)) (SalvagedJournal, error) {
	files, err := listSegments(f.fs, filepath.Join(f.Dir, logDir))
	if err != nil {
		return SalvagedJournal{}, err
	}
	at, end := bounds(files)
	log := newStream(newSegments(f.fs, filepath.Join(f.Dir, logDir), f.segmentSize), newFailure())
	log.resume(at, end, end)
	v := salvager{in: log.reader(), after: after, yield: yield}
	defer v.in.close()
	for synced := f.synced(); at < end && err == nil; {
		switch at, err = scan(v.in, at, end, v.take); {
		case !errors.Is(err, ErrDamaged):
		case at >= synced && log.onlyZerosFrom(files, at):
			at, err = end, nil
		default:
			at, err = v.in.nextRecord(at)
			v.damagedTo, v.bridging = at, true
		}
	}
	_, unmarked := disk.ReadFile(f.fs, filepath.Join(f.Dir, shortName))
	short := !errors.Is(unmarked, fs.ErrNotExist) || v.damagedTo == 0 // An earlier release leaves no mark, but cuts off no whole log.
	return SalvagedJournal{v.records(), v.bridging || v.damagedTo > v.released || short, v.last}, err
}

type salvager struct {
	in    *reader
	after verify.Tail
	yield func(SalvagedBlock)

	last                verify.Tail
	journal             []piece
	loose               []extent // records of entries since the last sound block record
	released, damagedTo Position
	bridging            bool // no block has followed the last damage, so nothing is released yet
}

func (v *salvager) take(kind recordKind, e extent, data []byte) error {
	switch kind {
	case kindJournal:
		v.journal = append(v.journal, piece{e.at, data})
	case kindRelease:
		v.released = Position(wire.NewReader(data).U64())
	case kindNotice, kindGap:
		v.released, v.journal = e.at, nil
	case kindEntries:
		v.loose = append(v.loose, e)
	case kindBlock:
		if err := v.takeBlock(data); err != nil {
			return err
		}
		v.loose, v.bridging = nil, false
	default:
	}
	for !v.bridging && len(v.journal) > 0 && v.journal[0].at < v.released {
		v.journal = v.journal[1:]
	}
	return nil
}

func (v *salvager) records() (records [][]byte) {
	for _, p := range v.journal {
		records = append(records, p.data)
	}
	return records
}

func (v *salvager) takeBlock(data []byte) error {
	b, err := parseBlock(data)
	if err != nil {
		return err
	}
	if v.last = b.ending.Certificate.Tail; !v.last.After(v.after) && v.after != (verify.Tail{}) {
		return nil
	}
	salvaged := SalvagedBlock{Ending: b.ending, Handover: b.handover}
	if v.bridging {
		salvaged.Journal = v.records()
	}
	orphans := slices.DeleteFunc(v.loose, func(e extent) bool { return slices.Contains(b.runs, e) })
	for _, e := range slices.Concat(orphans, b.runs) {
		raw, err := v.in.remainsOf(e.at, int(e.length))
		if err != nil {
			return err
		}
		if rest := lastEntries(raw); len(rest) < len(raw) {
			salvaged.Entries = rest
		} else {
			salvaged.Entries = append(salvaged.Entries, raw...)
		}
	}
	v.yield(salvaged)
	return nil
}

// lastEntries returns the end of raw that parses as the most entries.
func lastEntries(raw []byte) []byte {
	if _, err := verify.ParseRun(raw); err == nil {
		return raw
	}
	best := len(raw)
	counts := map[int]int{best: 0} // of the entries from an offset to the end
	for at := len(raw) - 1; at >= 0; at-- {
		if size, err := verify.EntrySize(raw[at:]); err == nil {
			if rest, ok := counts[at+size]; ok {
				if counts[at] = rest + 1; counts[at] >= counts[best] {
					best = at
				}
			}
		}
	}
	return raw[best:]
}

// remainsOf reads some bytes, with zeros for the sectors that are gone or cannot be read.
func (r *reader) remainsOf(at Position, length int) ([]byte, error) {
	data := make([]byte, length)
	if err := r.read(data, at); !errors.Is(err, ErrDamaged) {
		return data, err
	}
	for rest := data; len(rest) > 0; {
		n := min(len(rest), int(disk.SectorSize-at%disk.SectorSize))
		if err := r.read(rest[:n], at); errors.Is(err, ErrDamaged) {
			clear(rest[:n])
		} else if err != nil {
			return nil, err
		}
		rest, at = rest[n:], at+Position(n)
	}
	return data, nil
}

// nextRecord returns where the first sound record after a damaged one starts, or the end of the stream.
func (r *reader) nextRecord(damaged Position) (Position, error) {
	end := r.stream.progress().end
	header, err := r.remainsOf(damaged, headerSize)
	if err != nil {
		return 0, err
	}
	// Most damage spares the header. Going by that, nothing in a client's bytes can be taken for a record.
	_, claimed := parseHeader(header, damaged+headerSize)
	if _, _, _, err := r.record(claimed.end() + headerSize); err == nil || claimed.end() == end {
		return claimed.end(), nil
	}
	// A false header may claim any length. Only those that end within the window are summed, and that doubles.
	for from, length := damaged+1, Position(disk.SectorSize); ; length *= 2 {
		window, err := r.remainsOf(from, int(min(length, end-from)))
		if err != nil {
			return 0, err
		}
		if at, found := firstRecord(window, from); found {
			return at, nil
		} else if from+length >= end {
			return end, nil
		}
		if zeros := Position(len(window) - len(bytes.TrimLeft(window, "\x00"))); zeros > 0 {
			from, length = from+zeros, min(length, maxChunk)
		} else if length >= 2*verify.MaxBlock { // No record is so long.
			from, length = from+length/2, length/2
		}
	}
}

// firstRecord looks for a sound record that lies wholly within the bytes at a position.
func firstRecord(window []byte, from Position) (Position, bool) {
	for ; len(window) >= headerSize; window, from = window[1:], from+1 {
		kind, e := parseHeader(window, from+headerSize)
		if data := window[headerSize:]; kind != 0 && kind < kindGap && uint64(e.length) <= uint64(len(data)) &&
			[headerSize]byte(window) == encodeHeader(kind, e, checksum(data[:e.length])) {
			return from, true
		}
	}
	return 0, false
}
