package ledger

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"tally/internal/base/wire"
)

// A batch is a file of commands under a name that its owner chose. It is sent in runs: a [BeginRun], and then a
// [RunLine] for each line that the batch has not booked yet. To find those, a sender lists the booked lines with
// [BookedLinesQuery] and takes one line out of its file for each. No read is trusted, since the ledger begins a run
// only for the right chain. spec/ledger-formats.md has the rules.

// BeginRun begins a run of a batch, and displaces any earlier run. From version 6 on a batch takes
// no other file, and no run after a [CloseBatch]; and each of its lines needs a reference.
type BeginRun struct {
	// Batch is 1 to [MaxReference] bytes of text.
	Batch string
	// Run is a random number, other than zero, that the run's lines carry. A BeginRun that is sent twice changes nothing.
	// Under version 5 a zero, with Asked, only ends a run of another file, whose moving chain could not be matched.
	Run uint64
	// Paid is the [Chain] of every line that the batch has booked, in the order of booking, or the run is [BatchChanged].
	// Compute it from the file's own lines, so that it shows that the file still holds them all.
	Paid Digest
	// File is the [FileDigest] of all the file's lines, booked or not. The run is an [Overlap] if another batch has sent the same.
	File Digest
	// Lines is how many this run sends. With none, the batch is finished at once.
	Lines uint32
	// Waived is an index. Equal payments and files in the entries below it do not stop this batch.
	// The batch keeps the highest of this and of Compared for as long as File is the same.
	// From version 5 on a run that raises it is [Denied] if it has neither Compared nor Asked.
	Waived uint64
	// Compared is an index. The sender has compared the run's lines with every payment below it that is not waived:
	// by an [OverlapQuery], and in histories up to the [BatchState.Forgotten] that it read after that.
	// Before version 6 the run is [TooOld] if the ledger lacks the note of a later payment, or [Denied] if it then has neither this nor Asked. This and Asked need version 5.
	Compared uint64
	// Asked is the index of a barrier from when the user asked for the run, or zero for now.
	// From version 7 on a line is [Displaced] if its reference has been refused since.
	// Under version 5 the run is [Displaced] if the batch has been closed since, or a sender of another file was started later.
	Asked uint64
}

func (c BeginRun) marked() bool { return c.Compared != 0 || c.Asked != 0 }

// RunLine is one line of a run. It takes its turn only straight after the line before it, whether that was booked or refused.
type RunLine struct {
	Run uint64
	// Turn counts the run's lines from 1.
	Turn uint32
	// Place is the line's number in the sender's file, for whoever reads the entry later. The ledger ignores it.
	Place   uint32
	Command Command
}

// CloseBatch gives up the rest of a batch: it ends the run, and lets the ledger forget the list of booked lines
// when it needs the room. The chain stays for good. A run that ends without a refusal closes its batch by itself.
// From version 6 on it is final, and also closes a batch that has not begun.
// From version 7 on it also refuses the batch's lines that are [Waiting].
type CloseBatch struct{ Batch string }

// LineName is what a batch knows a line by: its command and reference, without the payees and assets that it expects and whatever
// the order of its legs. Equal lines have one name, and are told apart only by how many of them are booked.
func LineName(c Command) Digest {
	plain, reference := Unwrap(c)
	var room [256]byte
	b := append(room[:0], 'n', byte(len(reference.Text)))
	if reference.Text != "" {
		b = binary.BigEndian.AppendUint64(append(b, reference.Text...), uint64(reference.Date.UnixMilli()))
	}
	sum := sha256.Sum256(AppendContents(b, sortLegs(plain)))
	return Digest(sum[:])
}

func sortLegs(c Command) Command {
	legs, are := c.(Legs)
	if !are {
		return c
	}
	return Legs(slices.SortedFunc(slices.Values(legs), func(a, b Transfer) int {
		return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.To, b.To), cmp.Compare(a.Amount, b.Amount))
	}))
}

// Chain adds the [LineName] of a booked line to a batch's chain, which starts as zeros.
// A sum would not do: a lying node could find another set of the file's lines with the same one.
func Chain(paid, line Digest) Digest {
	var room [1 + 2*len(Digest{})]byte
	sum := sha256.Sum256(append(append(append(room[:0], 'c'), paid[:]...), line[:]...))
	return Digest(sum[:])
}

// FileDigest is the same for any two files whose lines have the same names, in whatever order. It sorts the names in place.
func FileDigest(names []Digest) Digest {
	slices.SortFunc(names, func(a, b Digest) int {
		if order := cmp.Compare(binary.BigEndian.Uint64(a[:]), binary.BigEndian.Uint64(b[:])); order != 0 {
			return order
		}
		return bytes.Compare(a[8:], b[8:])
	})
	h := sha256.New()
	for i := range names {
		h.Write(names[i][:])
	}
	return Digest(h.Sum(nil))
}

// Encode implements Command.
func (c BeginRun) Encode() []byte { return encode(c) }

// Encode implements Command.
func (l RunLine) Encode() []byte { return encode(l) }

// Encode implements Command.
func (c CloseBatch) Encode() []byte { return encode(c) }

func (c BeginRun) write(w *wire.Writer) {
	if c.marked() {
		w.U8(opBeginMarkedRun)
	} else {
		w.U8(opBeginRun)
	}
	w.Text(c.Batch)
	w.U64(c.Run)
	w.Raw(c.Paid[:])
	w.Raw(c.File[:])
	w.U32(c.Lines)
	w.U64(c.Waived)
	if c.marked() {
		w.U64(c.Compared)
		w.U64(c.Asked)
	}
}

func (l RunLine) write(w *wire.Writer) {
	w.U8(opRunLine)
	w.U64(l.Run)
	w.U32(l.Turn)
	w.U32(l.Place)
	l.Command.write(w)
}

func (c CloseBatch) write(w *wire.Writer) {
	w.U8(opCloseBatch)
	w.Text(c.Batch)
}

// Change implements Command.
func (BeginRun) Change(uint64) (int64, bool) { return 0, false }

// Change implements Command.
func (l RunLine) Change(account uint64) (int64, bool) { return l.Command.Change(account) }

// Change implements Command.
func (CloseBatch) Change(uint64) (int64, bool) { return 0, false }

func checkBatchName(name string) error { return checkText("batch's name", name) }

func (c BeginRun) check() error {
	if c.Run == 0 && c.Asked == 0 {
		return errors.New("a run needs a random number other than zero")
	}
	return checkBatchName(c.Batch)
}

// check leaves the line's own command to be judged in its turn.
func (l RunLine) check() error { return checkLine(l.Command) }

func (c CloseBatch) check() error { return checkBatchName(c.Batch) }
