//go:build !unix

package budget

import "math"

func descriptorLimit() (int64, error) { return math.MaxInt32, nil }
