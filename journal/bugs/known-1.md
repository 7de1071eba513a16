# known-1: two live voters stopped once a backlog took over a second to cross their link

**Found by** a model tester of the known faults and the runbooks. There, a link of 24 Mbit/s was cut for 2 s.

It shares its cause, fix and test with [consensus-6](consensus-6.md).
