package judge

import (
	"bytes"
	"slices"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"tally/internal/testing/check/record"
	"tally/internal/testing/check/spec"
)

// attestationOverdue is when a learner counts itself as cut off, after a block that is still not attested.
const attestationOverdue = 500 * time.Millisecond

// ofConfirmedState is true of the reads that are answered from the newest state on which two voters agree, which may end inside a block.
// Before rules 4 there are none.
func (f *facts) ofConfirmedState(c *record.Call) bool {
	return slices.Contains([]string{record.GetBalance, record.GetHistory, record.GetHold, record.GetMandate}, c.Method) &&
		c.Answer.Verified.Index > f.unattested
}

// cutOffInsideABlock tells the answers of a learner whose confirmed state ends inside a block, and so has no certificate.
// It gives its log under that block's, once it has waited for the block's attestation in vain. Its other answers must bear that out.
func (f *facts) cutOffInsideABlock() func(*record.Call) bool {
	certified, stated := map[string][]uint64{}, map[string]func(int64) uint64{}
	for name, calls := range f.learnersReads() {
		for _, c := range calls {
			certified[name] = append(certified[name], f.tails[c.Answer.Certificate].Size)
		}
		slices.Sort(certified[name])
		stated[name] = largestBefore(calls, func(c *record.Call) uint64 { return c.Answer.Verified.Index })
	}
	return func(c *record.Call) bool {
		index, tail := c.Answer.Verified.Index, f.tails[c.Answer.Certificate]
		if !c.Node.Learner || index <= f.unattested || tail.Size <= index {
			return false
		}
		nearest, _ := slices.BinarySearch(certified[c.Node.Name], index)
		overdue := time.UnixMilli(tail.Time).Add(attestationOverdue).UnixNano()
		return certified[c.Node.Name][nearest] == tail.Size && c.End >= overdue && stated[c.Node.Name](overdue) < tail.Size
	}
}

// fitsIndex demands that an answer's certificate is for its verified index, and that it holds an entry exactly if that is below it.
func (f *facts) fitsIndex(v *Verdict) {
	cutOff := f.cutOffInsideABlock()
	for _, c := range f.reads {
		at := c.Answer.Verified
		fits := !slices.ContainsFunc(entriesOf(c), func(e record.Entry) bool { return e.Index >= at.Index })
		if !slices.Contains([]string{record.GetBalance, record.GetHold, record.GetMandate, record.ListAccounts}, c.Method) {
			tail := f.tails[c.Answer.Certificate]
			exact := tail.Size == at.Index && tail.Time == at.LogTimeMs
			// A proved history may have a later certificate only if its state ends inside a block.
			covers := tail.Size > at.Index || tail.Size == at.Index && !c.Request.ProveResults
			fits = fits && (exact || (f.ofConfirmedState(c) || cutOff(c)) && covers && tail.Time >= at.LogTimeMs)
		}
		if e := c.Answer.Entry; c.Method == record.GetEntry || c.Method == record.ProveResult {
			fits = fits && (e == nil && c.Request.Index >= at.Index || e != nil && e.Index == c.Request.Index)
		}
		v.of(c, fits, "the answer to %+v does not fit its verified index %d", c.Request, at.Index)
	}
}

func (f *facts) proofs(v *Verdict) {
	for _, c := range f.answered {
		tail := f.tails[c.Answer.Certificate]
		consistent := func(size uint64, root tlog.Hash) {
			err := tlog.CheckTree(spec.Hashes(c.Answer.Proof), int64(tail.Size), tail.Root, int64(size), root)
			v.of(c, err == nil, "from %d to %d: %v", size, tail.Size, err)
		}
		switch end := c.Request.From + uint64(len(c.Answer.Entries)); c.Method {
		case record.ProveConsistency:
			consistent(c.Request.OldSize, spec.Hash(c.Answer.OldRoot))
		case record.Tail:
			if end > c.Request.From && end <= uint64(len(f.Log)) {
				root, _ := tlog.TreeHash(int64(end), &f.tree) // a tree in memory cannot fail
				consistent(end, root)
			}
		default:
			for _, e := range entriesOf(c) {
				err := tlog.CheckRecord(spec.Hashes(e.Proof), int64(tail.Size), tail.Root, int64(e.Index), spec.Leaf(e))
				v.of(c, err == nil, "entry %d of %d: %v", e.Index, tail.Size, err)
			}
		}
	}
}

// barriers demands that a barrier read reflects all that any node had shown anyone before it began.
// With one history, and answers that fit their index, that makes it linearizable.
func (f *facts) barriers(v *Verdict) {
	exposed := f.exposedBefore(f.answered)
	for _, c := range f.reads {
		if c.Method == record.Barrier {
			v.of(c, spec.Answers(c.Request.Challenge, c.Answer) && c.Answer.Entry.Index >= exposed(c.Start), "%+v does not answer the challenge", c.Answer.Entry)
		}
		if c.Request.Freshness.Barrier {
			v.of(c, c.Answer.Verified.Index >= exposed(c.Start), "it answered at %d after %d had been shown", c.Answer.Verified.Index, exposed(c.Start))
		}
	}
}

func (f *facts) freshness(v *Verdict) {
	for _, c := range f.reads {
		asked, at := c.Request.Freshness, c.Answer.Verified
		if asked.MinIndex > 0 {
			v.of(c, at.Index >= asked.MinIndex, "it answered at %d, below %d", at.Index, asked.MinIndex)
		}
		if stale := c.Start/1e6 - at.LogTimeMs; asked.MaxStalenessMs > 0 {
			v.of(c, stale <= asked.MaxStalenessMs, "it was %d ms stale, over %d", stale, asked.MaxStalenessMs)
		}
	}
}

// privacy looks at every caller but the issuer, who alone has the reader role.
func (f *facts) privacy(v *Verdict) {
	for _, c := range f.Calls {
		if c.Method == record.Submit || c.Caller == f.trust.Issuer || c.Code != "" && c.Code != "permission_denied" {
			continue
		}
		account, e := c.Answer.Account, c.Answer.Entry
		v.of(c, (account == nil || account.Owner == c.Caller) && (e == nil || e.Submitter == c.Caller || f.inOwnHistory(*e, c.Caller) || f.isPartyToApproval(*e, c.Caller)), "%s was shown %+v %+v", c.Caller, account, e)
		for _, e := range c.Answer.Entries {
			command, _ := spec.Decode(e.Command)
			v.of(c, command.Op != spec.OpLegs || spec.Sender(e) == c.Caller, "%s was shown the legs of entry %d", c.Caller, e.Index)
		}
	}
}

// isPartyToApproval reports whether an entry has waited for an owner, or approves that owner's command.
func (f *facts) isPartyToApproval(e record.Entry, owner string) bool {
	waited := bytes.HasPrefix(e.Result, []byte{2, byte(spec.Waiting)})
	return spec.Sender(e) == owner || waited && (f.mayBeOfAnotherLog(e) || f.ledger.MayHaveApproved(owner, e.Index))
}

// mayBeOfAnotherLog allows for a successor, which may have another entry at that index, and for a stuck schedule, which may not have read its log that far.
func (f *facts) mayBeOfAnotherLog(e record.Entry) bool {
	return f.founding != 0 || f.Stuck != "" && e.Index >= uint64(len(f.Log))
}

// inOwnHistory reports whether an entry has touched one of an owner's accounts, and is not hidden from that owner.
func (f *facts) inOwnHistory(e record.Entry, owner string) bool {
	return !spec.Hidden(e, owner) && (f.mayBeOfAnotherLog(e) || f.ledger.Touched(owner, e.Index))
}
