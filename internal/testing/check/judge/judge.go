// Package judge checks a record against each promise. Every answer is compared with the log that the
// cluster ended with, which itself must hash to a certificate that follows from the genesis file.
package judge

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"golang.org/x/mod/sumdb/tlog"

	"tally/internal/testing/check/record"
	"tally/internal/testing/check/spec"
)

const maxExamples = 3

// Verdict is what one check found.
type Verdict struct {
	Check      string
	Cases      int
	Violations int
	Examples   []string
}

// that judges one case.
func (v *Verdict) that(holds bool, format string, args ...any) {
	v.Cases++
	if holds {
		return
	}
	if v.Violations++; len(v.Examples) < maxExamples {
		v.Examples = append(v.Examples, fmt.Sprintf(format, args...))
	}
}

// of judges one case that a call is to blame for.
func (v *Verdict) of(c *record.Call, holds bool, format string, args ...any) {
	if !holds {
		format, args = "%s on %s, from %d to %d ns: "+format, append([]any{c.Method, c.Node.Name, c.Start, c.End}, args...)
	}
	v.that(holds, format, args...)
}

var checks = []struct {
	name     string
	needsLog bool
	run      func(*facts, *Verdict)
}{
	{"recovery after the schedule", false, (*facts).recovery},
	{"no crash or false alarm", false, (*facts).noCrash},
	{"P1 a receipt's entry stays", true, (*facts).saved},
	{"P2 one root at each size", true, (*facts).oneRoot},
	{"P2 one entry at each index", true, (*facts).oneEntry},
	{"P3 a prefix never shrinks", false, (*facts).neverShrinks},
	{"P3 a tail has no gap", false, (*facts).noGap},
	{"P4 handovers match the log", true, (*facts).handovers},
	{"P4 two seats of the epoch sign", true, (*facts).signed},
	{"P5 answers fit their index", true, (*facts).fitsIndex},
	{"P5 proofs verify", true, (*facts).proofs},
	{"P5 balances and histories", true, (*facts).accounts},
	{"P6 a new generation after loss", true, (*facts).newGeneration},
	{"P6 two losses stop the log", false, (*facts).stops},
	{"P1 a successor keeps what survived", true, (*facts).inherits},
	{"P7 once, and only if sent", true, (*facts).once},
	{"P7 a resend gets its receipt", true, (*facts).resends},
	{"P7 a clash is real", true, (*facts).clashes},
	{"R7 horizon and forgotten ids", true, (*facts).forgotten},
	{"R7 look-ups", true, (*facts).lookups},
	{"barrier reads miss nothing", false, (*facts).barriers},
	{"minimum index and staleness", false, (*facts).freshness},
	{"log time never goes back", true, (*facts).logTime},
	{"a command is dated when sent", true, (*facts).dated},
	{"results follow the ledger", true, (*facts).ledgerResults},
	{"lines and times follow the ledger", true, (*facts).stamps},
	{"references are booked once", true, (*facts).bookedOnce},
	{"no line of a file is paid twice", true, (*facts).paidOnce},
	{"a finished file is paid exactly", true, (*facts).paidExactly},
	{"finding a reference", true, (*facts).findings},
	{"holds and mandates", true, (*facts).holdsAndMandates},
	{"state hashes prove results", true, (*facts).stateHashes},
	{"rows prove balances", true, (*facts).provedBalances},
	{"error codes say what happened", true, (*facts).errorCodes},
	{"clients read only their own", false, (*facts).privacy},
	{"expected receipts are one's own", false, (*facts).expectations},
}

// Judge gives one verdict for each check, always in the same order.
func Judge(r *record.Record) ([]Verdict, error) {
	f, err := gather(r)
	if err != nil {
		return nil, err
	}
	verdicts := make([]Verdict, len(checks))
	for i, check := range checks {
		verdicts[i].Check = check.name
		if r.Stuck == "" || !check.needsLog {
			check.run(f, &verdicts[i])
		}
	}
	return verdicts, nil
}

// facts is what several checks derive from a record.
type facts struct {
	*record.Record
	answered    []*record.Call // the calls that succeeded
	receipts    []*record.Call // of commands that were submitted or expected
	reads       []*record.Call
	trust       *spec.Trust
	badHandover error
	tails       map[string]spec.Tail // of every certificate that was seen

	leaves        []tlog.Hash
	tree, results spec.Tree
	indexOf       map[string]uint64 // the first entry of each client's id
	ledger        *spec.Ledger
	outcomes      []spec.Outcome
	unattested    uint64                // the entries before the one that puts rules 4 in force
	savedBefore   func(at int64) uint64 // the entries up to the last that had a receipt by then

	founding  int         // the successor's first epoch, or 0
	former    *spec.Trust // of the first cluster, once there is a successor
	base      spec.Tail   // that the successor continues from
	certified uint64      // the entries that the successor inherits and the first cluster is known to have certified
	inherited uint64      // with those that were carried over
}

