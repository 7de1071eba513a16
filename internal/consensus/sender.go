package consensus

// A voter hears the outgoing holder of a seat until it learns of the swap, which may be long after the others.
// What that holder sent meanwhile must not reach the log through the terms that follow.

// noteSender remembers who supplied a batch.
func (c *Core) noteSender(b *Batch, from string) {
	if h := c.lane(b.Boot).batches[b.Number]; h != nil && h.Batch == b {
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
