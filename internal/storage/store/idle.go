package store

// idleReaders keeps a few readers of the log with their files open. A history reads its entries one at a time,
// and opening the file costs more than the read. Such a file may have been removed or replaced since, so a caller
// checks what it reads, and trusts only a new reader's failure.
type idleReaders chan *reader

const maxIdleReaders = 8

// take returns nil if none is idle.
func (idle idleReaders) take() *reader {
	select {
	case r := <-idle:
		return r
	default:
		return nil
	}
}

func (idle idleReaders) put(r *reader) {
	select {
	case idle <- r:
	default:
		r.close()
	}
}

// close lets deleted files give their room back.
func (idle idleReaders) close() {
	for range cap(idle) {
		if r := idle.take(); r != nil {
			r.close()
		}
	}
}
