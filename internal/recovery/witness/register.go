// Package witness is the nodes' part in the roll call before a permit (R13).
//
// A learner remembers how much of its log it may have copied from voters that cannot go on, and tells those voters what it holds.
// A voter keeps a register of who has called it, and the newest certificate that it was shown. So the roll reaches
// learners that a restored disk does not list, and those that can only dial out.
package witness

import (
	"fmt"
	"log/slog"
	"maps"
	"path/filepath"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"tally/internal/api/admin"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/recovery/rollback"
	"tally/internal/replica"
	"tally/internal/storage/disk"
	"tally/verify"
)

const (
	// keptFile holds a TestifyResponse with every handover. No backup holds it.
	keptFile = "keys/witness"
	// gatherTime is how long a running learner takes to find a voter that has started, and to say what it holds.
	gatherTime = 3 * time.Second
	// A caller is dropped once the log has moved on and it has been quiet for callerTime.
	callerTime = time.Minute
	// saveEvery paces the writes to a disk that refuses them.
	saveEvery = time.Second
	// maxCallers is beyond any roster. Only holders of the cluster's certificates get in, and further ones are not noted.
	maxCallers = 20_000
)

// Register is what a voter has heard from notaries, and from learners while their logs stood still. It is safe for concurrent use.
type Register struct {
	replica *replica.Replica
	fs      disk.FS
	dir     string
	logger  *slog.Logger
	opened  time.Time

	mu      sync.Mutex
	callers map[string]*caller

	keeping  sync.Mutex // held while the file is written
	kept     *tallyv1.TestifyResponse
	newest   verify.Certificate // of kept
	history  *verify.History    // likewise
	unproved verify.Certificate
	seenTo   int64 // as in rollback.Attendance
	outage   rollback.Outage
	unsaved  map[string][]byte // by file
	triedAt  time.Time         // to save those
}

type caller struct {
	address string
	size    uint64
	refused bool
	report  *tallyv1.TestifyResponse // without handovers
	shownAt time.Time
	heardAt time.Time
	log     verify.Tail // this voter's, at heardAt
}

// Open reads what a voter has kept. Call it when the voter starts to listen.
func Open(r *replica.Replica, fsys disk.FS, dir string, logger *slog.Logger) (*Register, error) {
	g := &Register{replica: r, fs: fsys, dir: dir, logger: logger, opened: time.Now(), callers: map[string]*caller{}, unsaved: map[string][]byte{}}
	if err := g.readUnproved(); err != nil {
		return nil, err
	}
	g.readOutage()
	raw, err := disk.ReadFile(fsys, g.path(keptFile))
	if err != nil && !disk.IsLost(err) {
		return nil, fmt.Errorf("reading what learners have shown this voter, which may veto its start: %w", err)
	}
	kept := &tallyv1.TestifyResponse{}
	if err != nil || proto.Unmarshal(raw, kept) != nil {
		return g, nil //nolint:nilerr // The learners show it again.
	}
	if c, history, err := admin.CheckCertificateReport(kept, r.Trust().History()); err == nil && c.Cluster == history.Cluster() {
		g.kept, g.newest, g.history = kept, c, history
	}
	return g, nil
}

func (g *Register) path(file string) string { return filepath.Join(g.dir, file) }

func (g *Register) note(name string, change func(*caller)) {
	log := g.replica.View().Certificate.Tail
	g.mu.Lock()
	defer g.mu.Unlock()
	c := g.callers[name]
	if c == nil || c.outdated(log) {
		if len(g.callers) >= maxCallers {
			return
		}
		c = &caller{}
		g.callers[name] = c
	}
	c.heardAt, c.log = time.Now(), log
	change(c)
}

func (c *caller) outdated(log verify.Tail) bool {
	return c.log != log && time.Since(c.heardAt) > callerTime
}

// Refused notes a node whose certificate is sound, and whose key the log does not list. It may have joined after this disk was copied.
func (g *Register) Refused(name string) { g.note(name, func(c *caller) { c.refused = true }) }

