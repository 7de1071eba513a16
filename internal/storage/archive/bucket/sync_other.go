//go:build !linux

package bucket

import "context"

// Sync has no call for a whole file system here.
func Sync(context.Context, Bucket) error { return nil }
