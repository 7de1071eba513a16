package audit

import (
	"bytes"

	"tally/internal/replica/rules"
	"tally/internal/snapshot"
	"tally/machine"
	"tally/verify"
)

// record is a certified entry with its stored result. Readers hash it, since they work side by side.
type record struct {
	entry            verify.Entry
	result           []byte
	leaf, resultLeaf verify.Hash
	repeat           bool // an earlier record has its id
}

func newRecord(entry verify.Entry, leaf verify.Hash, result []byte) record {
	return record{entry, result, leaf, verify.LeafHash(result), false}
}

// replay takes a log's records in order.
type replay struct {
	options          Options
	report           Report
	entries, results verify.Frontier

	machine   machine.Machine
	applyFrom uint64 // the machine has applied the entries before this index
	agreement rules.Agreement
	snapshots map[uint64]verify.State // what the copy's snapshots claim, by index
}

func newReplay(o Options) *replay {
	r := &replay{options: o, report: Report{Cluster: o.Genesis.ID()}}
	if o.Machine != nil {
		r.machine = o.Machine(o.Genesis.Issuer)
	}
	return r
}

func (r *replay) take(records []record) error {
	before := r.report.Bytes
	for i := range records {
		record, index := &records[i], r.entries.Size()
		if record.repeat {
			return faultAt(index, "the id %v is in the log twice", record.entry.ID)
		}
		if r.machine != nil && index >= r.applyFrom {
			if err := r.apply(index, record); err != nil {
				return err
			}
			r.report.Replayed++
		}
		r.entries.Push(record.leaf)
		r.results.Push(record.resultLeaf)
		r.report.Bytes += int64(len(record.entry.Command) + len(record.entry.Attachment))
		if record.entry.Withheld != nil {
			r.report.Withheld++
		}
	}
	if r.options.Progress != nil {
		r.options.Progress(r.report.Bytes - before)
	}
	return nil
}

func (r *replay) apply(index uint64, record *record) (err error) {
	var result []byte
	switch e := &record.entry; e.Kind {
	case verify.KindCommand:
		result = r.machine.Apply(index, e.Submitter, e.Command)
		result = result[:min(len(result), machine.MaxResult)]
	case verify.KindCheckpoint:
		err = r.checkpoint(index)
	case verify.KindStateHash:
		if claim, malformed := verify.ParseClaim(e.Command); malformed == nil {
			err = r.judge(r.agreement.Vote(claim.Size, rules.Vote{ID: e.ID, Seat: e.Submitter, Index: index, Hash: claim.Hash}))
		}
	default:
	}
	if err == nil && !bytes.Equal(result, record.result) {
		return faultAt(index, "the stored result is %.64x, and the replay gives %.64x", record.result, result)
	}
	return err
}

func (r *replay) checkpoint(index uint64) error {
	frozen := r.machine.Snapshot()
	defer frozen.Release()
	own, err := snapshot.NewManifest(r.entries, r.results, frozen).State()
	if err != nil {
		return err
	}
	if claimed, ok := r.snapshots[index]; ok && claimed != own {
		return faultAt(index, "the snapshot taken here is not the state that the replay gives")
	}
	r.agreement.Checkpoint(index)
	return r.judge(r.agreement.Own(own))
}

func (r *replay) judge(v rules.Verdict, settled bool) error {
	switch {
	case !settled:
	case v.Match():
		r.report.StateHashes++
	default:
		return faultAt(v.Own.Size, "seats %q and %q logged the state hash %v, and the replay gives %v",
			v.Votes[0].Seat, v.Votes[1].Seat, v.Votes[0].Hash, v.Own.Hash())
	}
	return nil
}

func recordsOf(run verify.Run, results [][]byte) []record {
	records := make([]record, run.Len())
	for i := range records {
		records[i] = newRecord(run.Entry(i), run.Leaf(i), results[i])
	}
	return records
}
