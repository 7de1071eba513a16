package atomicfile

// SyncFolder does nothing, since Windows refuses to sync a folder.
func SyncFolder(string) error { return nil }
