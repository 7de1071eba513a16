package run

import (
	"path/filepath"

	"tally/internal/base/jsonfile"
	"tally/internal/testing/lab/cluster"
	"tally/internal/testing/lab/scenario"
)

// The files that a site gets on top of its genesis and credentials.
const (
	scenarioFile = "lab-scenario.json"
	planFile     = "lab-plan.json"
)

// Plan is what all machines of a run, and its judge, must agree on. It is kept in the site's folder.
type Plan struct {
	Scenario *scenario.Scenario `json:"-"`
	Layout   cluster.Layout     `json:"layout"`
	// Direct has the nodes use the real links with no proxy.
	Direct bool `json:"direct"`
}

// Prepare makes the site of a run across machines, in a new folder.
func (p Plan) Prepare(site string) error {
	if p.Direct {
		if err := p.Layout.CheckDirect(p.Scenario); err != nil {
			return err
		}
	}
	if err := cluster.Prepare(site, p.Layout); err != nil {
		return err
	}
	if err := jsonfile.Write(filepath.Join(site, scenarioFile), p.Scenario, 0o600); err != nil {
		return err
	}
	return jsonfile.Write(filepath.Join(site, planFile), p, 0o600)
}

// LoadPlan reads the plan that a site was prepared for.
func LoadPlan(site string) (p Plan, err error) {
	if err := jsonfile.Read(filepath.Join(site, planFile), &p); err != nil {
		return p, err
	}
	p.Scenario, err = scenario.Load(filepath.Join(site, scenarioFile))
	return p, err
}
