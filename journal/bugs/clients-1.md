# clients-1: a tail that met one silent node never asked the others

- **Found by** a model tester of the clients.
- **How it showed.** `tally tail` exited 3 after 10 s, beside healthy nodes.
- **Cause.** One node's silence used up the patience for all.
- **Fix.** A tail gives up only once every node has had a turn. After one silent node it finds the next that answers by a hedged read.
- **Test.** `TestATailGetsPastASilentNode`.
- **Cost.** The first silent node still costs 10 s.
