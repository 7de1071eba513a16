// Package bulkfile reads a file of the ledger's commands, as CSV, JSON Lines or pain.001. It checks the whole file, and gives
// either every command or an error that names a line. Whatever could be read in two ways is refused.
package bulkfile

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"time"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/ledgerfields"
	"tally/internal/base/jsonfile"
	"tally/ledger"
	"tally/verify"
)

// A file is held in memory, so that what is sent is what was checked.
const (
	maxLines = 10_000_000
	maxBytes = 2 << 30
	// lineOverhead is room for what a batch wraps a line in.
	lineOverhead = 64
	blockSize    = 1 << 20
)

// Format settles what a file leaves open. With the zero value, whatever could be read in two ways is refused.
type Format struct {
	// Decimals, unless it is nil, says how many decimal places amounts have. Otherwise they have their asset's.
	Decimals *int
	// DecimalMark is "." or ",", and DateOrder "dmy" or "mdy".
	DecimalMark, DateOrder string
	// Ignore names columns that are no part of the commands.
	Ignore []string
	// Total is what the amounts must add up to, written as they are. It may be empty if the file ends with its own.
	Total string
	// Assets may be nil for a file that will not be paid. Its currencies are then not checked.
	Assets Assets
	// IBANs gives the accounts of a pain.001. Now, unless it is zero, stands for this machine's clock and zone, by which its payments must be due.
	IBANs *IBANs
	Now   time.Time
	// NeedsReferences has a file that lacks both its total and a reference refused for both at once.
	NeedsReferences bool
	// KeepText lets the file be copied.
	KeepText bool
}

// Line is one command of a file. Its bytes are the file's, and must not be changed.
type Line struct {
	// Row is where the command starts in the text, from 1.
	Row        int
	Data, Memo []byte
}

// Command decodes the line.
func (l Line) Command() ledger.Command {
	command, err := ledger.ParseCommand(l.Data)
	if err != nil {
		panic(fmt.Sprintf("line %d was checked, and does not parse: %v", l.Row, err))
	}
	return command
}

// File is at least one command, each of which the ledger could book. No two have one reference.
type File struct {
	Name string
	// Unreferenced is the row of the first line with no reference, or zero. Misspelt names the first whose reference may be another spelling of a paid one.
	// Neither stops the reading, since an earlier release may have paid such lines.
	Unreferenced int
	Misspelt     error
	// HasMadeReferences says that [CutMadeReference] takes one of its references.
	HasMadeReferences bool

	format   Format
	source   source
	declared encoding.Encoding // by a pain.001, or else the one that UTF-8 is most often taken for

	// Lines lie end to end in large blocks. As slices of their own they took twice the memory.
	blocks [][]byte
	spans  []span
}

type span struct {
	row, block, data, memo, end uint32
	legs, accented              bool // The second is of its reference.
}

// HasLegs says that the command at a place is [ledger.Legs].
func (f *File) HasLegs(place int) bool { return f.spans[place].legs }

// Len is the number of commands.
func (f *File) Len() int { return len(f.spans) }

// Line gives the command at a place, from 0.
func (f *File) Line(place int) Line {
	s := f.spans[place]
	block := f.blocks[s.block]
	return Line{int(s.row), block[s.data:s.memo:s.memo], block[s.memo:s.end:s.end]}
}

func (f *File) append(row int, c checked) {
	data, memo := c.data, c.memo
	_, legs := c.plain.(ledger.Legs)
	last := len(f.blocks) - 1
	if size := len(data) + len(memo); last < 0 || len(f.blocks[last])+size > cap(f.blocks[last]) {
		f.blocks, last = append(f.blocks, make([]byte, 0, max(size, min(blockSize, 1024+64*f.Len())))), last+1
	}
	start := len(f.blocks[last])
	f.blocks[last] = append(append(f.blocks[last], data...), memo...)
	f.spans = append(f.spans, span{uint32(row), uint32(last), uint32(start), uint32(start + len(data)), uint32(len(f.blocks[last])), legs, !isASCII(c.reference)})
}

// Legs gives a file of bare transfers as one command.
func (f *File) Legs() (ledger.Legs, error) {
	legs := make(ledger.Legs, f.Len())
	for i := range legs {
		l := f.Line(i)
		var isTransfer bool
		if legs[i], isTransfer = l.Command().(ledger.Transfer); !isTransfer || len(l.Memo) > 0 {
			return nil, fmt.Errorf("%s line %d: a leg is a transfer with no reference or memo of its own", f.Name, l.Row)
		}
	}
	return legs, nil
}

// Load reads the file at a path.
func Load(path string, format Format) (*File, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	return Read(path, file, format)
}

// Read reads a whole file. Its errors begin with the name.
func Read(name string, text io.Reader, format Format) (*File, error) {
	limited := &io.LimitedReader{R: text, N: maxBytes + 1}
	if format.Assets != nil {
		format.Assets = &askedOnce{Assets: format.Assets}
	}
	b := &builder{File: &File{Name: name, format: format, declared: charmap.Windows1252}, references: map[[16]byte]uint32{}}
	raw := bufio.NewReader(limited)
	start, err := raw.Peek(3)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("%s %w", name, err)
	}
	b.marked = byteOrderMark(start)
	err = b.read(bufio.NewReaderSize(&lineEnds{Reader: jsonfile.Text(raw)}, 64<<10))
	switch {
	case limited.N == 0:
		return nil, fmt.Errorf("%s is over the limit of %d bytes; split it", name, int64(maxBytes))
	case err != nil:
		return nil, fmt.Errorf("%s %w", name, err)
	}
	return b.File, nil
}