func gather(r *record.Record) (*facts, error) {
	trust, err := spec.NewTrust(r.Genesis)
	if err != nil {
		return nil, err
	}
	f := &facts{Record: r, trust: trust, tails: map[string]spec.Tail{}, indexOf: map[string]uint64{}, ledger: spec.NewLedger(trust.Issuer)}
	f.see(r.Certificate)
	if d := r.Disaster; d != nil && d.Successor != nil {
		f.follow(d.Handovers)
		if err := f.succeed(); err != nil {
			return nil, err
		}
	}
	f.follow(r.Handovers)
	for i, e := range r.Log {
		e.Index = uint64(i)
		f.leaves = append(f.leaves, spec.Leaf(e))
		f.tree.Add(f.leaves[i])
		f.results.Add(spec.ResultLeaf(e))
		f.outcomes = append(f.outcomes, f.ledger.Apply(e))
		if f.ledger.Version() < 4 {
			f.unattested++
		}
		if _, seen := f.indexOf[e.ID]; !seen && fromClient(e) {
			f.indexOf[e.ID] = e.Index
		}
	}
	for _, c := range r.Calls {
		if c.Code == "" && !f.dropped(c) {
			f.sort(c)
		}
	}
	f.savedBefore = largestBefore(f.receipts, func(c *record.Call) uint64 { return c.Answer.Entry.Index + 1 })
	return f, nil
}

func (f *facts) follow(handovers [][]byte) {
	for _, handover := range handovers {
		certificate, err := f.trust.Take(handover)
		if err != nil {
			f.badHandover = fmt.Errorf("handover %d: %w", len(f.trust.Eras), err)
			return
		}
		f.see(certificate)
	}
}

// sort files a call that succeeded. An answer without its main part gets one that every check refuses.
func (f *facts) sort(c *record.Call) {
	f.answered = append(f.answered, c)
	if c.Answer.Certificate != "" {
		f.see(c.Answer.Certificate)
	}
	if c.Method == record.Submit || c.Method == record.Expect {
		c.Answer.Entry = cmp.Or(c.Answer.Entry, &record.Entry{})
		f.receipts = append(f.receipts, c)
	} else {
		c.Answer.Verified = cmp.Or(c.Answer.Verified, &record.Verified{})
		f.reads = append(f.reads, c)
	}
}

func (f *facts) see(certificate string) {
	if _, seen := f.tails[certificate]; !seen {
		f.tails[certificate], _ = spec.ParseTail(certificate) // the check of signatures reports one that does not parse
	}
}

func fromClient(e record.Entry) bool {
	return e.Kind == record.KindCommand || e.Kind == record.KindOpaque
}

func (f *facts) holds(index uint64, leaf tlog.Hash) bool {
	return index < uint64(len(f.leaves)) && f.leaves[index] == leaf
}

func sentLeaf(c *record.Call) tlog.Hash { return spec.Leaf(c.Entry()) }

func entriesOf(c *record.Call) []record.Entry {
	if c.Answer.Entry != nil {
		return []record.Entry{*c.Answer.Entry}
	}
	if c.Method == record.GetHistory { // a hidden entry has only its index
		return slices.DeleteFunc(slices.Clone(c.Answer.Entries), func(e record.Entry) bool { return e.ID == "" })
	}
	return c.Answer.Entries
}

// exposedBefore returns a function that gives the largest size that any of the calls had shown by a time.
func (f *facts) exposedBefore(calls []*record.Call) func(at int64) uint64 {
	return largestBefore(calls, func(c *record.Call) uint64 {
		return max(f.tails[c.Answer.Certificate].Size, cmp.Or(c.Answer.Verified, &record.Verified{}).Index)
	})
}

func largestBefore(calls []*record.Call, size func(*record.Call) uint64) func(at int64) uint64 {
	calls = slices.SortedFunc(slices.Values(calls), func(a, b *record.Call) int { return cmp.Compare(a.End, b.End) })
	largest := make([]uint64, len(calls)+1)
	for i, c := range calls {
		largest[i+1] = max(largest[i], size(c))
	}
	return func(at int64) uint64 {
		return largest[sort.Search(len(calls), func(i int) bool { return calls[i].End >= at })]
	}
}

func (f *facts) recovery(v *Verdict) { v.that(f.Stuck == "", "%s", f.Stuck) }

func (f *facts) noCrash(v *Verdict) {
	for _, crash := range f.Crashes {
		v.that(false, "%s", crash)
	}
	v.Cases = max(v.Cases, f.Starts)
}
