# Boots, keys and what counts as lost

Three places where the rules of the first design needed to be made exact. None weakens a promise.

## A boot replaces one named boot
A term names each lane by a boot id. A proposer with old news could admit a boot that had already been replaced. The lane
would restart at batch 0, which its owner has long dropped, and stall. We considered having the owner announce its
position, and detecting the case and starting a new lane. Both left a race when the owner skips terms by the feed.

So a boot asks to replace one particular boot, as a key request names its generation, and a process draws a new boot
whenever the one to replace changes. By induction none is admitted twice. The price is that a voter takes no commands until its
lane is in the term; its clients use another voter for those few round trips.

## A key is kept whenever the disk was whole
The first design makes every start that is not proven draw a new key. Take a voter that has just been readmitted under key k, and
is killed before its log holds the certificate. Read literally, it restarts unproven, discards k, and needs both peers again,
although "an ordinary restart needs one peer". A candidate would change its key at every restart, under a swap that names it.

We keep the key if the disk holds the marked write, listed or not. The voter is proven in exactly the terms that list it. That is
sound because no term could list k before k was made, and the disk has been whole since. The planted bugs for R9 and R10 are
still caught.

## A loss ends when a later key is listed
"Two voters that know that they lost data stop." A candidate starts with an empty folder, so it counts as having lost data. If it
is rebooted between its swap and seeing that swap, a flag that only "being proven" clears would stay set, and one real loss
elsewhere would stop the cluster for good. The journal therefore stores the first key made after the loss, and the loss ends when
the voter's log lists that key or a later one.

## A leader waits for one sync at the start of a term
Found on paper. A voter that carries on as another's proposer counts its own recorder's answer at once, and only its messages
wait for the sync. But the leader's proposals wait for no sync. So a voter could learn a closing value from its own unsynced
answer, lead the next term, crash, and see that slot decided otherwise: two terms with one number. A leader now waits until the
record behind the term is durable.
