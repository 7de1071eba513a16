package api

import (
	"cmp"
	"context"
	"slices"

	"tally/internal/api/gate"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/gen/tallyv1/tallyv1connect"
	"tally/internal/api/owners"
	"tally/internal/api/proofpb"
	"tally/internal/storage/store"
	"tally/ledger"
	"tally/verify"
)

const (
	// updatePartBytes is about how much of an update is in memory at a time.
	updatePartBytes = 256 << 10
	usualLinkBytes  = 80
	ownedLineBytes  = 96
	// ownDigests is how many entries an update keeps that it had to read for their links. It reads any others twice.
	ownDigests = 256
)

// update is what a follower is sent at one state hash.
type update struct {
	*follower
	evidence evidence
	names    []string // of the owners whose rows it has
	lines    []ownedLine
	packer   proofpb.RowPacker

	part    *tallyv1.FollowResponse // not yet sent
	bytes   int                     // of its links and entries
	charged int
}

type ownedLine struct {
	owners.Place
	owner uint32 // its place in names
}

// dueEntry is an entry that the caller gets after the links.
type dueEntry struct {
	index   uint64
	encoded []byte // nil if it must be read
}

func (u *update) addRows(ctx context.Context, number uint64, proofs []*tallyv1.RowProof) error {
	u.part.Accounts = append(u.part.Accounts, u.packer.Pack(number, proofs))
	return gate.Spend(ctx, provedEntryBytes)
}

// send puts the links first. The caller can believe none before it has the last, and then each entry as it comes.
func (u *update) send(ctx context.Context, stream tallyv1connect.LedgerServiceFollowServerStream) error {
	due, err := u.sendLinks(ctx, stream)
	if u.part.Linked = true; len(due) > 0 {
		u.part.LinkedEntries = make([]byte, 0, min(len(due[0].encoded)*(len(due)+1), updatePartBytes))
	}
	for i := 0; i < len(due) && err == nil; i++ {
		var size int
		if size, err = u.addEntry(ctx, due[i]); err == nil {
			err = u.grew(ctx, stream, size)
		}
	}
	if err != nil || !u.part.GetLinked() && u.bytes == 0 { // The last entry has filled a part.
		return err
	}
	return stream.Send(u.part)
}

// grew sends the part once it is full.
func (u *update) grew(ctx context.Context, stream tallyv1connect.LedgerServiceFollowServerStream, by int) (err error) {
	const chargeEvery = 16 << 10
	switch u.bytes += by; {
	case u.bytes >= updatePartBytes:
		err = stream.Send(u.part)
		u.part, u.bytes, u.charged = new(tallyv1.FollowResponse), 0, 0
	case u.bytes-u.charged >= chargeEvery:
		err, u.charged = gate.Spend(ctx, u.bytes-u.charged), u.bytes
	}
	return err
}

func (u *update) sendLinks(ctx context.Context, stream tallyv1connect.LedgerServiceFollowServerStream) (due []dueEntry, err error) {
	if len(u.names) > 1 {
		slices.SortStableFunc(u.lines, func(a, b ownedLine) int { return cmp.Compare(a.Index, b.Index) })
	}
	u.part.Links, due = make([]byte, 0, min(usualLinkBytes*len(u.lines), updatePartBytes)), make([]dueEntry, 0, len(u.lines))
	for rest := u.lines; len(rest) > 0 && err == nil; {
		index, digest, n := rest[0].Index, rest[0].Digest, 1
		for n < len(rest) && rest[n].Index == index {
			n++
		}
		shared := digest != nil
		if !shared {
			if digest, err = u.index.Digest(index); err != nil {
				return nil, err
			}
		}
		before := len(u.part.GetLinks())
		if u.addLinks(digest, rest[:n]) {
			entry := dueEntry{index: index}
			if len(u.accounts) == 0 && (!digest.Attached || !u.request.GetAttachments()) && (shared || len(due) < ownDigests) {
				entry.encoded = digest.Thin
			}
			due = append(due, entry)
		}
		rest, err = rest[n:], u.grew(ctx, stream, len(u.part.GetLinks())-before)
	}
	return due, err
}

// addLinks takes the lines of one entry, and reports whether the caller gets that entry.
func (u *update) addLinks(digest *owners.Digest, lines []ownedLine) (wanted bool) {
	var room [2]verify.Line
	link, named := ledger.Link{Index: lines[0].Index, Time: digest.Time, Source: digest.Source, Lines: room[:0]}, u.request.GetAccounts()
	for i, l := range lines {
		line := digest.Lines[l.Line]
		if link.Sight, link.Lines = digest.Sight(u.names[l.owner]), append(link.Lines, line); len(named) == 0 {
			wanted = link.Sight == ledger.Shown
		} else if !link.Sight.Hides(u.caller.ReadsAll) && len(line.Among(named)) > 0 {
			wanted = true
		}
		if i+1 == len(lines) || lines[i+1].owner != l.owner {
			u.part.Links, link.Lines = proofpb.AppendLink(u.part.GetLinks(), l.owner, &link), link.Lines[:0]
		}
	}
	return wanted
}

func (u *update) addEntry(ctx context.Context, due dueEntry) (size int, err error) {
	if due.encoded != nil {
		u.part.LinkedEntries = append(u.part.LinkedEntries, due.encoded...)
		return len(due.encoded), nil
	}
	records := make([]store.Record, 1)
	if records[0], err = u.store.Record(due.index); err != nil {
		return 0, err
	}
	if !u.request.GetAttachments() {
		records[0].Entry = records[0].Entry.Thin()
	} else if err := u.fetchAttachments(ctx, due.index, records); err != nil {
		return 0, err
	}
	record, before := records[0], len(u.part.GetLinkedEntries())
	if len(u.accounts) == 0 {
		u.part.LinkedEntries = proofpb.AppendLinkedEntry(u.part.GetLinkedEntries(), record.Entry, verify.ResultOf(record.Result))
		return len(u.part.GetLinkedEntries()) - before, nil
	}
	entry, err := u.provedEntry(ctx, due.index, record, u.request.GetAttachments())
	if err != nil {
		return 0, err
	}
	u.part.Entries = append(u.part.Entries, entry)
	return provedEntryBytes + len(entry.GetCommand()) + len(entry.GetAttachment()), u.proveResult(entry, u.evidence)
}
