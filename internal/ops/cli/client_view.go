package cli

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"time"
	"unicode/utf8"

	"tally/client"
	"tally/internal/api/deeds"
	"tally/internal/api/ledgerfields"
	"tally/internal/api/readin"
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
	// Asker is the credential at whose request a voter logged the entry.
	Asker string `json:"asker,omitempty"`
	// Summary is the command in words.
	Summary string `json:"summary"`
	// Ledger is a ledger command's fields, as a line of a bulk file has them.
	Ledger         json.RawMessage `json:"ledger,omitempty"`
	Memo           string          `json:"memo,omitempty"`
	Attachment     []byte          `json:"attachment,omitempty"` // in place of Memo if it is not text
	AttachmentSize int             `json:"attachment_size"`
	Result         []byte          `json:"result,omitempty"`
	// Outcome is the ledger's result in words.
	Outcome    string `json:"outcome,omitempty"`
	FirstEntry uint64 `json:"first_entry,omitempty"`
	Leg        uint32 `json:"leg,omitempty"`
	// ResultProved says that a state hash proves the result, or in a history an attestation. ResultConfirmed says that two voters agree on it.
	ResultProved    bool `json:"result_proved"`
	ResultConfirmed bool `json:"result_confirmed"`
	// Time is the entry's own, where that is proved. CertifiedAt is that of its earliest certificate here.
	Time        time.Time        `json:"time,omitzero"`
	CertifiedAt time.Time        `json:"certified_at,omitzero"`
	Verified    *client.Verified `json:"verified,omitempty"`

	hold bool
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
	if e.Kind == verify.KindFacts {
		v.Command = shownFacts(e.Command)
	}
	if deed := deeds.Of(e, result); deed.Summary != "" {
		if v.Asker, v.Summary = deed.Asker, deed.Summary; v.Asker != "" {
			v.Summary += "; asked for by " + v.Asker
		}
	}
	if e.Kind == verify.KindCommand && genesis.Machine == ledger.Name {
		if r, err := ledger.ResultOf(e.Command, result); err == nil {
			v.Outcome, v.code, v.FirstEntry, v.Leg = r.Code.String(), r.Code, r.Entry, r.Leg
		} else if len(result) > 0 {
			v.code = math.MaxUint8 // A result that this build cannot read must not pass for booked.
		}
		if command, err := ledger.ParseCommand(e.Command); err == nil {
			if v.code == ledger.Duplicate {
				command = ledger.WithoutPayees(command)
				plain, _ := ledger.Unwrap(command)
				_, v.hold = plain.(ledger.Hold)
			}
			v.Summary, v.Ledger = ledger.Describe(command), ledgerfields.JSON(command)
		}
	}
	return v
}

func viewRecord(genesis verify.Genesis, r client.Record) entryView {
	v := viewEntry(genesis, r.Index, r.Entry, r.Result)
	v.ResultProved, v.CertifiedAt = r.State != nil, r.CertifiedAt()
	v.ResultConfirmed = r.Confirmed || v.ResultProved
	if r.Stamp != nil {
		v.Time = time.UnixMilli(r.Stamp.Time).UTC()
	}
	return v
}

func (v entryView) refused() bool { return !v.code.Booked() }

// refusal is the error for an entry that the ledger did not book.
func (v entryView) refusal() error {
	if v.code == ledger.Waiting {
		return errWaits(v.FirstEntry)
	}
	if v.code == ledger.TooOld {
		return withExit(exitUnknown, fmt.Errorf("entry %d moved nothing, but an earlier one may have booked its command: %v (%s). "+
			"Look in the account's history before you send it under another reference", v.Index, v.code, v.code.Meaning()))
	}
	if _, byIndex := readin.HoldIndex(v.Command); byIndex && v.code == ledger.NoHold {
		return withExit(exitRefused, fmt.Errorf("the ledger refused entry %d: %v (%s). %s", v.Index, v.code, v.code.Meaning(), onlyOldHolds))
	}
	if v.mayLackOwner() {
		return withExit(exitRefused, fmt.Errorf("the ledger refused entry %d: %v (%s). Check how --owner is spelt. If it is right, invite that name first, or add --to-be-invited. "+
			"If its credential was issued while the log was out of reach, run: tally credentials publish", v.Index, v.code, v.ownerTrouble()))
	}
	detail := ""
	if v.Leg != 0 {
		detail = fmt.Sprintf("; see leg %d", v.Leg)
	}
	if v.code == ledger.UnknownOwner {
		detail = "; check how the name is spelt, and if it is right, invite it first"
	}
	if v.FirstEntry != 0 {
		detail = fmt.Sprintf("; see entry %d", v.FirstEntry)
	}
	return withExit(exitRefused, fmt.Errorf("the ledger refused entry %d: %v (%s%s)", v.Index, v.code, v.code.Meaning(), detail))
}

// mayLackOwner allows for a plain open, whose result has no code of its own for an unknown owner.
func (v entryView) mayLackOwner() bool {
	command, _ := ledger.ParseCommand(v.Command)
	open, plain := command.(ledger.Open)
	inner, _ := ledger.Unwrap(command)
	_, opens := inner.(ledger.Open)
	return v.code == ledger.UnknownOwner && opens || plain && v.code == ledger.Invalid && open.Owner != "" && open.Asset == ""
}

func (v entryView) ownerTrouble() string {
	if v.code == ledger.UnknownOwner {
		return v.code.Meaning()
	}
	return ledger.UnknownOwner.Meaning() + ", or the amount comes from an account of another asset"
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
		} else if v.ResultConfirmed {
			standing = "confirmed by two voters"
		}
		t.row("result", fmt.Sprintf("%s (%s)", result, standing))
	}
	if v.code == ledger.Duplicate {
		t.row("booked", fmt.Sprintf("before, as entry %d; this entry moved nothing", v.FirstEntry))
		if v.hold {
			t.row("held", "nothing by this entry, and that hold may have ended since")
		}
	}
	if !v.Time.IsZero() {
		t.row("time", v.Time.Format(timeLayout))
	}
	t.row("saved", fmt.Sprintf("verified: two voters of epoch %d certified it in a log of %d entries", c.Epoch, c.Size))
	t.row("saved by", v.CertifiedAt.Format(timeLayout))
	t.flush()
}

func writeVerified(w io.Writer, v client.Verified) {
	logTime := v.LogTime.Format(timeLayout)
	if v.LogTime.IsZero() {
		logTime = "unknown"
	}
	fmt.Fprintf(w, "As of verified index %d, log time %s\n", v.Index, logTime)
	if v.Unconfirmed != "" {
		fmt.Fprintf(w, "Not proved: this is the word of %s alone\n", v.Unconfirmed)
	}
}

const timeLayout = "2006-01-02 15:04:05.000 MST"
