package retention

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"tally/internal/base/wait"
	"tally/internal/storage/archive"
	"tally/internal/storage/store"
	"tally/verify"
)

// stepInterval is the mean time between steps while there is nothing to do.
const stepInterval = time.Second

// Keeper saves one node's log to the archive, checks the archive, and deletes from the node what Decide lets go.
// Its methods are safe for concurrent use. One goroutine takes the steps.
type Keeper struct {
	log     *store.Store
	options store.Options
	host    string
	voter   string // its name, or "" on a learner

	ctx     context.Context // ends at Close
	cancel  context.CancelFunc
	workers sync.WaitGroup

	use        atomic.Pointer[Use]
	report     atomic.Pointer[Report]
	floor      atomic.Uint64
	agreed     atomic.Uint64
	exposed    atomic.Uint64
	archived   atomic.Uint64             // this node has itself found that the archive holds all before this index
	waiting    atomic.Pointer[time.Time] // since when a call to the archive has made no progress, or nil
	spoilt     chan uint64               // the starts of packs that a release could not read
	strandedAt atomic.Uint64             // the size from which the log could not go on

	// The rest belongs to the steps. This is the state of saving:
	current    *archive.Archive
	identified bool
	rewound    bool   // archived was set back, so a zero there no longer means that it is unset
	stalled    bool   // the last step saved nothing
	passesLoss bool   // the last saveAfterLoss went well
	stepped    uint64 // the length of the last step
	detour     detour
	stateless  detour
	agreedNote agreedNote

	// Of checking:
	checkedAt  time.Time
	checkErr   error // of the last check
	resting    error // of the last step, if that left nothing to save
	news       news
	newsAt     time.Time
	nextCheck  uint64 // an index in the group whose turn it is
	vanished   *archive.VanishedError
	pastLossAt time.Time // of the last rewindPastLoss
	doubts     doubts
	gaps       []archive.Gap
	round      round
	rooted     map[uint64]time.Time // when each group was found to have all its roots
	onwardAt   time.Time            // of the last KeepOnward
	watch      gapWatch
	aloneUntil time.Time
	helpUntil  time.Time
	unbackedAt time.Time
	heeded     uint64 // a give-up that was logged before this index has had its help

	// And of deleting:
	dropped uint64 // the length of the last step
	surplus listing
	reviews map[reviewKey]*review
}

// New returns the keeper of a store, which does nothing until Start. host tells this node's machine from the others, when they claim a new archive.
func New(log *store.Store, host string) *Keeper {
	k := &Keeper{log: log, options: log.Options(), host: host, heeded: log.Size(), spoilt: make(chan uint64, packsPerCheck)}
	k.ctx, k.cancel = context.WithCancel(context.Background())
	k.report.Store(new(Report))
	k.use.Store(&Use{Archive: k.options.Archive, Known: k.options.Retain > 0})
	return k
}

// Start has the keeper work until Close.
func (k *Keeper) Start() {
	k.workers.Go(k.run)
	k.workers.Go(func() {
		for wait.Tick(k.ctx, stepInterval) {
			k.watchArchive()
		}
	})
}

// Close ends the work. It comes before the store's Close.
func (k *Keeper) Close() {
	k.cancel()
	k.log.StopFetching() // A step may be reading a damaged entry.
	k.workers.Wait()
}

func (k *Keeper) run() {
	if a := k.options.Archive; a != nil {
		_ = a.Adopt(k.ctx) // Before the node knows whether it keeps the archive. If it does, its steps meet the same error.
	}
	lastGood := time.Now()
	for k.ctx.Err() == nil {
		more, err := k.retain()
		if k.ctx.Err() != nil {
			return
		}
		if err == nil {
			lastGood = time.Now()
		}
		if k.reportArchive(err, time.Since(lastGood)); !more {
			wait.Sleep(k.ctx, retainPause())
		}
	}
}

// retainPause varies, so that one node writes a pack and the others find it there. Nodes in step would all write it.
func retainPause() time.Duration {
	return stepInterval/2 + rand.N(stepInterval) //nolint:gosec // It only spreads load.
}

