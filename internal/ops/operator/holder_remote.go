package operator

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"tally/internal/api/admin"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/gen/tallyv1/tallyv1connect"
	"tally/internal/net/frame/protoframe"
	"tally/internal/recovery/mark"
	"tally/internal/retention"
	"tally/internal/storage/archive"
)

// onlyFrom takes no answer but that of one node, since an address may come to lead to another between two calls.
type onlyFrom struct {
	http *http.Client
	name string
}

func (c onlyFrom) Do(request *http.Request) (*http.Response, error) {
	w := witness{http: c.http}
	response, err := w.Do(request)
	if err == nil && w.peer.Name != c.name {
		return nil, errors.Join(fmt.Errorf("%s answers in place of %s", w.peer.Name, c.name), response.Body.Close())
	}
	return response, err
}

func (o *Operator) clientOf(name, address string) *connect.Client {
	return connect.NewClient(connecthttp.NewTransport(onlyFrom{o.http, name}, "https://"+address, protoframe.CheckingAnswers()))
}

// remoteHolder is a running node's holder.
type remoteHolder struct {
	address string
	service tallyv1connect.RetentionServiceClient
}

func (o *Operator) holderAt(name, address string) remoteHolder {
	return remoteHolder{address, tallyv1connect.NewRetentionServiceClient(o.clientOf(name, address))}
}

func (h remoteHolder) Copies(ctx context.Context, quick bool) (copies []retention.Copy, _ error) {
	response, err := h.service.ListCopies(ctx, &tallyv1.ListCopiesRequest{Quick: quick})
	if err != nil {
		return nil, h.explain(err)
	}
	for _, held := range response.GetCopies() {
		c := admin.DecodeCopy(held)
		if held.GetJournal() == nil && c.Folder == "" && !quick { // An earlier release does not say.
			c.Journal.End = retention.AnyEnd
		}
		copies = append(copies, c)
	}
	return copies, nil
}

func (h remoteHolder) Check(ctx context.Context, q retention.Question) (retention.Answer, error) {
	a, err := h.service.CheckCopy(ctx, &tallyv1.CheckCopyRequest{Copy: admin.EncodeCopy(q.Copy), From: q.From, VotersFrom: &q.VotersFrom, Quick: q.Quick})
	if err != nil {
		return retention.Answer{}, h.explain(err)
	} else if next := max(a.GetNext(), q.From); a.GetDone() && !q.Damaged && next < min(q.VotersFrom, q.Journal.End) {
		return retention.Answer{Next: min(q.VotersFrom, q.Journal.End), Why: "it runs an earlier release, which does not look in its journal; stop it, and run tally release --config on its host"}, nil
	}
	return retention.Answer{Verdict: retention.Verdict(a.GetVerdict()), Next: a.GetNext(), Done: a.GetDone(), Why: a.GetWhy(), GivenUp: a.GetGivenUp()}, nil
}

func (h remoteHolder) Read(ctx context.Context, q retention.Reading) (retention.Read, error) {
	a, err := h.service.ReadCopy(ctx, &tallyv1.ReadCopyRequest{From: q.From, To: q.To, Roots: q.Roots, Runs: q.Runs, Archived: q.Archived})
	if err != nil {
		return retention.Read{}, h.explain(err)
	}
	read := retention.Read{Next: a.GetNext(), Damage: a.GetDamage(), UnreadRuns: a.GetUnreadRuns()}
	for _, gap := range a.GetLacks() {
		read.Lack(archive.Gap{First: gap.GetFirst(), End: gap.GetEnd()})
	}
	return read, nil
}

func (h remoteHolder) Volume(ctx context.Context) (retention.Volume, error) {
	a, err := h.service.GetVolume(ctx, &tallyv1.GetVolumeRequest{})
	if err != nil {
		return retention.Volume{}, h.explain(err)
	}
	return retention.Volume{Archived: a.GetArchived(), Folder: a.GetFolder(), Unseen: a.GetUnseen(), Unmoved: a.GetUnmoved(), RunsEnd: a.GetRunsEnd(), Nearness: mark.Nearness{Within: a.GetWithin(), ID: a.GetId()}}, nil
}

func (h remoteHolder) explain(err error) error {
	if connect.CodeOf(err) == connect.CodeNotFound {
		return retention.ErrNoSuchCopy
	}
	return explain(h.address, err)
}
