package cli_test

import (
	"path/filepath"
	"testing"

	"tally/internal/testing/kit/testcluster"
)

func TestANameWithAPlusActsForItsOwner(t *testing.T) {
	s := startSession(t, testcluster.Options{Clients: []string{"ann", "ann+till"}})
	as := func(user string, args ...string) []string { return append(args, "--connection", s.UserDir(user)) }
	const high = "9223372036854775815"
	s.MustRun(as("ann+till", "open", high)...)
	s.MustRun("transfer", "1", high, "100")
	s.MustRun("open", "2")

	pay := []string{"transfer", high, "2", "5", "--reference", "A", "--receipt", filepath.Join(s.dir, "receipt.json")}
	index := s.field("index", as("ann+till", pay...)...)
	s.want(0, "before, as entry "+index, as("ann", pay...)...)

	s.MustRun("return", "2", "A", "2", "--submitter", "ann+till")
	s.wantBalance(2, 3)

	for _, hold := range []string{"H", "I"} {
		s.MustRun(as("ann+till", "hold", high, "2", "9", "--reference", hold, "--for", "1h")...)
	}
	s.want(2, "no credential can have", as("ann", "void", "H", "--placer", "+till")...)
	s.MustRun(as("ann", "post", "H", "4", "--placer", "ann+till")...)
	s.MustRun("void", "I", "--placer", "ann+till")
	s.wantBalance(2, 7)
	s.want(2, `give the owner, "ann"`, "mandate", "2", "ann+till", "5")
}
