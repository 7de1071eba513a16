package admin

import (
	"context"
	"errors"
	"strings"

	"connectrpc.com/connect/v2"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/gen/tallyv1/tallyv1connect"
	"tally/internal/consensus/position"
	"tally/internal/credentials/pki"
	"tally/internal/retention"
	"tally/verify"
)

// Copies is the retention service of one node. It gives that node's holder as it is now.
type Copies func() retention.Holder

// Register adds the service to rpc.
func (c Copies) Register(rpc *connect.Server) { tallyv1connect.RegisterRetentionServiceHandler(rpc, c) }

// requireForCheck keeps a full check to admins, since it can read the whole archive.
func requireForCheck(ctx context.Context, quick bool) error {
	if quick {
		return require(ctx, Watchers)
	}
	return require(ctx, pki.Admin)
}

// ListCopies implements the retention service.
func (c Copies) ListCopies(ctx context.Context, request *tallyv1.ListCopiesRequest) (*tallyv1.ListCopiesResponse, error) {
	if err := requireForCheck(ctx, request.GetQuick()); err != nil {
		return nil, err
	}
	copies, err := c().Copies(ctx, request.GetQuick())
	if err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err.Error())
	}
	response := &tallyv1.ListCopiesResponse{}
	for _, held := range copies {
		response.Copies = append(response.Copies, EncodeCopy(held))
	}
	return response, nil
}

// CheckCopy implements the retention service.
func (c Copies) CheckCopy(ctx context.Context, request *tallyv1.CheckCopyRequest) (*tallyv1.CheckCopyResponse, error) {
	if err := requireForCheck(ctx, request.GetQuick()); err != nil {
		return nil, err
	}
	q := retention.Question{Copy: DecodeCopy(request.GetCopy()), From: request.GetFrom(), VotersFrom: retention.NoVoters, Quick: request.GetQuick()}
	if request.VotersFrom != nil {
		q.VotersFrom = request.GetVotersFrom()
	}
	answer, err := c().Check(ctx, q)
	if err != nil {
		return nil, copyError(err)
	}
	return &tallyv1.CheckCopyResponse{
		Verdict: tallyv1.CopyVerdict(answer.Verdict), Next: answer.Next, Done: answer.Done, Why: strings.ToValidUTF8(answer.Why, "?"), GivenUp: answer.GivenUp,
	}, nil
}

func copyError(err error) error {
	if errors.Is(err, retention.ErrNoSuchCopy) {
		return connect.NewError(connect.CodeNotFound, err.Error())
	}
	return connect.NewError(connect.CodeUnavailable, err.Error())
}

// copySeekers are the roles with which tally release and tally restore can ask the other voters.
const copySeekers = pki.Admin | pki.Reader | pki.Voter | pki.Learner

// ReadCopy implements the retention service.
func (c Copies) ReadCopy(ctx context.Context, request *tallyv1.ReadCopyRequest) (*tallyv1.ReadCopyResponse, error) {
	if err := require(ctx, copySeekers); err != nil {
		return nil, err
	}
	read, err := c().Read(ctx, retention.Reading{From: request.GetFrom(), To: request.GetTo(), Roots: request.GetRoots(), Runs: request.GetRuns(), Archived: request.GetArchived()})
	if err != nil {
		return nil, copyError(err)
	}
	response := &tallyv1.ReadCopyResponse{Next: read.Next, UnreadRuns: read.UnreadRuns, Damage: strings.ToValidUTF8(read.Damage, "?")}
	for _, gap := range read.Lacks {
		response.Lacks = append(response.Lacks, &tallyv1.ReadCopyResponse_Gap{First: gap.First, End: gap.End})
	}
	return response, nil
}

// GetVolume implements the retention service.
func (c Copies) GetVolume(ctx context.Context, _ *tallyv1.GetVolumeRequest) (*tallyv1.GetVolumeResponse, error) {
	if err := require(ctx, copySeekers); err != nil {
		return nil, err
	}
	v, err := c().Volume(ctx)
	if err != nil {
		return nil, copyError(err)
	}
	return &tallyv1.GetVolumeResponse{Archived: v.Archived, Folder: strings.ToValidUTF8(v.Folder, "?"), Within: v.Within, Id: v.ID, Unseen: v.Unseen, RunsEnd: v.RunsEnd, Unmoved: v.Unmoved}, nil
}

// EncodeCopy gives a copy's message.
func EncodeCopy(c retention.Copy) *tallyv1.Copy {
	return &tallyv1.Copy{
		Folder: c.Folder, First: c.First, End: c.End, Root: c.Root[:], Damaged: c.Damaged, Unmoved: c.Unmoved, Lasting: c.Lasting,
		Journal: &tallyv1.Journal{Term: uint64(c.Journal.Last.Term), Slot: uint64(c.Journal.Last.Slot), End: c.Journal.End},
	}
}

// DecodeCopy is the reverse of EncodeCopy.
func DecodeCopy(m *tallyv1.Copy) retention.Copy {
	c := retention.Copy{Folder: m.GetFolder(), First: m.GetFirst(), End: m.GetEnd(), Damaged: m.GetDamaged(), Unmoved: m.GetUnmoved(), Lasting: m.GetLasting()}
	copy(c.Root[:], m.GetRoot())
	j := m.GetJournal()
	c.Journal = retention.Journal{Last: position.Position{Term: verify.Term(j.GetTerm()), Slot: verify.Slot(j.GetSlot())}, End: j.GetEnd()}
	return c
}

// The parts of a voter that can fall short.
const (
	PartVotes   = "votes"
	PartState   = "state"
	PartLog     = "log"
	PartJournal = "journal"
	PartRuns    = "runs"
	PartRoots   = "roots"
)
