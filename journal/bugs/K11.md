# K11: several answers were one node's word

Partly fixed: `Query`, the amounts of holds and mandates, a result from `Entry`, and the newest part of `Balance` and `History` still are, and say so.

- **Found by** a model tester of the known faults and the runbooks, in the docs.
- **How it showed, cause, fix, test and cost.** See [money-6](money-6.md), which covers results of look-ups, "not found", absent references and staleness limits.
- **What is left.** A state hash proves no answer to a query. Sending every such read to the voters would undo the learners, so a program that needs a voter's word leaves `Config.Nodes` empty.
