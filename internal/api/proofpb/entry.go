package proofpb

import (
	"tally/internal/api/gen/tallyv1"
	"tally/verify"
)

// FromEntry encodes an entry and its result, with its attachment if that is wanted and at hand.
func FromEntry(index uint64, e verify.Entry, result []byte, attachment bool) *tallyv1.Entry {
	if !attachment {
		e = e.Thin()
	}
	m := &tallyv1.Entry{Index: index, Id: e.ID.String(), Kind: tallyv1.Kind(e.Kind), Submitter: e.Submitter, Command: e.Command, Attachment: e.Attachment, Result: result}
	if e.Withheld != nil {
		m.AttachmentSize, m.AttachmentHash = e.Withheld.Size, e.Withheld.Hash[:]
	}
	return m
}
