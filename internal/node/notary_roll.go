package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/base/jsonfile"
	"tally/internal/base/wait"
	"tally/internal/consensus"
	"tally/internal/credentials/enrol"
	"tally/internal/credentials/pki"
	"tally/internal/notary"
	"tally/internal/notary/lease"
	"tally/internal/notary/remote"
	"tally/internal/recovery/mark"
	"tally/verify"
)

// A notary that has been away may have been replaced by a permit, and its voter may have gone back to before that. Neither would know.
// Such a permit keeps the notary of another seat, and warns it first. So the one that was away asks both other seats (R18).

// rollCall is a notary's side of that.
type rollCall struct {
	*node
	server      *remote.Server
	memberships *enrol.Memberships
	warning     sync.Mutex // held to write that file
	hints       []string   // where the voters said, in the last roll call, that they are
}

// openMarks lets the lease outlast a restart of the process. Without a mark, each restart costs a roll call.
func (r *rollCall) openMarks() []*mark.Mark {
	m, err := mark.Open(r.Settings.MarkDir, fmt.Sprintf("%.16s-%s.lease", r.Genesis.ID(), r.name))
	if err != nil {
		r.Logger.Warn("this notary has no mark, so after each restart it waits for both other seats", "cause", err)
		return nil
	}
	r.server.Lease.KeepIn(m, r.server.Registry.Glance(r.Genesis.ID()).Notary, lease.Now())
	return []*mark.Mark{m}
}

// opened spares a new notary the roll call. One that has recorded nothing yet vouches for no copy.
func (r *rollCall) opened() {
	if r.server.Registry.Glance(r.Genesis.ID()).Certified == (verify.Certificate{}) && !r.Keeper.HasInherited() {
		r.server.Lease.Confirm(lease.Now())
	}
}

// confirm ends a time away. In a successor this notary may be all that knows of a revocation, so the voters hear of that before its voter votes.
func (r *rollCall) confirm(ctx context.Context, heard lease.Moment) {
	if r.Keeper.HasInherited() {
		r.Keeper.Remind(ctx)
	}
	r.server.Confirm(heard)
}

// run calls the roll whenever the notary is away and its voter is there, until ctx ends.
func (r *rollCall) run(ctx context.Context) {
	const shortest, longest, patience = 50 * time.Millisecond, 500 * time.Millisecond, 3 * time.Second
	web := r.transport.HTTPClient()
	defer web.CloseIdleConnections()
	for pause := shortest; wait.Sleep(ctx, pause); {
		heard, recent := r.server.Lease.Heard(lease.Now())
		if !r.server.Lease.Away(lease.Now()) || !recent {
			pause = shortest
			continue
		}
		asking, cancel := wait.WithPatience(ctx, patience)
		err := r.askSeats(asking, web)
		cancel()
		if err != nil {
			r.server.Await(err)
			pause = min(2*pause, longest)
			continue
		}
		r.confirm(ctx, heard)
		web.CloseIdleConnections()
		r.Logger.Info("both other seats have answered this notary", "epoch", r.memberships.History().Membership().Epoch)
	}
}

// askSeats fails unless both other seats know of no later epoch than this notary, which then shows its voter the newest that it has learned.
// It asks that voter too, but only for handovers.
func (r *rollCall) askSeats(ctx context.Context, web *http.Client) error {
	known, own := r.memberships.History(), r.server.Voters()
	seats := known.Membership().Seats
	unlisted := slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(slices.Concat(r.hints, r.Settings.Peers)))), func(address string) bool {
		return slices.ContainsFunc(seats[:], func(seat verify.Seat) bool { return seat.Address == address })
	})
	var failures [verify.Seats]error
	var hints [verify.Seats][]string
	var asking sync.WaitGroup
	for i, seat := range seats {
		asking.Go(func() {
			answer, err := askSeat(ctx, web, seat, unlisted, known.Membership().Epoch)
			if err == nil {
				hints[i], err = answer.GetPeers(), r.weigh(answer, known)
			}
			if err != nil && !slices.Contains(own, seat.Identity) {
				failures[i] = fmt.Errorf("seat %s: %w", seat.Name, err)
			}
		})
	}
	asking.Wait()
	r.hints = slices.Concat(hints[:]...)
	return cmp.Or(failures[:]...)
}

// askSeat gives the first answer of a seat's voter, from its listed address or another. Its certificate shows who answers, so no address needs to be trusted.
func askSeat(ctx context.Context, web *http.Client, seat verify.Seat, unlisted []string, known verify.Epoch) (*tallyv1.AnswerNotaryResponse, error) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	var first atomic.Pointer[tallyv1.AnswerNotaryResponse]
	ask := func(address string) error {
		answer, err := adminAt(votersOnly{Client: web, only: seat.Identity}, address).AnswerNotary(ctx, &tallyv1.AnswerNotaryRequest{KnownEpoch: uint64(known)})
		if err == nil && first.CompareAndSwap(nil, answer) {
			hangUp()
		}
		return err
	}
	var asking sync.WaitGroup
	for _, address := range unlisted {
		asking.Go(func() { _ = ask(address) }) // Most lead to another node.
	}
	err := ask(seat.Address)
	if asking.Wait(); first.Load() == nil {
		return nil, fmt.Errorf("no answer from %s: %w", seat.Address, err)
	}
	return first.Load(), nil
}

// weigh fails unless an answer shows that the known epoch is the newest.
func (r *rollCall) weigh(answer *tallyv1.AnswerNotaryResponse, known *verify.History) error {
	epoch := uint64(known.Membership().Epoch)
	if len(answer.GetHandovers()) > 0 {
		return cmp.Or(r.learn(known, answer.GetHandovers()), errors.New("it has a later membership, whose seats are asked next"))
	}
	if doubt := answer.GetDoubt(); doubt != "" {
		return fmt.Errorf("%.300s", doubt)
	}
	if answer.GetEpoch() > epoch {
		return fmt.Errorf("its notary knows that epoch %d is over, or that tally resume has begun to replace notaries in it", epoch)
	}
	return nil
}

