package cli

import (
	"slices"
	"strings"

	"github.com/spf13/cobra"
)

// helpGroups orders the commands in tally --help. The first three groups are the twenty commands of daily use.
var helpGroups = []struct{ title, commands string }{
	{"Daily use: run a cluster", "dev init voter notary learner use credentials"},
	{"Daily use: pay and read", "open transfer bulk balance accounts history statement verify"},
	{"Daily use: operate", "status replace backup upgrade audit"},
	{"More of the ledger", "approvals approve approver asset batch close find follow freeze hold legs limit mandate net post reject reserve return settle unfreeze void"},
	{"The log itself", "entry id lookup prove query submit tail"},
	{"More operations", "archive bench bounds branch export forget health join move profile release"},
	{"Recovery", "evidence restore resume state successor"},
}

// groupCommands puts each command in its group. Cobra lists a command that has no group last.
func groupCommands(root *cobra.Command) {
	for _, group := range helpGroups {
		root.AddGroup(&cobra.Group{ID: group.title, Title: group.title + ":"})
		for _, command := range root.Commands() {
			if slices.Contains(strings.Fields(group.commands), command.Name()) {
				command.GroupID = group.title
			}
		}
	}
}
