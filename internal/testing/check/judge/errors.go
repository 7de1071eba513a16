package judge

import (
	"strings"

	"tally/internal/testing/check/record"
	"tally/internal/testing/check/spec"
)

// refusalOf is the code that a command must get whenever it gets a verdict, or "" if it is sound.
func refusalOf(c *record.Call) string {
	command := c.Request.Command
	switch {
	case len(command.Data)+len(command.Attachment) > record.MaxCommand || command.ID[14] != '7':
		return "invalid_argument"
	case command.Checksum != 0 && command.Checksum != spec.Checksum(c.Entry()):
		return "data_loss"
	}
	return ""
}

// errorCodes demands that each code is one of docs/api.md, given for its reason. Other checks judge a clash and an id's age.
func (f *facts) errorCodes(v *Verdict) {
	for _, c := range f.Calls {
		switch {
		case c.Method == record.Expect || c.Code == record.NoAnswer || c.Code == "unavailable" || c.Code == "resource_exhausted":
		case c.Method == record.ListAccounts && c.Code == "unimplemented" && c.Start < f.Rolled: // The last release lacks that call.
		case c.Method == record.Submit:
			want := refusalOf(c)
			v.of(c, c.Code == want || want == "" && (c.Code == "out_of_range" || c.Code == "already_exists"), "%s got %q, and not %q: %s", c.Request.Command.ID, c.Code, want, c.Message)
		case c.Code == "out_of_range":
			v.of(c, f.Retention && strings.HasPrefix(c.Message, "first index "), "it cannot know: %s", c.Message)
		case c.Code != "":
			v.of(c, c.Code == "permission_denied" && !f.mayRead(c), "%s's %+v got %s: %s", c.Caller, c.Request, c.Code, c.Message)
		}
	}
}

// mayRead reports whether the caller is sure to have had the right to an answer.
func (f *facts) mayRead(c *record.Call) bool {
	switch index := c.Request.Index; c.Method {
	case record.GetCertificate:
		return true
	case record.GetEntry:
		return c.Caller == f.trust.Issuer || f.founding == 0 && index < uint64(len(f.Log)) && f.Log[index].Submitter == c.Caller
	case record.GetBalance, record.GetHistory:
		account := f.ledger.Account(c.Request.Account, uint64(len(f.Log)))
		return c.Caller == f.trust.Issuer || f.founding == 0 && account != nil && account.Owner == c.Caller
	}
	return c.Caller == f.trust.Issuer
}
