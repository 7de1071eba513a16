package consensus

// A voter hears the outgoing holder of a seat until it learns of the swap, which may be long after the others.
// What that holder sent meanwhile must not reach the log through the terms that follow.

// takeBatchFrom remembers who supplied a batch. This voter's own lane takes batches from nobody else.
func (c *Core) takeBatchFrom(from string, b *Batch) {
	l := c.lane(b.Boot)
	if b.Boot == c.boot || l.batches[b.Number] != nil {
		return
	}
	c.takeBatch(b)
	if h := l.batches[b.Number]; h != nil {
		h.sender = from
	}
}

// dropBatchesFrom forgets a retired identity's batches that no certificate covers. True ones are fetched again.
func (c *Core) dropBatchesFrom(identity string) {
	for _, l := range c.lanes {
		for n, h := range l.batches {
			if h.sender == identity && identity != "" && n > l.certified {
				l.bytes -= len(h.Run.Bytes())
				l.have, l.named = min(l.have, n-1), min(l.named, n-1)
				delete(l.batches, n)
			}
		}
	}
}
