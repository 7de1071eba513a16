package cli

import (
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"tally/client"
	"tally/internal/api/ledgerfields"
	"tally/internal/base/jsonfile"
	"tally/ledger"
	"tally/verify"
)

// entryView is an entry as commands print it.
type entryView struct {
	Index     uint64    `json:"index"`
	ID        verify.ID `json:"id"`
	Kind      string    `json:"kind"`
	Submitter string    `json:"submitter"`
	Command   []byte    `json:"command"`
	// Summary is the command in words.
	Summary string `json:"summary"`
	// Ledger is a ledger command's fields, as a line of a bulk file has them.
	Ledger         json.RawMessage `json:"ledger,omitempty"`
	Memo           string          `json:"memo,omitempty"`
	Attachment     []byte          `json:"attachment,omitempty"` // in place of Memo if it is not text
	AttachmentSize int             `json:"attachment_size"`
	Result         []byte          `json:"result,omitempty"`
	// Outcome is the ledger's result in words.
	Outcome      string           `json:"outcome,omitempty"`
	FirstEntry   uint64           `json:"first_entry,omitempty"`
	Leg          uint32           `json:"leg,omitempty"`
	ResultProved bool             `json:"result_proved"`
	Verified     *client.Verified `json:"verified,omitempty"`

	code ledger.Code
}

func viewEntry(genesis verify.Genesis, index uint64, e verify.Entry, result []byte) entryView {
	v := entryView{
		Index: index, ID: e.ID, Kind: e.Kind.String(), Submitter: e.Submitter, Command: e.Command,
		AttachmentSize: len(e.Attachment), Result: result, Summary: excerpt(e.Command),
	}
	switch {
	case e.Withheld != nil:
		v.AttachmentSize = int(e.Withheld.Size)
	case utf8.Valid(e.Attachment):
		v.Memo = string(e.Attachment)
	default:
		v.Attachment = e.Attachment
	}
	if !e.Kind.FromClient() {
		v.Summary = v.Kind
	}
	if e.Kind == verify.KindCommand && genesis.Machine == ledger.Name {
		if command, err := ledger.ParseCommand(e.Command); err == nil {
			v.Summary, v.Ledger = ledger.Describe(command), ledgerfields.JSON(command)
		}
		if r, err := ledger.ParseResult(result); err == nil {
			v.Outcome, v.code, v.FirstEntry, v.Leg = r.Code.String(), r.Code, r.Entry, r.Leg
		}
	}
	return v
}

func viewRecord(genesis verify.Genesis, r client.Record) entryView {
	v := viewEntry(genesis, r.Index, r.Entry, r.Result)
	v.ResultProved = r.State != nil
	return v
}

func (v entryView) refused() bool { return !v.code.Booked() }

// refusal is the error for an entry that the ledger refused.
func (v entryView) refusal() error {
	detail := ""
	if v.Leg != 0 {
		detail = fmt.Sprintf("; see leg %d", v.Leg)
	}
	if v.FirstEntry != 0 {
		detail = fmt.Sprintf("; see entry %d", v.FirstEntry)
	}
	return withExit(exitRefused, fmt.Errorf("the ledger refused entry %d: %v (%s%s)", v.Index, v.code, v.code.Meaning(), detail))
}

// note is the attachment in a few words.
func (v entryView) note() string {
	if v.Memo == "" && v.AttachmentSize > 0 {
		return fmt.Sprintf("(%d bytes)", v.AttachmentSize)
	}
	return excerpt([]byte(v.Memo))
}

// excerpt is short enough for one line of a table.
func excerpt(data []byte) string {
	const most = 120
	switch {
	case !utf8.Valid(data):
		return fmt.Sprintf("(%d bytes)", len(data))
	case utf8.RuneCount(data) > most:
		return fmt.Sprintf("%.*s... (%d bytes)", most, data, len(data))
	default:
		return string(data)
	}
}

func (v entryView) write(w io.Writer, c *verify.Certificate) {
	t := newTable(w)
	t.row("index", v.Index)
	t.row("id", v.ID)
	t.row("submitter", v.Submitter)
	if v.Summary == v.Kind {
		t.row("kind", v.Kind)
	} else {
		t.row(v.Kind, v.Summary)
	}
	if v.AttachmentSize > 0 {
		t.row("memo", v.note())
	}
	if len(v.Result) > 0 {
		result, standing := v.Outcome, "one node's word"
		if result == "" {
			result = base64.StdEncoding.EncodeToString(v.Result)
		}
		if v.ResultProved {
			standing = "proved by a state hash"
		}
		t.row("result", fmt.Sprintf("%s (%s)", result, standing))
	}
	if v.code == ledger.Duplicate {
		t.row("booked", fmt.Sprintf("before, as entry %d; this entry moved nothing", v.FirstEntry))
	}
	t.row("saved", fmt.Sprintf("verified: two voters of epoch %d certified it in a log of %d entries", c.Epoch, c.Size))
	t.flush()
}

func addReceiptFlag(command *cobra.Command, path *string) {
	command.Flags().StringVar(path, "receipt", "", "save the receipt to this `file`, for tally verify")
}

// checkReceiptPath lets a receipt replace only an earlier one of the same entry. Another entry's may be
// its holder's only proof, and any other file is there by a slip.
func checkReceiptPath(path string, same func(client.SavedEntry) bool) error {
	info, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if info.Mode().IsRegular() {
		old, err := readEvidence(path)
		one := err == nil && old.Statement == nil && len(old.Pages) == 1 && len(old.Pages[0].Entries) == 1
		if info.Size() == 0 || one && same(old.Pages[0].Entries[0]) {
			return nil
		}
	}
	return fmt.Errorf("%s exists, and is not this entry's receipt; give --receipt a new file", path)
}

// showRecord prints an entry, and saves its receipt if a path is given.
func (a *app) showRecord(trust *client.Trust, r client.Record, verified *client.Verified, receiptPath string) (entryView, error) {
	v := viewRecord(trust.History().Genesis(), r)
	v.Verified = verified
	if err := a.print(v, func(w io.Writer) { v.write(w, r.Certificate) }); err != nil || receiptPath == "" {
		return v, err
	}
	evidence, err := trust.Evidence(r)
	if err == nil {
		err = checkReceiptPath(receiptPath, func(e client.SavedEntry) bool { return e.ID == r.Entry.ID && e.Index == r.Index })
	}
	if err == nil {
		err = jsonfile.Write(receiptPath, evidence, 0o600)
	}
	if err != nil {
		return v, fmt.Errorf("entry %d is saved, but its receipt file is not; get it with tally entry %d --receipt FILE: %w", r.Index, r.Index, err)
	}
	return v, nil
}

func writeVerified(w io.Writer, v client.Verified) {
	fmt.Fprintf(w, "As of verified index %d, log time %s\n", v.Index, v.LogTime.Format("2006-01-02 15:04:05.000 MST"))
}
