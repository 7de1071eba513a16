package retention

// ArchiveEnd is the index before which the archive must hold every entry, by this node's finding or the voters'. Theirs outlasts a restart.
func (k *Keeper) ArchiveEnd() uint64 {
	use := k.archiveUse()
	if use.Archive == nil {
		return 0
	}
	return max(k.archived.Load(), use.Checked)
}
