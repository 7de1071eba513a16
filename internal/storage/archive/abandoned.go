package archive

import (
	"context"
	"errors"
)

// errAbandoned is a true seal of an ancestor, under a certificate that lies past what the successor inherited.
// It proves nothing of this log, and is no damage. A later seal covers the packs that were inherited.
var errAbandoned = errors.New("the seal is of a history that was abandoned")

// excuse returns errAbandoned if that is why the seal of a size could not be checked, and otherwise the failure.
func (a *Archive) excuse(ctx context.Context, size uint64, failure error) error {
	if !lost(failure) || a.history.Genesis().Base == nil {
		return failure
	}
	raw, err := a.objects.Get(ctx, a.name("seals", size), 0, maxSealSize)
	if err != nil {
		return failure
	}
	if s, err := parseSeal(raw); err == nil && a.history.Abandoned(s.Certificate, s.Handovers...) {
		return errAbandoned
	}
	return failure
}
