package operator

import (
	"context"
	"errors"
	"testing"
)

func TestAResumeThatRunsOutOfTimeReportsItsLastWholeRollCall(t *testing.T) {
	t.Parallel()
	ctx, timeOut := context.WithCancel(t.Context())
	defer timeOut()
	var r resumption
	err := r.repeat(ctx, func(context.Context) error {
		if r.found.Disks == nil {
			r.found = Resumed{Disks: make([]Disk, 3), Archive: true}
			return errors.Join(ErrVetoed, ErrUnreachable)
		}
		timeOut()
		r.found.Archive, r.found.NoArchive, r.found.Permits = false, "no answer in time", 1
		return ErrUnreachable
	})
	if f := r.found; !errors.Is(err, ErrVetoed) || !f.Archive || f.NoArchive != "" || f.Permits != 1 {
		t.Errorf("%v comes with %+v", err, f)
	}
}
