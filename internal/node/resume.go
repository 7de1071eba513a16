package node

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect/v2"

	"tally/internal/api/admin"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/base/wait"
	"tally/internal/consensus"
	"tally/internal/credentials/enrol"
	"tally/internal/credentials/pki"
	"tally/internal/node/config"
	"tally/internal/recovery/mark"
	"tally/internal/recovery/witness"
	"tally/internal/voter"
	"tally/verify"
)

// keepMarks ends the node if a rollback marker can no longer be kept true.
func (n *node) keepMarks(ctx context.Context) error {
	marks := []*mark.Mark{n.replica.Mark()}
	if n.voter != nil {
		marks = append(marks, n.voter.Mark())
	}
	return n.keepTrue(ctx, marks)
}

func (n *node) keepTrue(ctx context.Context, marks []*mark.Mark) error {
	if n.simulated() {
		return mark.KeepMended(ctx, n.Logger, marks...)
	}
	return mark.Keep(ctx, n.Logger, marks...)
}

// checkVolume comes before anything is written to the data folder.
func (n *node) checkVolume() error {
	if !n.isVoter() {
		return nil
	}
	return config.CheckVolume(n.Settings)
}

// noteVolume waits until the voter is proven, unless it runs where the note says. A volume that was mounted by mistake must not pass for the true one.
func (n *node) noteVolume(ctx context.Context) error {
	settings := filepath.Dir(n.Settings.Credential)
	for noted := mark.OnNotedVolume(settings, n.Settings.Data); !noted && !isProven(n.voter.Status()); {
		if !wait.Sleep(ctx, hearEvery) {
			return nil
		}
	}
	if err := mark.NoteVolume(settings, n.Settings.Data); err != nil {
		n.Logger.Warn("this voter cannot note its volume, so it would take a bare mount point for a wiped disk; start it only once that is mounted", "cause", err)
	}
	<-ctx.Done()
	return nil
}

// showCertificate shows the newest certificate of the log or of the archive. It exposes no entry, so it waits for no barrier.
func (n *node) showCertificate(ctx context.Context, request *tallyv1.TestifyRequest) (*tallyv1.TestifyResponse, error) {
	if n.memory != nil && !request.GetArchive() {
		return n.memory.Report(request.GetKnownEpoch()), nil
	}
	view := n.replica.View()
	certificate, history := view.Certificate, view.Trust.History()
	if request.GetArchive() {
		if !n.store.HasArchive() {
			return nil, connect.NewError(connect.CodeNotFound, "this node has no archive")
		}
		sealed, err := n.store.NewestArchived(ctx)
		if err != nil {
			return nil, connect.NewError(connect.CodeUnavailable, fmt.Sprintf("the archive: %v", err))
		}
		certificate, history = sealed.Certificate, sealed.History
	}
	report := admin.CertificateReport(certificate, history, request.GetKnownEpoch())
	if !request.GetArchive() && n.store.Sound() {
		report.FirstIndex = new(n.store.First())
	}
	if !request.GetArchive() && n.voter != nil {
		report.Notarised = certified(n.notarised())
	}
	if request.GetHoldings() && n.voter != nil {
		report.Holdings = n.holdings(n.voter.Status())
		mendText(report.ProtoReflect())
	}
	return report, nil
}

// attend gives the node its part in roll calls. It comes just before the node listens.
func (n *node) attend() (err error) {
	if n.isVoter() {
		if n.register, err = witness.Open(n.replica, n.FS, n.Settings.Data, n.Logger); err != nil {
			return err
		}
		n.attending.Store(true)
	} else {
		n.memory = witness.Remember(n.replica, n.FS, n.Settings.Data, n.Logger)
	}
	n.feed.Attend(n.register, n.memory)
	return nil
}

const (
	hearEvery = 100 * time.Millisecond
	// askArchiveAfter leaves the archive time to answer while a voter that has been away waits for witnesses.
	askArchiveAfter = 700 * time.Millisecond
)

