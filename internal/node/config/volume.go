package config

import (
	"path/filepath"

	"tally/internal/recovery/mark"
)

// CheckVolume refuses a data folder that a voter has noted to be on a volume, if that is not mounted.
func CheckVolume(n Node) error {
	return mark.CheckVolume(filepath.Dir(n.Credential), n.Data, "keys")
}
