package judge

import (
	"slices"

	"tally/internal/testing/check/record"
)

func (f *facts) listings(v *Verdict) {
	for _, c := range f.reads {
		if c.Method == record.ListAccounts {
			want := f.firstAccounts(c.Caller, c.Answer.Verified.Index, c.Request.Limit)
			v.of(c, slices.Equal(c.Answer.Accounts, want), "at %d it listed %+v, and not %+v", c.Answer.Verified.Index, c.Answer.Accounts, want)
		}
	}
}

// firstAccounts lists what a caller may see, in the order of opening.
func (f *facts) firstAccounts(caller string, size uint64, most int) (accounts []record.Account) {
	for index, outcome := range f.outcomes {
		for _, line := range outcome.Lines {
			for n := uint64(0); line.Previous == uint64(index) && n <= uint64(line.More) && len(accounts) < most; n++ {
				if a := f.ledger.Account(line.Account+n, size); a != nil && (caller == f.trust.Issuer || caller == a.Owner) {
					accounts = append(accounts, *a)
				}
			}
		}
	}
	return accounts
}

func (f *facts) postings(v *Verdict) {
	for _, c := range f.reads {
		for _, e := range c.Answer.Entries {
			if c.Request.Postings && e.Index < uint64(len(f.Log)) {
				v.of(c, f.addUp(e), "entry %d came with the postings %+v, and has the lines %+v", e.Index, e.Postings, f.outcomes[e.Index].Lines)
			}
		}
	}
}

// addUp reports whether an entry's postings say just what its lines do.
func (f *facts) addUp(e record.Entry) bool {
	outcome, matched := f.outcomes[e.Index], 0
	for _, line := range outcome.Lines {
		before, asset := matched, f.ledger.Account(line.Account, e.Index+1).Asset
		for _, p := range e.Postings {
			after := outcome.Stamp == nil && p.Balance == nil || p.Balance != nil && *p.Balance == line.Balance && p.Held == line.Held
			if p.Account == line.Account && p.More == line.More && p.Asset == asset && after {
				matched, line.Change = matched+1, line.Change-p.Amount
			}
		}
		if matched == before || line.Change != 0 {
			return false
		}
	}
	return matched == len(e.Postings)
}
