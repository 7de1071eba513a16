package operator

import (
	"context"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"tally/internal/api/admin"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/gen/tallyv1/tallyv1connect"
	"tally/internal/net/frame/protoframe"
	"tally/internal/retention"
	"tally/internal/storage/roots"
)

// remoteHolder is a running node's holder.
type remoteHolder struct {
	address string
	service tallyv1connect.RetentionServiceClient
}

func (o *Operator) holderAt(address string) remoteHolder {
	via := connecthttp.NewTransport(o.http, "https://"+address, protoframe.CheckingAnswers())
	return remoteHolder{address, tallyv1connect.NewRetentionServiceClient(connect.NewClient(via))}
}

func (h remoteHolder) Copies(ctx context.Context, quick bool) (copies []retention.Copy, _ error) {
	response, err := h.service.ListCopies(ctx, &tallyv1.ListCopiesRequest{Quick: quick})
	if err != nil {
		return nil, h.explain(err)
	}
	for _, held := range response.GetCopies() {
		copies = append(copies, admin.DecodeCopy(held))
	}
	return copies, nil
}

func (h remoteHolder) Check(ctx context.Context, q retention.Question) (retention.Answer, error) {
	a, err := h.service.CheckCopy(ctx, &tallyv1.CheckCopyRequest{Copy: admin.EncodeCopy(q.Copy), From: q.From, VotersFrom: &q.VotersFrom, Quick: q.Quick})
	if err != nil {
		return retention.Answer{}, h.explain(err)
	}
	return retention.Answer{Verdict: retention.Verdict(a.GetVerdict()), Next: a.GetNext(), Done: a.GetDone(), Why: a.GetWhy(), GivenUp: a.GetGivenUp()}, nil
}

func (h remoteHolder) Read(ctx context.Context, q retention.Reading) (retention.Read, error) {
	a, err := h.service.ReadCopy(ctx, &tallyv1.ReadCopyRequest{From: q.From, To: q.To, Roots: q.Roots, Runs: q.Runs, Archived: q.Archived})
	if err != nil {
		return retention.Read{}, h.explain(err)
	}
	read := retention.Read{First: a.GetFirst(), Next: a.GetNext(), UnreadRuns: a.GetUnreadRuns()}
	for _, hole := range a.GetHoles() {
		read.Holes = append(read.Holes, roots.Subtree{Height: int(hole.GetHeight()), N: hole.GetN()})
	}
	return read, nil
}

func (h remoteHolder) Volume(ctx context.Context) (retention.Volume, error) {
	a, err := h.service.DescribeVolume(ctx, &tallyv1.DescribeVolumeRequest{})
	if err != nil {
		return retention.Volume{}, h.explain(err)
	}
	return retention.Volume{ID: a.GetId(), RootsEnd: a.GetRootsEnd(), RunsEnd: a.GetRunsEnd(), Archive: a.GetArchive(), ArchiveWithin: a.GetArchiveWithin()}, nil
}

func (h remoteHolder) explain(err error) error {
	switch connect.CodeOf(err) {
	case connect.CodeUnimplemented:
		return errCannotAsk
	case connect.CodeNotFound:
		return retention.ErrNoSuchCopy
	default:
		return explain(h.address, err)
	}
}
