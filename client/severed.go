package client

import (
	"context"
	"errors"
	"fmt"

	"tally/internal/api/gen/tallyv1"
	"tally/verify"
)

// severed reads an entry under an earlier certificate, after the nodes have failed with pruned to prove it in today's tree.
func (r *Reader) severed(ctx context.Context, index uint64, fresh Freshness, pruned error) (Found, error) {
	read := func(replay bool) (Found, error) {
		return believe(ctx, r, fresh, func(ctx context.Context, n *node, d demand) (reply[Found], error) {
			return r.severedAt(ctx, n, index, replay, d)
		})
	}
	found, err := read(false)
	switch {
	case err == nil && !hasResult(found.Entry.Kind):
		return confirmed(found, nil)
	case err == nil:
		whole, err := confirmed(read(true))
		if err != nil {
			return found, fmt.Errorf("%w: entry %d is saved, but the archive has lost the proof of its result, and no replay stands in for that: %s", ErrNoResult, index, err.Error())
		}
		return whole, nil
	case settled(err):
		return Found{}, err
	case errors.Is(err, errNeedsVoters):
		return Found{}, fmt.Errorf("%w\n%s", pruned, err.Error())
	}
	return Found{}, pruned
}

// severedAt leaves a result open. It leaves the entry open too if its certificate is of a retired membership, whose keys
// could still sign (R8). The voters take such a certificate from no other node.
func (r *Reader) severedAt(ctx context.Context, n *node, index uint64, replay bool, d demand) (a reply[Found], _ error) {
	response, err := n.log.GetEntry(ctx, &tallyv1.GetEntryRequest{Freshness: d.atOnce(), Index: index, Attachment: true, Severed: true, Replay: replay})
	if err != nil {
		return a, err
	}
	if response.GetEarlierCertificate() == "" {
		return a, fmt.Errorf("%w: it runs an earlier release", ErrPruned)
	}
	_, verified, err := r.certifyPrefix(ctx, n, response, d.Freshness)
	if err != nil {
		return a, err
	}
	earlier, err := verify.ParseNote([]byte(response.GetEarlierCertificate()))
	if err == nil {
		err = r.trust.History().Check(earlier)
	}
	retired := errors.Is(err, verify.ErrOldEpoch)
	if err != nil && !retired {
		return a, unverified(err)
	}
	record, err := toRecord(response.GetEntry(), &earlier, !r.trust.lost().Has(index))
	if err == nil && (record.Index != index || index >= verified.Index || len(record.Result) > 0 && !replay) {
		err = fmt.Errorf("it is not entry %d within its verified index, or has a result", index)
	}
	a.value = Found{record, verified}
	open := claim{what: fmt.Sprintf("the result of entry %d", index), text: fmt.Sprintf("%v %x", record.Leaf, record.Result), at: verified, lasting: true}
	if !replay {
		open.what = fmt.Sprintf("entry %d, whose certificate is of a retired membership", index)
	}
	if replay || retired {
		a.open = &open
	}
	return unless(a, err)
}
