package audit

import (
	"os"
	"slices"
	"strings"

	"tally/verify"
)

// IsArchive reports whether a location is a bucket, or a folder that holds a cluster id, as an archive does.
func IsArchive(location string) bool {
	files, _ := os.ReadDir(location)
	return strings.Contains(location, "://") || slices.ContainsFunc(files, func(f os.DirEntry) bool {
		return new(verify.ClusterID).UnmarshalText([]byte(f.Name())) == nil
	})
}
