package cli

import (
	"errors"
	"time"

	"github.com/prometheus/common/model"
	"github.com/spf13/cobra"
)

// daysFlag is a duration that may also be given in days, weeks or years, as long ones are.
type daysFlag struct{ *time.Duration }

func daysVar(command *cobra.Command, value *time.Duration, name string, usual time.Duration, usage string) {
	*value = usual
	command.Flags().Var(daysFlag{value}, name, usage)
}

func (daysFlag) Type() string { return "duration" }

func (f daysFlag) String() string { return model.Duration(*f.Duration).String() }

func (f daysFlag) Set(text string) (err error) {
	if long, err := model.ParseDuration(text); err == nil {
		*f.Duration = time.Duration(long)
		return nil
	}
	if *f.Duration, err = time.ParseDuration(text); err != nil {
		return errors.New("give a number and its unit, such as 90m, 12h or 30d")
	}
	return nil
}
