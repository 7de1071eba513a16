package consensus

import "tally/verify"

// IDSource lists the log's client ids whose timestamps are after a time.
type IDSource func(after int64, each func(id verify.ID, index uint64)) error

// KnownIDs is the window of ids at one end of the log. Reading it is most of a core's start, and can be done beside other work.
type KnownIDs struct {
	tail   verify.Tail
	window *window // nil once a core has it
}

// ReadIDs takes the ids of the log that ends at tail.
func ReadIDs(genesis verify.Genesis, tail verify.Tail, list IDSource) (*KnownIDs, error) {
	w := newWindow(genesis.HorizonMS)
	if err := list(tail.Forgotten, func(id verify.ID, index uint64) { w.add(id, index) }); err != nil {
		return nil, err
	}
	return &KnownIDs{tail, w}, nil
}

// windowAt reads the ids, unless those of this very log are known, and no other core has had them.
func (cfg Config) windowAt(tail verify.Tail) (w *window, err error) {
	known := cfg.Known
	if known == nil || known.window == nil || known.tail != tail {
		if known, err = ReadIDs(cfg.Trust.History().Genesis(), tail, cfg.IDs); err != nil {
			return nil, err
		}
	}
	w, known.window = known.window, nil
	return w, nil
}
