package disk

import "os"

// uncached is a flag of OpenFile that no system has.
const uncached = 1 << 30

// OpenUncached opens a file whose reads come from the disk itself. Where the system allows, they leave the page cache as it is,
// and read nothing ahead. Evicting a range first is not as good: it keeps each large page that reaches beyond the range.
func OpenUncached(fsys FS, name string) (File, error) {
	return fsys.OpenFile(name, os.O_RDONLY|uncached)
}

// evictingFile is for a file system that has no direct reads.
type evictingFile struct{ osFile }

func (f evictingFile) ReadAt(p []byte, offset int64) (int, error) {
	f.Evict(offset, int64(len(p)))
	defer f.Evict(offset, int64(len(p)))
	return f.osFile.ReadAt(p, offset)
}