// retain takes one step, and reports whether another is due at once.
func (k *Keeper) retain() (more bool, err error) {
	use, first := k.archiveUse(), k.log.First()
	if use.unopened != nil {
		return false, use.unopened
	}
	use.Keep = use.Keep || k.standsAlone(use)
	if !use.Keep {
		k.doubts = doubts{}
	}
	k.mendSpoilt(use.Archive)
	if time.Since(k.onwardAt) >= listInterval {
		k.onwardAt = time.Now()
		k.log.KeepOnward()
	}
	lacks := k.watchGaps(use)
	if lacks { // This node can mend that.
		k.checkedAt = k.checkedAt.Add(-longestHelpPause)
	}
	if use.Keep {
		k.gatherDoubts(use)
		defer k.noteDoubt()
		more, err = k.keepArchive(use)
	} else if k.helps(use, lacks) {
		if k.current == nil {
			k.archived.Store(use.Checked) // It saves only from where a check finds something missing.
		}
		use.Known = true // It only helps, so it labels nothing.
		if more, err = k.keepArchive(use); more {
			k.helpUntil = time.Now().Add(listInterval)
		}
		more = more || lacks && err == nil
	} else if k.current != nil {
		k.archived.Store(0)
		k.current, k.vanished = nil, nil
	}
	if use.Stateless && !k.options.Thin {
		k.saveStateless(use.Archive)
	} else if use.Archive != nil && !k.options.Thin && !k.options.Voter {
		k.noteAgreed()
	}
	// A node that keeps the archive goes by its own checks alone, since a voter that logged a loss may be dead.
	e := Evidence{Purpose: Automatic, Doubted: use.Keep && (k.vanished != nil || k.doubts.stand()) || !use.Keep && use.Doubted}
	mayDrop := k.options.Retain > 0 && e.wouldDelete(Bytes) && (k.identified || !use.Keep)
	if mayDrop {
		moreSurplus, surplusErr := k.dropSurplus(use, e)
		more, err = more || moreSurplus, errors.Join(err, surplusErr)
	}
	if e.Doubted || err != nil {
		k.log.KeepRoomToExtract(listInterval)
	}
	if exposed := k.exposed.Load(); exposed > 0 && exposed < k.log.First() && !k.log.Full() { // A full disk would keep it from ever serving.
		mayDrop = false
	}
	givenUp := !k.options.Thin && (use.GivenUpAt > 0 || len(k.gaps)+len(k.watch.gaps) > 0) // That ends the doubt, but not the loss.
	if mayDrop || (e.Doubted || givenUp) && use.Archive != nil {
		moreSkipped, skippedErr := k.reviewSkipped(use, e, mayDrop)
		more, err = more || moreSkipped, errors.Join(err, skippedErr)
	} else {
		k.reviews = nil
	}
	if errors.Is(err, store.ErrPruned) && k.log.First() != first {
		return true, nil // A snapshot was installed meanwhile.
	}
	return more, err
}

// Stranded says that the log cannot go on from where it ends. The archive may have lost what this node
// holds, and no finding of the voters can reach it, so it keeps the archive itself until it has grown.
func (k *Keeper) Stranded() { k.strandedAt.Store(k.log.Size()) }

// standsAlone reports that a node which goes by the voters' findings must keep the archive itself for now.
// Their next finding comes through the log, which may be stranded, and for which a full disk has no room.
func (k *Keeper) standsAlone(use Use) bool {
	if k.log.Full() {
		k.aloneUntil = time.Now().Add(listInterval)
	}
	stranded := !k.options.Thin && k.log.Size() > 0 && k.strandedAt.Load() == k.log.Size()
	return use.Known && (stranded || k.options.Retain > 0 && time.Now().Before(k.aloneUntil))
}

// helps reports that a node which goes by the voters' findings looks for what they miss, or have given up.
// A voter that holds it too may be dead, or unable to write. What the node may drop is still their word.
func (k *Keeper) helps(use Use, lacks bool) bool {
	if !k.options.Thin && (lacks || use.Doubted || use.GivenUpAt > 0 && use.GivenUpAt >= k.heeded) {
		k.helpUntil, k.heeded = time.Now().Add(listInterval), max(k.heeded, use.GivenUpAt+1)
	}
	return (use.Known || use.Unlogged) && time.Now().Before(k.helpUntil)
}

// SetFloor keeps retention from dropping entries at index or above. It is 0 at first.
func (k *Keeper) SetFloor(index uint64) { k.floor.Store(index) }

// SetExposed says how many entries the node is on record to have served. Until that has reached the log's start, a restart must
// join the two again, which may take a log that was set aside.
func (k *Keeper) SetExposed(size uint64) { k.exposed.Store(size) }

// SetAgreed lets the entries before index go to the archive even if they lie above the floor. It never takes that back.
func (k *Keeper) SetAgreed(index uint64) {
	for old := k.agreed.Load(); old < index && !k.agreed.CompareAndSwap(old, index); {
		old = k.agreed.Load()
	}
}

// Savable is how far the archive can get with no more log: to the end of the last pack whose results are agreed.
func (k *Keeper) Savable() uint64 { return max(k.archivedSize(), packStart(k.agreed.Load())) }

// Unarchived is what Skippable gives in a node with no archive.
const Unarchived = math.MaxUint64

// Skippable returns the index before which another node may do without the entries, since the archive has them,
// and whether that index is going to rise. With no archive there is nothing to wait for.
func (k *Keeper) Skippable() (index uint64, archiving bool) {
	use := k.archiveUse()
	if use.Archive == nil {
		return Unarchived, false
	}
	return k.archivedSize(), use.Keep || use.Known
}

// FetchWhole gets entries with their attachments, from peers or the archive.
func (k *Keeper) FetchWhole(ctx context.Context, from, to uint64) ([]verify.Entry, error) {
	return k.log.FetchWhole(ctx, from, to, k.archivedSize())
}
