package api

import (
	"bytes"
	"cmp"
	"context"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tally/internal/api/gate"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/proofpb"
	"tally/internal/storage/store"
	"tally/ledger"
	"tally/verify"
)

const (
	defaultPage  = 100
	maxPage      = 1000
	maxPageBytes = 2 << 20
	// maxWalk is how long a node works on one seek, or on a page that is in a hurry. It then answers with what it has, so
	// that a history in the archive or of long cycles still gets read.
	maxWalk = time.Second
)

// GetHistory implements LedgerService. An account's owner sees every entry that touched it, whoever sent that,
// but only its own line of another name's legs.
func (s *Server) GetHistory(ctx context.Context, request *tallyv1.GetHistoryRequest) (*tallyv1.GetHistoryResponse, error) {
	r, err := s.begin(ctx, readsOwn, reaching(request.GetFreshness(), request.Start))
	if err != nil {
		return nil, err
	}
	a, err := r.account(ctx, request.Account, accountProof(request.GetProveResults(), request.GetAttest()), request.GetProvedIndex())
	if err == nil {
		err = r.certified()
	}
	if err != nil {
		return nil, err
	}
	page := &tallyv1.GetHistoryResponse{Verified: r.verified(), Certificate: r.note(), Account: a.message, State: a.state, Attestation: a.attestation, Rows: a.rows}
	if a.message == nil {
		return page, nil
	}
	pruned := func(index uint64) error {
		if first := r.store.First(); index < first {
			return failure(store.PrunedError{First: first})
		}
		return nil
	}
	return page, FillPage(page, request, pruned, func(index uint64) (*tallyv1.Entry, *tallyv1.Movement, ledger.Step, error) {
		return r.movement(ctx, request, index, a.evidence)
	})
}

// reaching has a read wait for the entry that it starts at, which may come from a node that is further on.
// Behind a barrier, an entry that the node lacks does not exist.
func reaching(m *tallyv1.Freshness, start *uint64) demand {
	fresh := freshness(m)
	if start != nil && !fresh.Barrier {
		fresh.MinSize = max(fresh.MinSize, *start+1) // The largest number wraps, and is in no history.
	}
	return fresh
}

// FillPage adds the entries that a request asks for to a page that has its account, on a node or a branch.
// pruned gives the refusal for an entry that is not at hand, or nil.
func FillPage(
	page *tallyv1.GetHistoryResponse, request *tallyv1.GetHistoryRequest,
	pruned func(index uint64) error, read func(index uint64) (*tallyv1.Entry, *tallyv1.Movement, ledger.Step, error),
) error {
	page.Next = cmp.Or(request.Start, &page.Account.Last)
	const framing = 16 // around each entry and movement, and for next
	limit, size, began := int(min(cmp.Or(request.GetLimit(), defaultPage), maxPage)), proto.Size(page)+framing, time.Now()
	var proof, resultProof [][]byte // of the entry before
	for more := true; more; {
		index := page.GetNext()
		if request.GetSkipArchive() && pruned(index) != nil {
			if len(page.GetEntries()) == 0 {
				return pruned(index)
			}
			break
		}
		entry, movement, step, err := read(index)
		if err != nil && request.GetHurry() && len(page.GetEntries()) > 0 { // The next page starts with this entry.
			break
		}
		if err != nil {
			return err
		}
		if request.GetCompact() {
			movement.SharedProof, proof = trimShared(&entry.Proof, proof)
			movement.SharedResultProof, resultProof = trimShared(&entry.ResultProof, resultProof)
		} else if command, err := ledger.ParseCommand(entry.GetCommand()); err == nil {
			movement.Counterparty = ledger.Counterparty(request.GetAccount(), command, entry.GetResult())
		}
		size += proto.Size(entry) + proto.Size(movement) + framing
		if size > maxPageBytes && len(page.GetEntries()) > 0 {
			break
		}
		page.Entries, page.Movements, page.Next = append(page.Entries, entry), append(page.Movements, movement), &step.Previous
		if step.Opened {
			page.Next = nil
		}
		late := request.GetHurry() && time.Since(began) > maxWalk
		// A line shows the balance before it, so the caller may not need the archive for the entry below down_to.
		spare := request.GetHurry() && movement.GetProof() != nil && step.Previous < request.GetDownTo() && pruned(step.Previous) != nil
		more = !step.Opened && index >= request.GetDownTo() && len(page.GetEntries()) < limit && !late && !spare
	}
	return nil
}

// trimShared cuts from a path the last hashes that it shares with another. It returns their number and the whole path.
func trimShared(path *[][]byte, other [][]byte) (shared uint32, whole [][]byte) {
	whole = *path
	n := 0
	for n < min(len(whole), len(other)) && bytes.Equal(whole[len(whole)-1-n], other[len(other)-1-n]) {
		n++
	}
	*path = whole[:len(whole)-n]
	return uint32(n), whole
}

func (r reading) notInHistory(account, index uint64) error {
	return connect.Errorf(connect.CodeInvalidArgument, "entry %d is not in the history of account %d at verified index %d", index, account, r.size())
}

// link reads an entry's place in an account's history. The caller chooses where a walk starts, so the entry may be anybody's.
func (r reading) link(account, index uint64, outcome verify.Outcome, record func() (store.Record, error)) (ledger.Step, error) {
	if line, found := outcome.Line(account); found {
		return ledger.FollowLine(account, index, line, nil)
	}
	whole, err := record()
	if err != nil {
		return ledger.Step{}, failure(err)
	}
	step, err := ledger.Follow(account, whole.Entry.Command, outcome.Result)
	if err != nil || whole.Entry.Kind != verify.KindCommand {
		return step, r.notInHistory(account, index)
	}
	return step, nil
}

func (r reading) movement(ctx context.Context, request *tallyv1.GetHistoryRequest, index uint64, by evidence) (
	entry *tallyv1.Entry, movement *tallyv1.Movement, step ledger.Step, err error,
) {
	account := request.GetAccount()
	if index >= r.size() {
		return nil, nil, step, r.notInHistory(account, index)
	}
	record, err := r.store.Record(index)
	if err != nil {
		return nil, nil, step, failure(err)
	}
	outcome, e := verify.ParseOutcome(record.Result), record.Entry
	if step, err = r.link(account, index, outcome, func() (store.Record, error) { return record, nil }); err != nil {
		return nil, nil, step, err
	}
	movement = &tallyv1.Movement{Hidden: ledger.SightOf(e, r.caller.Name).Hides(r.caller.ReadsAll)}
	if movement.GetHidden() {
		entry, err = &tallyv1.Entry{Index: index}, gate.Spend(ctx, provedEntryBytes)
	} else {
		entry, err = r.provedEntry(ctx, index, record, request.GetAttachments())
	}
	if err != nil {
		return nil, nil, step, err
	}
	if line, lined := outcome.Line(account); lined && by.sizeOver(index) > 0 {
		proof, _ := outcome.ProveLine(account, nil)
		movement.Proof = proofpb.FromLineProof(proof)
		if e.Kind != verify.KindCommand {
			movement.ResultSalt = outcome.Stamp().Salt[:]
		}
	} else if lined {
		movement.Proof = &tallyv1.LineProof{Line: proofpb.FromLine(line), TimeMs: outcome.Time}
	}
	return entry, movement, step, r.proveResult(entry, by)
}
