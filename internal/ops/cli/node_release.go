//go:build !lab

package cli

import (
	"github.com/spf13/pflag"

	"tally/internal/node"
	"tally/internal/ops/site"
)

// labSwitches is empty, so that a released binary links nothing of the lab.
type labSwitches struct{}

func (labSwitches) bind(*pflag.FlagSet)      {}
func (labSwitches) apply(*node.Config) error { return nil }

func bindLabPlan(*pflag.FlagSet, *site.Plan) {}
