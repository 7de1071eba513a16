package client

import (
	"crypto/rand"
	"fmt"
	"time"

	"tally/verify"
)

// Command is one thing to save. However often it is submitted, it is in the log at most once.
type Command struct {
	// ID is a UUIDv7, such as NewID gives. Store it before the first submit if the program must
	// find the outcome after a crash.
	ID   verify.ID
	Data []byte
	// Attachment is a memo or document, which the state machine never reads.
	Attachment []byte
	// Opaque data is only logged, and not given to the state machine.
	Opaque bool
	// Confirm has the call end only once a second voter agrees on the result, some milliseconds after the receipt.
	Confirm bool
	// OnReceipt, if set, is given the receipt as soon as it comes, with its result unconfirmed. It must not block.
	OnReceipt func(Receipt)
	// ReadIn is the cluster in which the index of a hold was read, for a [LedgerCommand] that posts or voids by one.
	// It is not sent. A successor's client refuses such an index as it does a cursor: see [TailQuery].ReadIn.
	ReadIn verify.ClusterID

	forLedger bool // LedgerCommand made it
}

// NewID returns a random UUIDv7 of the present time.
func NewID() verify.ID {
	var random [10]byte
	_, _ = rand.Read(random[:]) // it never fails
	return verify.NewID(time.Now().UnixMilli(), random)
}

// NewCommand returns a command for the state machine, under a new id.
func NewCommand(data, attachment []byte) Command {
	return Command{ID: NewID(), Data: data, Attachment: attachment}
}

// Entry is the entry that the log holds once this submitter's command is saved.
func (c Command) Entry(submitter string) verify.Entry {
	kind := verify.KindCommand
	if c.Opaque {
		kind = verify.KindOpaque
	}
	return verify.Entry{ID: c.ID, Kind: kind, Submitter: submitter, Command: c.Data, Attachment: c.Attachment}
}

// Check refuses a command that no voter would take.
func (c Command) Check() error {
	if !c.ID.Valid() {
		return fmt.Errorf("%w: the id %v is not a UUID of version 7", ErrInvalid, c.ID)
	}
	if err := c.Entry("").Check(); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return nil
}

// Receipt is the checked proof that an entry is saved.
type Receipt struct {
	ID    verify.ID
	Index uint64
	Leaf  verify.Hash
	// Result is the state machine's answer. It is one voter's word unless it is Confirmed.
	Result []byte
	// Certificate is shared between receipts. Do not change it.
	Certificate *verify.Certificate
	Proof       []verify.Hash
	// Confirmed says that two voters agree on the result.
	Confirmed bool
}

// Fresh asks a read to reflect this entry.
func (r Receipt) Fresh() Freshness { return Freshness{MinIndex: r.Index + 1} }

func (r Receipt) covers() error {
	return verify.CheckInclusion(r.Leaf, r.Index, r.Proof, r.Certificate.Size, r.Certificate.Root)
}
