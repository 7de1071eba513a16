package cluster

import (
	"tally/internal/credentials/pki"
	"tally/internal/ops/site"
)

// payer is the name that all submitting clients share. It has no role but client.
const payer = "payer"

// Prepare makes the genesis and all credentials of a layout, as "tally init" would, in a new folder.
func Prepare(dir string, layout Layout) error {
	plan := site.Plan{Clients: []string{payer}, Issuer: payer, Notaries: site.Notaries{}}
	for _, member := range layout.Members {
		switch node := (site.Node{Name: member.Name, Address: member.Address}); member.Role {
		case Voter:
			plan.Voters = append(plan.Voters, node)
		case Notary:
			plan.Notaries[string(member.Region)] = member.Address
		case Branch:
			plan.Clients = append(plan.Clients, member.Name)
		case Learner:
			plan.Learners = append(plan.Learners, node)
		}
	}
	plan.NoNotaries = len(plan.Notaries) == 0
	if _, err := site.Init(dir, plan); err != nil {
		return err
	}
	operator, err := site.Open(dir)
	if err != nil {
		return err
	}
	defer operator.Close()
	for _, member := range layout.Members {
		if member.Role != Spare {
			continue
		}
		// A spare whose seat is not known yet gets its notary from "tally replace".
		spare := site.Holder{Identity: pki.Identity{Name: member.Name, Roles: pki.Voter}, Address: member.Address, Notary: plan.Notaries[string(member.Region)]}
		if _, err := operator.Issue(spare); err != nil {
			return err
		}
	}
	return nil
}
