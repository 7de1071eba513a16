package audit_test

import (
	"slices"
	"testing"

	"tally/internal/ops/audit"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

func TestOnlyWhatWasCheckedIsCalledSound(t *testing.T) {
	b := sample()
	early, dir, archived := b.Blocks[2].Certificate.Tail, b.folder(t, 0), b.archive(t)
	forged := early
	forged.Root[0]++
	b.transfers(1, 1)
	for name, test := range map[string]struct {
		change func(*audit.Options)
		want   audit.Verdict
	}{
		"nothing more":               {func(*audit.Options) {}, audit.Incomplete},
		"an end that it reaches":     {func(o *audit.Options) { o.End = &early }, audit.Sound},
		"the log's later end":        {func(o *audit.Options) { o.End = &b.Tail }, audit.Incomplete},
		"the end of another history": {func(o *audit.Options) { o.End = &forged }, audit.Bad},
		"an earlier certificate":     {func(o *audit.Options) { o.Against = []verify.Tail{early} }, audit.Sound},
		"a later certificate":        {func(o *audit.Options) { o.Against = []verify.Tail{b.Tail, early} }, audit.Bad},
		"another history":            {func(o *audit.Options) { o.Against = []verify.Tail{forged} }, audit.Bad},
		"no state machine":           {func(o *audit.Options) { o.Machine, o.End = nil, &early }, audit.Incomplete},
	} {
		options := b.options()
		options.End = nil
		test.change(&options)
		for _, r := range []audit.Report{logtest.Must(audit.Folder(t.Context(), dir, options)), logtest.Must(audit.Archive(t.Context(), archived, options))} {
			matched := len(options.Against) == 0 || r.Verdict != audit.Sound || slices.Equal(r.Against, []uint64{early.Size})
			if r.Verdict != test.want || !matched || r.Verdict == audit.Sound && r.CertifiedAt.IsZero() {
				t.Errorf("with %s: %+v", name, r)
			}
		}
	}
	if r, err := audit.Archive(t.Context(), t.TempDir(), b.options()); err == nil && r.Verdict == audit.Sound {
		t.Errorf("an emptied archive: %+v", r)
	}
}
