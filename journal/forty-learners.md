# Forty learners on separate machines

## The questions
1. Do learners of two cores keep up at 40,000 commands/s, and do weak hosts still slow the others? [The last run](where-the-time-goes.md) failed at 400, and the feed has changed since.
   One machine cannot tell: forty learners need more cores than it has, and its packets cost no tunnel. Forty is the least that gives each of the twenty stripes a relay with a relay below it.
2. Which is the better default between voters on links without loss, UDP or TCP? Single runs have disagreed, and the cost of a packet on these machines is what decides it.
3. What do tickets and the overlapping calls gain where a notary is a machine away?
