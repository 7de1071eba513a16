package rollback

// Home is where a disk's mark is kept. The zero Home is no host.
//
// A mark that is left on a host can later prove an old copy of the disk there. So a disk that has moved counts
// as current only on an operator's further word that its old host is off, until it is proven again (R14).
type Home struct{ Host, Boot, Place [32]byte }

// Differs reports whether a disk that recorded a home, or nil, may have a mark that a process here cannot erase.
func (here Home) Differs(recorded *Home, hasRun bool) bool {
	if recorded == nil {
		return hasRun // a folder that has never run has no mark anywhere
	}
	return recorded.Host != here.Host || recorded.Boot == here.Boot && recorded.Place != here.Place
}
