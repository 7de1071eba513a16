// Package carried is the file in which the founding of a successor gives its voters what no survivor can serve
// them: the blocks after the longest full log. It also says where that log is.
//
// The file is not trusted. Its blocks pass the same verifier as any others.
package carried

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"tally/internal/base/wire"
	"tally/internal/storage/disk"
	"tally/verify"
)

// Name is the file's name: in the operator's folder, and in a voter's data folder.
const Name = "carried"

const (
	magic = "tally carried\n"
	// A head has version 2 just if it has Snapshot, so an earlier release reads every file that it could use.
	version         = 1
	snapshotVersion = 2
	maxFrame        = verify.MaxBlock + 1<<16
)

// Head starts the file.
type Head struct {
	Nonce verify.Hash // of the successor's genesis
	First uint64      // the index at which the blocks start
	// Snapshot says that the sources cannot serve those entries, and lend a snapshot at First or later instead.
	Snapshot bool
	Sources  []string // the addresses of nodes that hold the entries before it
}

// WriteHead starts a file.
func WriteHead(to io.Writer, h Head) error {
	w := wire.Writer(magic)
	if h.Snapshot {
		w.U8(snapshotVersion)
	} else {
		w.U8(version)
	}
	w.Raw(h.Nonce[:])
	w.U64(h.First)
	for _, address := range h.Sources {
		w.Text(address)
	}
	return writeFrame(to, w)
}

// WriteBlock adds the next block.
func WriteBlock(to io.Writer, b verify.Block) error {
	w := wire.Writer(b.Certificate.Append(nil))
	w.U64(b.First)
	w.Bytes(b.Order)
	for _, run := range b.Runs {
		w.Raw(run.Bytes())
	}
	return writeFrame(to, w)
}

func writeFrame(to io.Writer, frame []byte) error {
	if len(frame) > maxFrame {
		return fmt.Errorf("%d bytes lie between two certificates, and the limit is %d", len(frame), maxFrame)
	}
	if err := binary.Write(to, binary.BigEndian, uint32(len(frame))); err != nil {
		return err
	}
	_, err := to.Write(frame)
	return err
}

// File is an open file, after its head.
type File struct {
	Head
	io.Closer
	frames *bufio.Reader
}

// Open reads the head of a file, and refuses one that was written for another genesis.
func Open(fsys disk.FS, path string, genesis verify.Genesis) (*File, error) {
	file, err := disk.Open(fsys, path)
	if err != nil {
		return nil, err
	}
	size, err := file.Size()
	f := &File{Closer: file, frames: bufio.NewReader(io.NewSectionReader(file, 0, size))}
	if err == nil {
		err = f.readHead(genesis)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", path, err), file.Close())
	}
	return f, nil
}

func (f *File) readHead(genesis verify.Genesis) error {
	r, err := f.frame()
	if err != nil {
		return err
	}
	if string(r.Raw(len(magic))) != magic {
		r.Fail("it is no file of carried entries")
	}
	stated := r.U8()
	if f.Snapshot = stated == snapshotVersion; stated != version && !f.Snapshot {
		r.Fail("it has format version %d, and this build reads up to version %d; use a newer tally", stated, snapshotVersion)
	}
	r.Fill(f.Nonce[:])
	f.First = r.U64()
	for r.Len() > 0 && r.Err() == nil {
		f.Sources = append(f.Sources, r.Text())
	}
	if r.Err() == nil && f.Nonce != genesis.Nonce {
		return errors.New("it was written for another successor")
	}
	return r.Done()
}

// Next returns the next block, or io.EOF.
func (f *File) Next() (b verify.Block, _ error) {
	r, err := f.frame()
	if err != nil {
		return b, err
	}
	certificate := r.Raw(verify.CertificateSize)
	b.First, b.Order = r.U64(), r.Bytes()
	run, runErr := verify.ParseRun(r.Rest())
	b.Runs = []verify.Run{run}
	b.Certificate, err = verify.ParseCertificate(certificate)
	return b, errors.Join(r.Done(), runErr, err)
}

func (f *File) frame() (*wire.Reader, error) {
	var length uint32
	if err := binary.Read(f.frames, binary.BigEndian, &length); err != nil {
		return nil, err
	}
	if length > maxFrame {
		return nil, fmt.Errorf("%w: a frame of %d bytes", wire.ErrMalformed, length)
	}
	frame := make([]byte, length)
	_, err := io.ReadFull(f.frames, frame)
	return wire.NewReader(frame), err
}
