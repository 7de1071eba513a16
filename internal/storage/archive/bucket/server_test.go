package bucket

import "testing"

// No client is made, so the cases that would mean Amazon's service can reach nothing.
func TestARegionDoesNotExcuseAnEndpointOutsideTheLocation(t *testing.T) {
	endpoint := new("an endpoint")
	for name, c := range map[string]struct {
		stated, configured *string
		refused            bool
	}{
		"outside alone":    {nil, endpoint, true},
		"none, or ignored": {nil, nil, false},
		"stated":           {endpoint, nil, false},
		"both":             {endpoint, endpoint, false},
	} {
		if err := checkServer(c.stated, c.configured, "eu-central-1"); (err != nil) != c.refused {
			t.Errorf("%s: %v", name, err)
		}
	}
}
