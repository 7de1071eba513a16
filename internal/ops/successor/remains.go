package successor

import (
	"context"
	"fmt"
	"slices"

	"tally/internal/consensus"
	"tally/internal/consensus/position"
	"tally/internal/credentials/pki"
	"tally/internal/storage/store"
	"tally/internal/voter"
	"tally/verify"
)

// remainsBytes is how much of the end of one folder a file has, unless more is asked for. It is twice what a start replays.
const remainsBytes = 256 << 20

// Remains are what a node set aside past the end of its log, because of damage, or a journal that it cannot replay by itself.
// They prove nothing until the gap before them is filled.
type Remains struct {
	Folder string    `json:"folder"`
	Blocks []Remnant `json:"blocks,omitempty"`
	// Trimmed says that the folder has earlier blocks too.
	Trimmed bool `json:"trimmed,omitempty"`
	// Journal has the records of a voter's last votes, and JournalDamaged says that some may be missing.
	Journal        [][]byte `json:"journal,omitempty"`
	JournalDamaged bool     `json:"journal_damaged,omitempty"`
	// IDs are those in the node's log that bear on a replay of the journals.
	IDs []verify.ID `json:"ids,omitempty"`
	// NoIDs says why it cannot list those, if it is the node's live journal.
	NoIDs string `json:"no_ids,omitempty"`

	endsWhole bool // no earlier than the node's log, with all the votes that were open there
}

// Remnant is a [store.SalvagedBlock].
type Remnant struct {
	Ending
	Handover *verify.Handover `json:"handover,omitempty"`
	Entries  []byte           `json:"entries,omitempty"`
	Journal  [][]byte         `json:"journal,omitempty"`
}

// records decodes all of the journals.
func (r Remains) records() ([]consensus.Record, error) {
	all := slices.Clone(r.Journal)
	for _, b := range r.Blocks {
		all = append(all, b.Journal...)
	}
	return decodeRecords(all)
}

func decodeRecords(journal [][]byte) (records []consensus.Record, _ error) {
	for _, raw := range journal {
		r, err := consensus.DecodeRecord(raw)
		if err != nil {
			return nil, err
		}
		records = append(records, r)
	}
	return records, nil
}

// salvage adds what the folders that were cut off hold past the node's log.
func (n *stopped) salvage(s *Survivor, from *uint64) error {
	folders, _ := n.store.CutOff() // The file's Unseen has that error.
	live, err := voter.ReadJournal(n.store)
	if err != nil {
		return err
	}
	s.Restored = n.store.Restored()
	s.LostVotes = n.identity.Roles.Has(pki.Voter) && (n.store.Damaged() || live.Lost())
	// A voter that has voted since a cut was readmitted, or had told nobody of the votes that went.
	votedSince := live.Cluster() != verify.ClusterID{} && !live.Lost()
	for _, folder := range slices.Backward(folders) {
		r, voted, err := n.salvageFolder(folder, from, !votedSince && !n.store.LacksIDs())
		if err != nil {
			return fmt.Errorf("%s may have later entries than the log, and cannot be read; to do without it, move it away: %w", folder.Dir, err)
		}
		if !votedSince && r.endsWhole {
			s.LostVotes = false
		}
		if votedSince = votedSince || voted; len(r.Blocks)+len(r.Journal) > 0 {
			s.Remains = append(s.Remains, r)
		}
	}
	return nil
}

func (n *stopped) salvageFolder(folder store.CutFolder, from *uint64, wantsVotes bool) (r Remains, voted bool, _ error) {
	last, _ := n.store.Last()
	r.Folder = folder.Dir
	size := 0
	journal, err := folder.Salvage(last.Certificate.Tail, func(b store.SalvagedBlock) {
		next := Remnant{Ending(b.Ending), b.Handover, b.Entries, b.Journal}
		if k := len(r.Blocks) - 1; k > 0 && r.Blocks[k].Journal == nil && r.Blocks[k-1].Certificate.Size == b.Certificate.Size {
			r.Blocks = r.Blocks[:k] // Of the empty blocks in a row, the last will do.
		}
		r.Blocks, size = append(r.Blocks, next), size+len(b.Entries)
		for size > remainsBytes && (from == nil || r.Blocks[0].Certificate.Size <= *from) {
			size, r.Trimmed = size-len(r.Blocks[0].Entries), true
			r.Blocks[0], r.Blocks = Remnant{}, r.Blocks[1:]
		}
	})
	if err != nil {
		return r, false, err
	}
	records, err := decodeRecords(journal.Records)
	if err != nil {
		return r, false, err
	}
	voted = slices.ContainsFunc(records, func(record consensus.Record) bool {
		vote, ok := record.(consensus.Recorder)
		return ok && position.Of(last.Certificate.Tail).Before(vote.At)
	})
	if (voted || journal.Damaged) && wantsVotes {
		r.Journal, r.JournalDamaged = journal.Records, journal.Damaged
	}
	r.endsWhole = wantsVotes && !journal.Damaged && (voted || len(r.Blocks) > 0 || journal.Last == last.Certificate.Tail)
	if records, err = r.records(); err != nil || len(records) == 0 || n.store.LacksIDs() {
		return r, voted, err
	}
	r.IDs, err = n.idsBearingOn(records, last)
	return r, voted, err
}

func (n *stopped) idsBearingOn(records []consensus.Record, last store.Ending) (ids []verify.ID, err error) {
	bears := consensus.BearingOn(records)
	err = n.store.IDsAfter(last.Certificate.Forgotten, func(k store.Known) error {
		if bears(k.ID) {
			ids = append(ids, k.ID)
		}
		return nil
	})
	return ids, err
}

// recentIDs is for how many entries a file has the ids, unless more are asked for. A start replays about so many at most.
const recentIDs = 1 << 18

// RecentIDs are those of a log's last entries. Another voter's votes need them, if its own log was cut before that one's end.
type RecentIDs struct {
	First uint64 `json:"first"`
	IDs   []byte `json:"ids"` // of the clients' entries, end to end
}

// lastIDs reads the index, which also has the ids of entries that are damaged or pruned.
func (n *stopped) lastIDs(ctx context.Context, from *uint64) *RecentIDs {
	last, _ := n.store.Last()
	size := n.store.Size()
	r := &RecentIDs{First: size - min(size, recentIDs)}
	if from != nil {
		r.First = min(r.First, *from)
	}
	list := n.storedIDs
	if n.store.LacksIDs() && r.First < n.store.First() {
		r.First = n.store.First()
		if from != nil && *from < r.First {
			if all, err := n.rememberedIDs(ctx, last.Certificate.Forgotten); err == nil {
				r.First, list = *from, all
			}
		}
	}
	err := list(last.Certificate.Forgotten, func(id verify.ID, index uint64) {
		if index >= r.First {
			r.IDs = append(r.IDs, id[:]...)
		}
	})
	if err != nil {
		return nil // If they are needed, found says so.
	}
	return r
}