// hearWitnesses gives the voter what they have shown beyond its log. That may bear a signature that it or a peer has forgotten (R9).
// It repeats itself, since a voter hears nothing while its core is starting.
func (n *node) hearWitnesses(ctx context.Context) error {
	for wait.Sleep(ctx, hearEvery) {
		n.register.HearNotary(n.notarised())
		n.showRegister()
		attendance := n.register.Attendance()
		n.voter.Attend(attendance)
		if s := n.voter.Status(); !attendance.NoLearners && needsPermit(s) {
			n.register.NoteOutage(s.Certified.Time)
		}
		n.register.SaveAgain()
		if sealed := n.archived.Load(); sealed != nil && sealed.Certificate.After(n.replica.View().Certificate.Tail) && n.sharesHistory(sealed.History) {
			n.voter.Hear(sealed.Certificate, sealed.History)
		}
	}
	return nil
}

// needsPermit reports that a voter with a notary hears both peers, and that fewer than two of the three are proven.
func needsPermit(s voter.Status) bool {
	proven := 0
	for _, seat := range s.Seats {
		if !seat.Heard {
			return false
		} else if seat.Proven {
			proven++
		}
	}
	return s.Notary.Used && proven < 2
}

func (n *node) showRegister() {
	end := n.replica.View().Certificate.Tail
	if c, history := n.register.Newest(); history != nil && c.After(end) {
		n.voter.Hear(c, history)
	}
	if c := n.register.Unproved(); c.After(end) {
		n.voter.Heed(c)
	}
}

// archivePatience is how long voters that could go on by themselves after a power cut wait for a slow archive's veto.
const archivePatience = 4 * time.Second

// hearArchive gets the archive's answer once in each standstill of the log. Two voters go on without it.
func (n *node) hearArchive(ctx context.Context) error {
	inEachStandstill(ctx, func() verify.Certificate { return n.replica.View().Certificate }, func() bool {
		if !n.store.HasArchive() {
			return false
		}
		var watching sync.WaitGroup
		defer watching.Wait()
		asking, hangUp := context.WithCancel(ctx)
		defer hangUp()
		if voting := n.voter.Status(); voting.Notary.Used && !isProven(voting) {
			done := sync.OnceFunc(n.voter.AwaitAnswer())
			defer done()
			defer time.AfterFunc(archivePatience, done).Stop()
			watching.Go(func() { n.onceNetworkIsUp(asking, hangUp) })
		}
		sealed, err := n.store.NewestArchived(asking)
		if err == nil && sealed.History != nil && n.sharesHistory(sealed.History) {
			n.archived.Store(&sealed)
			n.voter.Hear(sealed.Certificate, sealed.History)
		}
		return err == nil
	})
	return nil
}

// onceNetworkIsUp acts when both peers are heard after one was not, unless ctx ends first.
// The wait for witnesses counts from then, and a call that began earlier may hang for longer than that.
func (n *node) onceNetworkIsUp(ctx context.Context, act func()) {
	for wasDown := false; ctx.Err() == nil; wait.Sleep(ctx, hearEvery) {
		seats := n.voter.Status().Seats
		down := slices.ContainsFunc(seats[:], func(s consensus.SeatReport) bool { return !s.Heard })
		if wasDown && !down {
			act()
			return
		}
		wasDown = down
	}
}

// inEachStandstill asks whenever the newest certificate has stood for a while, and again until there is an answer.
// It counts looks and not time, since on a host that lacks processors the handshakes of its questions would keep the log standing.
func inEachStandstill(ctx context.Context, newest func() verify.Certificate, ask func() (answered bool)) {
	last, looks, answered := newest(), time.Duration(0), false
	for wait.Sleep(ctx, hearEvery) {
		if now := newest(); now != last {
			last, looks, answered = now, 0, false
		} else if looks++; !answered && looks*hearEvery >= askArchiveAfter {
			answered, looks = ask(), 0
		}
	}
}