func (r *rollCall) learn(history *verify.History, handovers [][]byte) error {
	for _, encoded := range handovers {
		handover, err := verify.ParseHandover(encoded)
		if err == nil {
			history, err = history.Advance(handover)
		}
		if err != nil {
			return err
		}
	}
	r.Keeper.Follow(history.Membership())
	r.Keeper.Proved(history)
	return nil
}

// warned is the last epoch in which tally resume has begun to replace other notaries.
type warned struct {
	Cluster verify.ClusterID `json:"cluster"`
	Epoch   verify.Epoch     `json:"epoch"`
}

func (r *rollCall) warningPath() string { return filepath.Join(r.Settings.Data, "warned.json") }

// newest is [remote.Server.Newest].
func (r *rollCall) newest() (verify.Epoch, error) {
	epoch := max(r.memberships.History().Membership().Epoch, r.server.Registry.Glance(r.Genesis.ID()).Certified.Epoch)
	var last warned
	if err := jsonfile.Read(r.warningPath(), &last); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	if last.Cluster == r.Genesis.ID() {
		epoch = max(epoch, last.Epoch+1)
	}
	return epoch, nil
}

// Warn is durable before any new notary is appointed. A certificate would not do, since this seat may fail before it sees the one that ends the epoch.
func (r *rollCall) Warn(ctx context.Context, request *tallyv1.WarnNotaryRequest) error {
	r.warning.Lock()
	defer r.warning.Unlock()
	epoch := verify.Epoch(request.GetEpoch())
	if newest, err := r.newest(); err == nil && newest > epoch {
		return nil
	}
	r.Logger.Warn("told that other notaries are being replaced by a permit", "by", pki.IdentityFrom(ctx).Name, "epoch", epoch)
	if err := jsonfile.Write(r.warningPath(), warned{r.Genesis.ID(), epoch}, 0o644); err != nil {
		return connect.NewError(connect.CodeUnavailable, err.Error())
	}
	return nil
}

// Excuse takes an operator's word in place of a roll call.
func (r *rollCall) Excuse(ctx context.Context) error {
	heard, recent := r.server.Lease.Heard(lease.Now())
	if !recent {
		return connect.NewError(connect.CodeUnavailable, "this notary has not heard from its voter")
	}
	r.Logger.Warn("took an operator's word that this notary was not replaced", "by", pki.IdentityFrom(ctx).Name)
	r.confirm(ctx, heard)
	return nil
}

// AnswerNotary is a voter's side. This voter may have gone back too, so it first asks its own notary.
func (c voterControl) AnswerNotary(ctx context.Context, request *tallyv1.AnswerNotaryRequest) *tallyv1.AnswerNotaryResponse {
	answer := &tallyv1.AnswerNotaryResponse{Peers: c.voter.Peers()}
	epoch, doubt := c.notary.askEpoch(ctx)
	if doubt != nil {
		answer.Doubt = doubt.Error()
	}
	history := c.replica.Trust().History()
	answer.Epoch = uint64(max(epoch, history.Membership().Epoch))
	for _, handover := range history.Handovers() {
		if uint64(handover.Membership.Epoch) > request.GetKnownEpoch() {
			answer.Handovers = append(answer.Handovers, handover.Append(nil))
		}
	}
	mendText(answer.ProtoReflect())
	return answer
}

// askEpoch returns the newest that the voter's notary knows of. It fails if the voter and that notary may both have forgotten one.
func (l *notaryLink) askEpoch(ctx context.Context) (epoch verify.Epoch, err error) {
	var remembers bool
	if n := l.notaries.Load(); n != nil {
		record := l.node.voter.Record()
		if record == (notary.Binding{}) {
			return 0, errors.New("it has no record at its own notary yet")
		}
		// The caller's hanging up must not end the connection that this voter's votes wait for.
		ctx, cancel := wait.WithPatience(context.WithoutCancel(ctx), 2*time.Second)
		defer cancel()
		if epoch, err = n.inUse().AskEpoch(ctx, record); err != nil {
			return 0, fmt.Errorf("its own notary does not answer it: %w", err)
		}
		remembers = n.Introduction().Reach.KeyID != [4]byte{}
	}
	if own := l.node.voter.Status().Notary; !remembers && !own.Vouched && !own.Marked {
		return epoch, errors.New("neither a notary nor a mark vouches for it")
	}
	return epoch, nil
}

// endWarnedEpochs ends an epoch in which the log goes on though this voter's notary was warned, as after a resume that was given up.
// The warning would otherwise fail every roll call until some voter happened to take a new key.
func (l *notaryLink) endWarnedEpochs(ctx context.Context) {
	const every = 2 * time.Second
	var warned verify.Tail // the log's end when the notary last said so
	for wait.Sleep(ctx, every) {
		n, now, before := l.notaries.Load(), l.node.voter.Status(), warned
		warned = verify.Tail{}
		if n == nil || n.inUse() != n.appointed || l.node.rules() < verify.SixthRules || now.State != consensus.StateVoting {
			continue
		}
		epoch := now.Membership.Epoch
		if newest, err := l.askEpoch(ctx); err != nil || newest <= epoch {
			continue
		}
		if warned = now.Certified; before == (verify.Tail{}) || before.Epoch != warned.Epoch || before == warned {
			continue
		}
		if err := l.node.voter.EndEpoch(epoch); err != nil {
			l.node.Logger.Warn("this voter cannot end the epoch of which its notary was warned", "cause", err)
		}
	}
}