// Starved notes a learner's word for its address, and for the size at which its log stands.
func (g *Register) Starved(name, address string, size uint64) {
	g.note(name, func(c *caller) { c.address, c.size, c.refused = address, size, false })
}

// Accept verifies a report, and keeps it if it is the newest. The name is that of a learner which has called with it, or empty.
func (g *Register) Accept(learner string, report *tallyv1.TestifyResponse) *tallyv1.DeposeResponse {
	known := g.replica.Trust().History()
	response := &tallyv1.DeposeResponse{KnownEpoch: uint64(known.Membership().Epoch)}
	certificate, history, err := admin.CheckCertificateReport(report, known)
	if err != nil {
		return response
	}
	g.keep(certificate, history)
	if report.CopiedMs != nil && certificate.Cluster == history.Cluster() { // Only a learner says how much it may have copied.
		g.keeping.Lock()
		g.seenTo = max(g.seenTo, certificate.Time-max(0, report.GetCopiedMs()))
		g.keeping.Unlock()
	}
	if learner != "" {
		shown := &tallyv1.TestifyResponse{Certificate: report.GetCertificate(), CopiedMs: report.CopiedMs}
		g.note(learner, func(c *caller) { c.report, c.shownAt, c.refused = shown, time.Now(), false })
	}
	return response
}

// keep stores a certificate that is beyond the log. That is no loss, since the voter may only be behind.
func (g *Register) keep(c verify.Certificate, history *verify.History) {
	g.keeping.Lock()
	defer g.keeping.Unlock()
	own := g.replica.View().Certificate
	if c.Cluster != history.Cluster() || own.Cluster == c.Cluster && !c.After(own.Tail) || g.kept != nil && !c.After(g.newest.Tail) {
		return
	}
	g.kept, g.newest, g.history = admin.CertificateReport(c, history, 0), c, history
	raw, _ := proto.Marshal(g.kept) // It holds only bytes and numbers.
	g.save(keptFile, raw)
}

// save may come before a wiped voter has made its first key, and so the folder. The caller holds keeping.
func (g *Register) save(file string, raw []byte) {
	_, again := g.unsaved[file]
	err := g.fs.MkdirAll(filepath.Dir(g.path(file)))
	if err == nil {
		err = disk.WriteFile(g.fs, g.path(file), raw)
	}
	if err == nil {
		delete(g.unsaved, file)
		return
	}
	g.unsaved[file], g.triedAt = raw, time.Now()
	if !again {
		g.logger.Warn("what this voter knows of its witnesses could not be stored yet", "cause", err)
	}
}

// SaveAgain now and then repeats the writes that have failed. No newer certificate comes while the log stands.
func (g *Register) SaveAgain() {
	g.keeping.Lock()
	defer g.keeping.Unlock()
	if time.Since(g.triedAt) >= saveEvery {
		for file, raw := range g.unsaved {
			g.save(file, raw)
		}
	}
}

// Newest is the latest certificate beyond its log that the voter was ever shown, with the history that proves it. That is nil if there is none.
func (g *Register) Newest() (verify.Certificate, *verify.History) {
	g.keeping.Lock()
	defer g.keeping.Unlock()
	return g.newest, g.history
}

// List gives the register to a roll call.
func (g *Register) List() *tallyv1.ListCallersResponse {
	list := &tallyv1.ListCallersResponse{Gathering: time.Since(g.opened) < gatherTime}
	log := g.replica.View().Certificate.Tail
	g.mu.Lock()
	maps.DeleteFunc(g.callers, func(_ string, c *caller) bool { return c.outdated(log) })
	for name, c := range g.callers {
		list.Callers = append(list.Callers, &tallyv1.Caller{
			Name: name, Address: c.address, VerifiedIndex: c.size, Refused: c.refused, Testimony: c.report, TestimonyAgeMs: time.Since(c.shownAt).Milliseconds(),
		})
	}
	g.mu.Unlock()
	g.keeping.Lock()
	defer g.keeping.Unlock()
	list.Kept = g.kept
	return list
}
