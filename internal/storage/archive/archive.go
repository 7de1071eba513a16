// Package archive keeps the old part of the log in a folder or on S3, and reads it back verified.
//
// The log is cut into packs of PackSize entries. A pack's objects hold its entries, their
// results, the hashes of both Merkle trees and an index of ids. They depend on the log alone,
// so any number of nodes may save the same packs at once. Seals add the certificates that let
// an auditor check the archive against the genesis file.
//
// The archive is not trusted. A reader brings an [Anchor] that it trusts, and gets nothing
// that does not hash to it. docs/archive.md gives the layout of the objects.
package archive

import (
	"errors"
	"fmt"
	"path"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"tally/internal/storage/archive/bucket"
	"tally/internal/storage/roots"
	"tally/verify"
)

// PackSize is the number of entries in a pack, which makes it one subtree of the log.
const PackSize = 1 << packLevel

const (
	packLevel   = roots.PackLevel
	folderLevel = 24 // a folder holds the objects of 4,096 packs

	cachedSummaries = 2048 // up to 8 KB each
	cachedProved    = 32 * cachedSingles
	countedPacks    = 1 << 16
	checkedRanges   = 1 << 14 // A group is one range once it is full.
	cachedTables    = 32      // 560 KB each
)

var (
	// ErrMissing means that the archive answered, and lacks an object.
	ErrMissing = bucket.ErrMissing
	// ErrDamaged means that an object is not what was saved.
	ErrDamaged = errors.New("damaged or tampered with")
	// ErrNoStart means that packs cannot be saved, since the one before them is gone or damaged.
	ErrNoStart = errors.New("the archive lacks the log")
	// ErrConflict means that the archive holds other entries at the same indexes.
	ErrConflict = errors.New("the archive holds another history")
	// ErrThin means that the source has an entry without its attachment.
	ErrThin = errors.New("a thin entry cannot be archived")
)

// Tree names one of the log's two Merkle trees.
type Tree int

// A leaf of EntryTree is an entry's leaf, and a leaf of ResultTree is the verify.OutcomeLeaf of its result.
const (
	EntryTree Tree = iota
	ResultTree
	trees
)

// Record is an entry with the result of applying it.
type Record struct {
	Entry  verify.Entry
	Result []byte // the whole outcome as it is stored; see verify.ParseOutcome
}

func (r Record) leaves() [trees]verify.Hash {
	return [trees]verify.Hash{r.Entry.Leaf(), verify.OutcomeLeaf(r.Result)}
}

// Anchor is both trees at one size. It vouches for every record below that size.
type Anchor struct {
	Entries, Results verify.Frontier
}

// Size is the number of records that the anchor vouches for.
func (a Anchor) Size() uint64 { return a.Entries.Size() }

// Archive is one log's archive. It is safe for concurrent use.
type Archive struct {
	objects   bucket.Bucket
	folder    string
	history   *verify.History // of the genesis alone
	origin    verify.ClusterID
	summaries *lru.Cache[uint64, summary]
	tables    *lru.Cache[uint64, *table]
	proved    *lru.Cache[subtree, verify.Hash]
	singles   *lru.Cache[single, Record]

	elsewhere atomic.Pointer[roots.Source]          // see UseRoots
	kept      *lru.Cache[roots.Subtree, keptAnswer] // what that has answered

	partless   *lru.Cache[uint64, time.Time] // until when a pack that has lost its head counts as having lost parts too
	report     atomic.Pointer[func(error)]
	claim      claim
	synced     atomic.Bool
	identified atomic.Bool        // its label has been seen
	fetches    singleflight.Group // of heads
	lastTable  atomic.Uint64

	partCounts *lru.Cache[uint64, int]      // of the packs that Check has seen with several
	foundGone  *lru.Cache[uint64, struct{}] // the packs that a request has shown to lack an object, until a check finds them
	turns      *lru.Cache[[3]uint64, int]   // for a range of packs, the one whose head Check has read last
	failing    atomic.Pointer[uint64]       // the pack that Check could not read, until it reads well again
}

// Open returns the archive at a folder or at s3://BUCKET/PREFIX?region=REGION&endpoint=URL.
// It contacts nothing, so a node can start while its archive is down.
func Open(location string, genesis verify.Genesis) (*Archive, error) {
	return OpenVia(location, genesis, nil)
}

// OpenVia is Open with a proxy for S3, or nil.
func OpenVia(location string, genesis verify.Genesis, proxy bucket.Dial) (*Archive, error) {
	objects, err := bucket.OpenVia(location, proxy)
	if err != nil {
		return nil, err
	}
	a, err := New(objects, genesis)
	if err == nil && !objects.Remote() {
		a.folder = filepath.Join(location, a.origin.String())
	}
	return a, err
}

// Folder is the one that has this log's objects, or "" on a server.
func (a *Archive) Folder() string { return a.folder }

// New returns the archive in a bucket.
func New(objects bucket.Bucket, genesis verify.Genesis) (*Archive, error) {
	history, err := verify.NewHistory(genesis)
	if err != nil {
		return nil, err
	}
	a := &Archive{objects: objects, history: history, origin: history.Eras()[0].Cluster}
	var errs [9]error
	a.summaries, errs[0] = lru.New[uint64, summary](cachedSummaries)
	a.tables, errs[1] = lru.New[uint64, *table](cachedTables)
	a.proved, errs[2] = lru.New[subtree, verify.Hash](cachedProved)
	a.partCounts, errs[3] = lru.New[uint64, int](countedPacks)
	a.singles, errs[4] = lru.New[single, Record](cachedSingles)
	a.turns, errs[5] = lru.New[[3]uint64, int](checkedRanges)
	a.foundGone, errs[6] = lru.New[uint64, struct{}](countedPacks)
	a.kept, errs[7] = lru.New[roots.Subtree, keptAnswer](cachedSummaries)
	a.partless, errs[8] = lru.New[uint64, time.Time](cachedSummaries)
	return a, errors.Join(errs[:]...)
}

// name places an object under the id of the log's first cluster. Unrelated clusters that are
// given one location therefore never touch each other's objects, and a successor carries on
// where its ancestor stopped.
func (a *Archive) name(kind string, index uint64) string {
	return fmt.Sprintf("%v/%s/%020d/%020d", a.origin, kind, index>>folderLevel<<folderLevel, index)
}

func (a *Archive) headName(pack uint64) string { return a.name("packs", pack*PackSize) + ".head" }

// partName includes the hash of the bytes, so other bytes under that name are always damage.
func (a *Archive) partName(pack uint64, digest verify.Hash) string {
	return fmt.Sprintf("%s.%x", a.name("packs", pack*PackSize), digest[:16])
}

func damaged(name string, cause error) error {
	return falseError{fmt.Errorf("archive object %s is %w: %w", name, ErrDamaged, cause), name}
}

// falseError is ErrDamaged or ErrConflict, with the object in which it was met.
type falseError struct {
	error
	object string
}

func (e falseError) Unwrap() error { return e.error }

// FalsePack reports whether an error is for a false answer, and of which pack.
func FalsePack(err error) (pack uint64, _ bool) {
	e, ok := errors.AsType[falseError](err)
	digits, _, ofPack := strings.Cut(path.Base(e.object), ".")
	index, _ := strconv.ParseUint(digits, 10, 64) // This package has made the name.
	if !ofPack && index > 0 {                     // A seal is named after its last pack's end.
		index--
	}
	return index / PackSize, ok
}
