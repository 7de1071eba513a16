// Package version names the running build.
package version

import "runtime/debug"

// String returns the version that the Go toolchain derived from the repository's tag or commit.
func String() string {
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}
