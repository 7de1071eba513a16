package atomicfile

// SyncFolder does nothing, since Windows refuses to sync a folder.
func SyncFolder(string) error { return nil }

// Settle does nothing, since no node runs here.
func Settle(...string) error { return nil }
