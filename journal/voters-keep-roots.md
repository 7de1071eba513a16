# Voters keep every pack's roots

## The problem

A pack's proof leads through roots that only the archive had, each in two heads. Over all 32 ways to lose some of five packs, 15 of 80 intact packs could not be served.
A learner whose log ended in a lost pack could never rejoin, and the packs that it saved again could not be proved either.

## Options

| Option | Why not, or why |
|---|---|
| More copies in the heads | It changes a released format, and a lost bucket takes all copies. |
| Every node keeps the roots | 26 GB a year at 40,000 entries a second, on hundreds of learners that prune to stay small. |
| **Voters keep them, and others ask** | Three more copies, in other regions than the bucket. Chosen. |

With them, 0 of 80 are hidden, to reads and to look-ups by id (`TestNoSetOfLostPacksHidesAnother`).

## Decisions

- **One rule fills the files.** It starts from the node's own peaks, and takes a subtree's children from the first source whose claim hashes to it: the files, each voter, the heads. The first plan had a migration, a transfer with each snapshot and a scrub. All three are this pass.
- **Every eighth level is stored.** All levels would take 168 bytes a pack, and the leaves alone would make one root cost the whole file. Now it is 84 bytes, and at most 128 records a root. A peer gives 256 in one request, so by calculation a year at full rate takes ten hours to copy at 30 ms. The voter votes meanwhile.
- **A subtree that is proved, with nothing known below it, has a file of its own.** The first idea put it in its first leaf's place. That overwrites a leaf which is known while its sibling is not.
- **The files lie in `index/`.** A file at the top of the data folder was the first plan. But 9981875a refuses a backup that lists an unknown name, and would leave the file behind when it abandons a log. So a node could not have stepped back.
- **Heads come first.** So a sound archive costs the voters nothing. The roots are tried if a head is lost, and again first if the heads lead to a false root.
- **A full disk does not stop the prune.** The pass then copies those roots from the heads, which were compared a moment before.

## Rejoining

Roots prove whole packs only. A node that ends inside a lost pack now rejoins if its whole packs match, its certificate does not contradict the log's, and a seated voter says that the pack is given up.
It asks a voter, since a learner need have no access to the archive, and the log has only a sum of the give-ups. A fork that began and ended inside that one pack goes unseen.

## A wrong guess

The design expected to delete the stand-in summaries, the `agreed` file, and the rule by which a stranded learner keeps the archive itself. All three stay.

- Released archives hold stand-ins, and a successor around a hole has no roots for it.
- A learner with no state saves its last copies by `agreed` when no voter answers, which is just when they matter.
- A stranded learner saves its packs before any give-up. Without that they would have one copy until an operator acts.

So this change adds about 900 lines, and deletes almost none.
