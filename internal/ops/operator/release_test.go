package operator

import (
	"context"
	"testing"
	"time"

	"tally/internal/api/admin"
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

// keeping is a holder whose every copy is the last.
type keeping struct{ holder }

func (keeping) Check(context.Context, retention.Question) (retention.Answer, error) {
	return retention.Answer{Verdict: retention.Keep}, nil
}

func TestAFolderIsNamedAsALastCopyOnlyOnceItHasItsFiles(t *testing.T) {
	for unmoved, want := range map[bool]string{false: "set-aside/1", true: ""} {
		q := retention.Question{Copy: admin.DecodeCopy(admin.EncodeCopy(retention.Copy{Folder: "set-aside/1", End: 10, Unmoved: unmoved}))}
		kept, err := Release{Patience: time.Minute}.compare(t.Context(), keeping{}, q)
		if err != nil || kept == nil || kept.Folder != want || !kept.LastCopy {
			t.Errorf("of %+v, it keeps %+v: %v", q.Copy, kept, err)
		}
	}
}
