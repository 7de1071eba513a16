package bulk

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"

	"tally/client"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/ledgerfields"
	"tally/internal/base/jsonfile"
	"tally/ledger"
	"tally/verify"
)

// A file is held in memory, so that what is sent is what was checked.
const (
	maxFileLines = 10_000_000
	maxFileBytes = 2 << 30
	// lineOverhead is room for what a line is wrapped in.
	lineOverhead = 64
)

// line is one command of the file.
type line struct {
	number  int
	command client.Command // its ID is set only if ownID is
	ownID   bool
	// isLedgers is false for opaque text, and for another state machine's command.
	isLedgers, referenced bool
}

// parsed is nil unless the line is the ledger's. To keep it would double what a file takes in memory.
func (l line) parsed() ledger.Command {
	if !l.isLedgers {
		return nil
	}
	command, _ := ledger.ParseCommand(l.command.Data) // toLine has parsed these bytes once
	return command
}

func (l line) id() verify.ID {
	if l.ownID {
		return l.command.ID
	}
	return client.NewID()
}

func (l line) hasID() bool { return l.ownID }

// anonymous says that nothing but its contents would show that this line was paid before.
func (l line) anonymous() bool { return l.isLedgers && !l.ownID && !l.referenced }

// payment is what the line would be known by without its id or reference.
func (l line) payment() ledger.Digest {
	plain, _ := ledger.Unwrap(l.parsed())
	return ledger.ContentsOf(plain)
}

// inLedger is the line as a command of the ledger.
func (l line) inLedger() ledger.Command {
	if !l.isLedgers {
		return ledger.Note(l.command.Data)
	}
	return l.parsed()
}

// File is the checked commands of a bulk file.
type File struct {
	path      string
	forLedger bool
	lines     []line
	// The line of each reference and id, while the file is read.
	references map[string]int
	ids        map[verify.ID]int
}

func newFile(path string, forLedger bool) *File {
	return &File{path: path, forLedger: forLedger, references: map[string]int{}, ids: map[verify.ID]int{}}
}

// Load reads and checks a whole file, as JSON Lines or CSV. forLedger says whether the cluster runs the ledger.
func Load(path string, forLedger bool, format CSVFormat) (*File, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	limited := &io.LimitedReader{R: file, N: maxFileBytes + 1}
	in := bufio.NewReaderSize(jsonfile.Text(limited), 64<<10)
	f := newFile(path, forLedger)
	start, _ := in.Peek(in.Size()) // Reading meets any error again.
	start = bytes.TrimSpace(start)
	switch {
	case bytes.HasPrefix(start, []byte("PK\x03\x04")), bytes.HasPrefix(start, []byte("\xd0\xcf\x11\xe0")):
		err = errors.New("is a workbook; save its sheet as CSV UTF-8")
	case bytes.HasPrefix(start, []byte("{")) && format.Decimals != nil && *format.Decimals != 0:
		err = errors.New("is JSON Lines, whose amounts are always in the ledger's smallest unit; --decimals is for CSV")
	case len(start) == 0 || start[0] == '{' || start[0] == '[':
		err = readJSONLines(in, f.add)
	default:
		err = readCSV(in, format, f.add)
	}
	f.references, f.ids = nil, nil
	switch {
	case limited.N == 0:
		return nil, fmt.Errorf("%s is over the limit of %d bytes; split it", path, int64(maxFileBytes))
	case err != nil:
		return nil, fmt.Errorf("%s %w", path, err)
	case len(f.lines) == 0:
		return nil, fmt.Errorf("%s holds no command", path)
	}
	return f, nil
}

func lineError(number int, err error) error { return fmt.Errorf("line %d: %w", number, err) }

func (f *File) add(number int, m *tallyv1.LedgerCommand) error {
	if len(f.lines) == maxFileLines {
		return fmt.Errorf("a file holds at most %d commands; split it", maxFileLines)
	}
	l, err := f.toLine(m)
	if err != nil {
		return err
	}
	l.number, l.command.Attachment, l.ownID = number, []byte(m.GetMemo()), m.GetId() != ""
	if l.ownID && (l.command.ID.UnmarshalText([]byte(m.GetId())) != nil || !l.command.ID.Valid()) {
		return fmt.Errorf("an id is a UUID of version 7, such as tally id prints, not %.64q; other text goes in a reference", m.GetId())
	}
	if first, used := f.ids[l.command.ID]; used {
		return fmt.Errorf("line %d has the id %v too, and only one of the two could be saved", first, l.command.ID)
	} else if l.ownID {
		f.ids[l.command.ID] = number
	}
	if size := len(l.command.Data) + len(l.command.Attachment); size > verify.MaxPayload-lineOverhead {
		return fmt.Errorf("its command and memo have %d bytes, which is over the limit of %d", size, verify.MaxPayload-lineOverhead)
	}
	if _, reference := ledger.Unwrap(l.parsed()); reference.Text != "" {
		if first, used := f.references[reference.Text]; used {
			return fmt.Errorf("line %d has the reference %q too, and only one of the two could be booked", first, reference.Text)
		}
		f.references[reference.Text] = number
	}
	f.lines = append(f.lines, l)
	return nil
}

func (f *File) toLine(m *tallyv1.LedgerCommand) (l line, err error) {
	_, opaque := m.GetKind().(*tallyv1.LedgerCommand_Opaque)
	_, raw := m.GetKind().(*tallyv1.LedgerCommand_Command)
	bare := m.GetReference() == nil && m.GetLine() == nil
	switch {
	case opaque && bare:
		return line{command: client.Command{Data: []byte(m.GetOpaque()), Opaque: true}}, nil
	case raw && bare && !f.forLedger:
		return line{command: client.Command{Data: m.GetCommand()}}, nil
	case m.GetKind() != nil && !f.forLedger:
		return l, errors.New(`the cluster does not run the ledger, so it takes only "command" and "opaque", with no reference`)
	}
	data, err := ledgerfields.Encode(m)
	if err != nil {
		return l, err
	}
	command, err := ledger.ParseCommand(data)
	switch command.(type) {
	case ledger.FileLine, ledger.BeginFile:
		return l, errors.New(`"line" and "begin_file" are what tally bulk itself sends; leave them out`)
	case ledger.Referenced:
		l.referenced = true
	}
	l.isLedgers, l.command.Data = true, bytes.Clone(data) // without the encoder's spare room
	return l, err
}

// Fields gives visit each command as it was understood.
func (f *File) Fields(visit func(*tallyv1.LedgerCommand) error) error {
	for _, l := range f.lines {
		m := ledgerfields.Write(l.inLedger())
		if !l.isLedgers && !l.command.Opaque {
			m.Kind = &tallyv1.LedgerCommand_Command{Command: l.command.Data}
		}
		m.Memo = string(l.command.Attachment)
		if l.ownID {
			m.Id = l.command.ID.String()
		}
		if err := visit(m); err != nil {
			return err
		}
	}
	return nil
}

// Legs gives a file of bare transfers as one command.
func (f *File) Legs() (ledger.Legs, error) {
	legs := make(ledger.Legs, len(f.lines))
	for i, l := range f.lines {
		var isTransfer bool
		legs[i], isTransfer = l.parsed().(ledger.Transfer)
		if !isTransfer || l.ownID || len(l.command.Attachment) > 0 {
			return nil, fmt.Errorf("%s line %d: a leg is a transfer with no reference, id or memo of its own", f.path, l.number)
		}
	}
	return legs, nil
}
