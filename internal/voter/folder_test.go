package voter

import (
	"context"
	"log/slog"
	"math"
	"testing"

	"tally/internal/base/alarm"
	"tally/internal/consensus"
	"tally/internal/consensus/position"
	"tally/internal/recovery/mark/marktest"
	"tally/internal/recovery/rollback"
	"tally/internal/replica"
	"tally/internal/storage/disk"
	"tally/internal/storage/store"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/ledger"
	"tally/verify"
)

// idleBlock is what a core certifies for a slot of a log in which nothing happens, signed by seat 2 and one other.
func idleBlock(log *logtest.Log, slot verify.Slot, signer int) verify.Block {
	var records []consensus.Record
	for s := range slot + 1 {
		records = append(records, consensus.Decided{At: position.Position{Slot: s}, Value: consensus.Value{Now: logtest.Start}})
	}
	finish := func() consensus.Unfinished {
		return logtest.Must(Finish(records, verify.NewTrust(log.History()), nil, func(int64, func(verify.ID, uint64)) error { return nil }))
	}
	c := log.Certify(finish().Tails[slot], signer, 2)
	records = append(records, consensus.Certified{At: position.Of(c.Tail), Chain: c.Chain, Signatures: c.Signatures})
	return finish().Blocks[0]
}

// voterBeforeItsCore has seat 0 and its key, an empty log, and a journal.
func voterBeforeItsCore(t *testing.T, log *logtest.Log, journal []consensus.Record) *Voter {
	dir, logger := t.TempDir(), slog.New(slog.DiscardHandler)
	alarms, stored := alarm.NewBoard(logger), logtest.Must(store.Open(store.Options{Dir: dir, Genesis: log.Genesis}))
	t.Cleanup(func() { testkit.Must(t, stored.Close()) })
	r := logtest.Must(replica.Open(t.Context(), replica.Config{
		Genesis: log.Genesis, Store: stored, FS: disk.OS{}, Dir: dir, Machine: ledger.Factory, MarkDir: marktest.Dir(t), Alarms: alarms, Logger: logger,
	}))
	t.Cleanup(func() { testkit.Must(t, r.Close()) })
	for _, record := range journal {
		stored.Stage(consensus.Encode(nil, record))
	}
	testkit.Must(t, stored.Sync())
	testkit.Must(t, SeedKey(disk.OS{}, dir, log.Keys[0]))
	return &Voter{
		cfg: Config{Replica: r, Dir: dir, Alarms: alarms}, identity: log.Membership.Seats[0].Identity, keys: logtest.Must(openKeyring(disk.OS{}, dir)),
	}
}

// afterRename reports each file that is put in place.
type afterRename struct {
	disk.FS
	then func()
}

func (f afterRename) Rename(from, to string) error {
	defer f.then()
	return f.FS.Rename(from, to)
}

// A store that lacks old ids follows the feed before the first core starts.
func TestBeforeItsFirstCoreAVoterForfeitsOnlyForASignatureThatItHasForgotten(t *testing.T) {
	const me, peer, never = 0, 1, -1
	log, value := logtest.New("origin"), consensus.Value{Now: logtest.Start}
	vote := func(slot verify.Slot) consensus.Record {
		return consensus.Recorder{At: position.Position{Slot: slot}, Step: 4, Vote: consensus.Proposal{Priority: math.MaxUint64, Value: value}}
	}
	decided, unvoted := consensus.Decided{At: position.Position{Slot: 1}, Value: value}, consensus.Recorder{At: position.Position{Slot: 1}, Step: 5}
	stamp := consensus.Stamp{Cluster: log.Genesis.ID()}
	lost := consensus.Stamp{Cluster: stamp.Cluster, AfterLoss: log.Membership.Seats[me].Key}
	foreign := consensus.Stamp{Cluster: logtest.New("another").Genesis.ID()}
	for name, c := range map[string]struct {
		journal  []consensus.Record
		signers  []int // of the slots from 1 on
		lastCore *rollback.Origin
		endsAt   int // the log's last slot when the key is erased
	}{
		"its votes":                     {[]consensus.Record{vote(1), vote(2), stamp}, []int{me, me, peer}, nil, never},
		"a decision":                    {[]consensus.Record{decided, stamp}, []int{me}, nil, never},
		"no vote":                       {[]consensus.Record{stamp}, []int{me}, nil, 0},
		"no journal":                    {nil, []int{me}, nil, 0},
		"a step, and no vote":           {[]consensus.Record{unvoted, stamp}, []int{me}, nil, 0},
		"a slot beyond its votes":       {[]consensus.Record{vote(1), stamp}, []int{me, me}, nil, 1},
		"one after its peers' blocks":   {[]consensus.Record{vote(1), stamp}, []int{me, peer, me}, nil, 2},
		"a gap in its votes":            {[]consensus.Record{vote(2), stamp}, []int{me, me}, nil, 0},
		"votes from before a loss":      {[]consensus.Record{vote(1), lost}, []int{me}, nil, 0},
		"votes of another cluster":      {[]consensus.Record{vote(1), foreign}, []int{me}, nil, 0},
		"votes that a core has not had": {[]consensus.Record{vote(1), stamp}, []int{me}, rollback.NewOrigin(position.Position{}, nil, position.Position{}), 0},
	} {
		t.Run(name, func(t *testing.T) {
			v := voterBeforeItsCore(t, log, c.journal)
			logtest.Must(v.cfg.Replica.Accept(idleBlock(log, 0, me), nil))
			end := func() int { return int(v.cfg.Replica.View().Certificate.Slot) }
			endedAt := never
			v.origin, v.keys.fs = c.lastCore, afterRename{disk.OS{}, func() { endedAt = end() }}
			v.cfg.Follow = func(_ context.Context, accept func(verify.Block) error) error {
				for i, signer := range c.signers {
					testkit.Must(t, accept(idleBlock(log, verify.Slot(i+1), signer)))
				}
				return nil
			}
			testkit.Must(t, v.followUntil(t.Context(), func() bool { return end() == len(c.signers) }))
			keys := logtest.Must(PublicKeys(disk.OS{}, v.cfg.Dir))
			if endedAt != c.endsAt || (len(keys) == 1) != (c.endsAt == never) {
				t.Errorf("it has %d keys, and erased them with its log at slot %d, want %d (%d is never)", len(keys), endedAt, c.endsAt, never)
			}
		})
	}
}
