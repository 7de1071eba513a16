package operator

import (
	"context"
	"testing"
	"time"

	"tally/internal/retention"
)

// changing is a holder that can answer for none of its copies.
type changing struct {
	holder
	copies []retention.Copy
}

func (h changing) Copies(context.Context, bool) ([]retention.Copy, error) { return h.copies, nil }

func (changing) Check(context.Context, retention.Question) (retention.Answer, error) {
	return retention.Answer{}, retention.ErrNoSuchCopy
}

func TestAFolderThatCannotBeComparedPassesOnlyIfItIsGone(t *testing.T) {
	q := retention.Question{Copy: retention.Copy{Folder: "set-aside/1", End: 10, Damaged: true}}
	for _, copies := range [][]retention.Copy{nil, {q.Copy}} {
		kept, err := Release{Patience: time.Minute}.compare(t.Context(), changing{copies: copies}, q)
		if passes := kept == nil && err == nil; passes != (len(copies) == 0) {
			t.Errorf("with the copies %v, it gives %v and %v", copies, kept, err)
		}
	}
}
