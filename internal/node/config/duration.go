package config

import (
	"fmt"
	"time"
)

// Duration is a length of time that is written with its unit. It is never negative.
type Duration time.Duration

func (d Duration) String() string { return time.Duration(d).String() }

// MarshalText implements [encoding.TextMarshaler].
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (d *Duration) UnmarshalText(text []byte) error { return d.Set(string(text)) }

// Set reads a flag.
func (d *Duration) Set(text string) error {
	parsed, err := time.ParseDuration(text)
	if err != nil || parsed < 0 {
		return fmt.Errorf("%q is not a length of time such as 10s", text)
	}
	*d = Duration(parsed)
	return nil
}

// Type names a flag's value in the help.
func (*Duration) Type() string { return "duration" }