// sharesHistory is false for one that has parted from this node's, after an operator's false word. No wait would bring its memberships.
func (n *node) sharesHistory(other *verify.History) bool {
	_, err := n.replica.Trust().History().Advance(other.Handovers()...)
	return err == nil
}

// noteUnlisted tells a voter's register of a learner that it refuses.
func (n *node) noteUnlisted(id pki.Identity) {
	if n.register != nil && id.Roles.Has(pki.Learner) {
		n.register.Refused(id.Name)
	}
}

func (n *node) reportAsStranger(ctx context.Context, address string, report enrol.Report) (knownEpoch uint64, _ error) {
	return enrol.SendReport(ctx, n.Dial, address, n.Genesis.ID(), report)
}

// hearStranger takes a certificate from a learner that this voter's files may be too old to know.
func (n *node) hearStranger(t enrol.Report) (knownEpoch uint64) {
	return n.register.Accept("", &tallyv1.TestifyResponse{Certificate: t.Certificate, Handovers: t.Handovers}).GetKnownEpoch()
}

func (c voterControl) AcceptReport(ctx context.Context, request *tallyv1.DeposeRequest) *tallyv1.DeposeResponse {
	var learner string
	if id := pki.IdentityFrom(ctx); id.Roles.Has(pki.Learner) {
		learner = id.Name
	}
	return c.register.Accept(learner, request.GetTestimony())
}

func (c voterControl) ListCallers() *tallyv1.ListCallersResponse { return c.register.List() }

func (c voterControl) Examine(ctx context.Context, request *tallyv1.ExamineRequest) (*tallyv1.ExamineResponse, error) {
	certificates := make([]verify.Certificate, len(request.GetCertificates()))
	for i, raw := range request.GetCertificates() {
		var err error
		if certificates[i], err = verify.ParseCertificate(raw); err != nil {
			return nil, connect.NewError(connect.CodeInvalidArgument, err.Error())
		}
	}
	if address := request.GetNotary(); address != "" {
		if _, err := c.greetNotary(ctx, address); err != nil {
			return nil, connect.Errorf(connect.CodeUnavailable, "this voter cannot reach the notary at %s: %v", address, err)
		}
	}
	e, err := c.voter.Examine(certificates)
	if err != nil {
		return nil, refusal(ctx, err)
	}
	response := &tallyv1.ExamineResponse{
		Epoch: uint64(e.Epoch), Size: e.Certified.Size, LogTimeMs: e.Certified.Time, Seated: e.Voting,
		Proven: e.Proven, Lost: e.Lost, Elsewhere: e.Elsewhere, Cause: string(e.Cause), Permit: uint64(e.Permit),
	}
	if e.Key != (verify.PublicKey{}) {
		response.Key = e.Key[:]
	}
	for _, key := range e.Keys {
		response.Keys = append(response.Keys, key[:])
	}
	for _, finding := range e.Findings {
		response.Findings = append(response.Findings, tallyv1.Finding(finding))
	}
	return response, nil
}

func (c voterControl) Resume(ctx context.Context, request *tallyv1.ResumeRequest) error {
	permit := consensus.Permit{ID: consensus.PermitID(request.GetPermit()), Epoch: verify.Epoch(request.GetEpoch())}
	if len(request.GetKeys()) != verify.Seats {
		return connect.NewError(connect.CodeInvalidArgument, "a permit has one key for each seat, which is empty for a seat that is left out")
	}
	for i, key := range request.GetKeys() {
		copy(permit.Keys[i][:], key)
	}
	err := c.voter.Resume(permit)
	if err == nil {
		c.Logger.Warn("took an operator's word that two of the voters' disks are current", "by", pki.IdentityFrom(ctx).Name, "epoch", permit.Epoch, "permit", permit.ID)
	}
	return refusal(ctx, err)
}