func byteOrderMark(start []byte) bool {
	return bytes.HasPrefix(start, []byte("\ufeff")) || bytes.HasPrefix(start, []byte("\xff\xfe")) || bytes.HasPrefix(start, []byte("\xfe\xff"))
}

// lineEnds turns each CR LF, and each CR alone, into LF. encoding/csv and bufio do not know the second.
type lineEnds struct {
	io.Reader
	afterCR bool
}

func (l *lineEnds) Read(p []byte) (int, error) {
	n, err := l.Reader.Read(p)
	if n > 0 && !l.afterCR && bytes.IndexByte(p[:n], '\r') < 0 {
		return n, err
	}
	kept := p[:0]
	for _, c := range p[:n] {
		switch {
		case c == '\r':
			kept = append(kept, '\n')
		case c != '\n' || !l.afterCR:
			kept = append(kept, c)
		}
		l.afterCR = c == '\r'
	}
	return len(kept), err
}

// builder is a file that is being read.
type builder struct {
	*File
	sum        sum
	marked     bool                // It has a byte order mark, by which it is decoded.
	totaled    bool                // its own total has matched
	showsUnit  bool                // an amount has decimal places or a sign
	references map[[16]byte]uint32 // the row of each, by its hash
}

// xmlStart does not take a CSV file's title, such as <May>, for XML.
var xmlStart = regexp.MustCompile(`^<([?!]|([\w.-]+:)?Document\b|[\w.:-]+\s+xmlns)`)

func (b *builder) read(in *bufio.Reader) error {
	start, err := in.Peek(in.Size())
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	switch text := bytes.TrimSpace(start); {
	case bytes.HasPrefix(text, []byte("PK\x03\x04")), bytes.HasPrefix(text, []byte("\xd0\xcf\x11\xe0")):
		return errors.New("is a workbook; save its sheet as CSV")
	case xmlStart.Match(text):
		return readPain(in, start, b)
	case bytes.HasPrefix(text, []byte("{")) && b.format.places(unit{}) != 0:
		return errors.New("is JSON Lines, whose amounts are always in the ledger's smallest unit; --decimals is for CSV")
	case len(text) == 0 || text[0] == '{' || text[0] == '[':
		return readJSONLines(in, b)
	}
	return readCSV(in, start, b)
}

// lineError is nil if err is.
func lineError(row int, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("line %d: %w", row, err)
}

var errID = errors.New("a line takes no id, since its batch names it. If an earlier release has sent any of this file, " +
	"follow the changelog's upgrade step first. Otherwise leave the ids out, or give them as references")

// checked is a command that could be a line of any file, or why it cannot.
type checked struct {
	data      []byte
	memo      string
	plain     ledger.Command
	reference string
	key       [16]byte // the reference's hash
	twinKey   [16]byte // that of the reference without its leading zeros, if it is a number
	misspelt  error
	err       error
}

func check(m *tallyv1.LedgerCommand) checked {
	if m.GetId() != "" {
		return checked{err: errID}
	}
	if m.GetAfter() != 0 {
		return checked{err: errors.New("a line takes no after, since each run tries a refused line again")}
	}
	if m.GetReadIn() != "" {
		return checked{err: errors.New("a line takes no read_in; give --read-in for the whole file")}
	}
	data, err := ledgerfields.Encode(m)
	if err != nil {
		return checked{err: err}
	}
	command, err := ledger.ParseCommand(data)
	switch command.(type) {
	case ledger.BeginRun, ledger.RunLine, ledger.CloseBatch, ledger.BeginFile, ledger.FileLine:
		err = errors.New("it is what tally bulk itself sends around a file's lines; give the bare command")
	case ledger.Approve:
		err = errors.New("an approval cannot be a line of a file; send it with tally approve")
	case ledger.Hold:
		err = errors.New("a hold needs a reference, by which it is posted or voided")
	}
	if size := len(data) + len(m.GetMemo()); size > verify.MaxPayload-lineOverhead {
		err = fmt.Errorf("its command and memo have %d bytes, which is over the limit of %d", size, verify.MaxPayload-lineOverhead)
	}
	plain, reference := ledger.Unwrap(command)
	key := sha256.Sum256([]byte(reference.Text))
	c := checked{data: data, memo: m.GetMemo(), plain: plain, reference: reference.Text, key: [16]byte(key[:]), err: err}
	if isDigits(c.reference) {
		key = sha256.Sum256([]byte("\n" + ledger.Unpadded(c.reference)))
		c.twinKey = [16]byte(key[:])
	} else if c.reference != "" {
		c.misspelt = checkSpelling(c.reference)
	}
	return c
}

// add's error names the line.
func (b *builder) add(row int, c checked) error {
	switch first, used := b.references[c.key]; {
	case c.err != nil:
		return lineError(row, c.err)
	case b.Len() == maxLines:
		return lineError(row, fmt.Errorf("a file holds at most %d commands; split it", maxLines))
	case used:
		return lineError(row, fmt.Errorf("line %d has the reference %q too, and only one of the two could be booked", first, c.reference))
	case c.reference == "":
		b.Unreferenced = cmp.Or(b.Unreferenced, row)
	default:
		b.references[c.key] = uint32(row)
	}
	if first, used := b.references[c.twinKey]; used {
		b.Misspelt = cmp.Or(b.Misspelt, lineError(row, fmt.Errorf("line %d has the same reference but for leading zeros, which a spreadsheet drops; if both are owed, give one another reference", first)))
	} else if c.twinKey != [16]byte{} {
		b.references[c.twinKey] = uint32(row)
	}
	b.Misspelt = cmp.Or(b.Misspelt, lineError(row, c.misspelt))
	if !b.HasMadeReferences {
		_, _, b.HasMadeReferences = CutMadeReference(c.reference)
	}
	b.append(row, c)
	return nil
}
