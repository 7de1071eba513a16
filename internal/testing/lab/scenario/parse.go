package scenario

import (
	"fmt"

	"tally/internal/base/jsonfile"
)

// Load reads and checks the scenario in a file.
func Load(path string) (*Scenario, error) {
	s := new(Scenario)
	if err := jsonfile.Read(path, s); err != nil {
		return nil, err
	}
	if err := s.complete(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return s, nil
}

// Parse reads and checks a scenario.
func Parse(data []byte) (*Scenario, error) {
	s := new(Scenario)
	if err := jsonfile.Decode(data, s); err != nil {
		return nil, err
	}
	if err := s.complete(); err != nil {
		return nil, err
	}
	return s, nil
}

func (s *Scenario) complete() error {
	s.fillDefaults()
	return s.check()
}
