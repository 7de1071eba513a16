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
	found, err := believe(ctx, r, fresh, func(ctx context.Context, n *node, d demand) (reply[Found], error) {
		return r.severedAt(ctx, n, index, d)
	})
	switch {
	case err == nil && hasResult(found.Entry.Kind):
		return found, fmt.Errorf("%w: entry %d is saved, but the archive has lost the proof of its result", ErrResultLost, index)
	case err == nil:
		return confirmed(found, nil)
	case settled(err):
		return Found{}, err
	case errors.Is(err, errNeedsVoters):
		return Found{}, fmt.Errorf("%w\n%s", pruned, err.Error())
	}
	return Found{}, pruned
}

// severedAt leaves the entry open if its certificate is of a retired membership, whose keys could still sign (R8).
// The voters take such a certificate from no other node.
func (r *Reader) severedAt(ctx context.Context, n *node, index uint64, d demand) (a reply[Found], _ error) {
	response, err := n.log.GetEntry(ctx, &tallyv1.GetEntryRequest{Freshness: d.atOnce(), Index: index, Attachment: true, Severed: true})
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
	if err == nil && (record.Index != index || index >= verified.Index || len(record.Result) > 0) {
		err = fmt.Errorf("it is not entry %d within its verified index, or has a result", index)
	}
	if a.value = (Found{record, verified}); retired {
		a.open = &claim{what: fmt.Sprintf("entry %d, whose certificate is of a retired membership", index), text: record.Leaf.String(), at: verified, lasting: true}
	}
	return unless(a, err)
}
