# A notary that was away asks both other seats

## The problem

`tally resume --notary` replaces silent notaries. If two of those came back beside memory snapshots of their voters, they were a whole old quorum, and the log forked
([inventory-28](bugs/inventory-28.md)). An expected failure showed it on real processes. Witnesses narrowed it, and three attempts to end it failed, since each kept this promise:
two silent notaries return, the third seat is away, and the log goes on. That run and the fork look the same, so the promise had to go.

## The rule

It is R18 in [the protocol](../spec/protocol.md#leases). A notary holds a lease of 60 s, which its voter's calls renew. Without one it releases no vote until both other seats have answered.
A resume outlasts the lease, keeps one notary, and warns that one first.

A model's prototype had the lapse and the roll call in 114 lines. It passed the expected failure, also with paused notaries, and all 63 notary tests. Its earlier drafts stopped the log:
one asked the seats for a proof of their state, which they cannot give while the log stands, and one made new notaries ask too. Another model then reviewed it, by reasoning, and changed these:

| the prototype | why that was not enough | now |
|---|---|---|
| Any voter's frame renewed the lease | The other voters greet a notary as a witness, every 0.7 s while the log stands. A replaced one that only they reach would never lapse. | Only a voter of which it keeps a record renews it. |
| A frame renewed it on arrival | The replies may be lost, so the voter counts a silence that the notary does not see. | A frame renews it only to the moment of the reply before it on that connection, which the voter must have had. |
| A roll call ended the lapse whenever it ran | A notary that is cut off from its voter alone could be confirmed just before the resume replaces it. | A lease runs from an exchange with the voter that came before the roll call. |
| It held back only a proven voter | Two rebooted voters beside paused notaries are "assured", and make their own permit, under which they are not proven. | It holds back every write on which a voter would speak. |
| The seats answered with no credential | The network may lie. | The notary checks each seat's certificate and name. |
| The kept seat told by its epoch | The two new notaries' voters can certify the handover alone. A third seat that fails in that moment comes back knowing nothing. `TestTheKeptNotaryTellsOfAResumeWhoseEndItNeverSaw` gets a second receipt on real processes without the fix. | The resume has the kept notary write down that the epoch is to end, before it appoints any. |
| It held under all rules | Older voters do not answer the question, so a rolling upgrade would stop. | Only a voter under rules 6 asks for it, in each request. |
| Every restart was a lapse | An upgrade or a crash of a notary, while another region is away, would stop the log. | The lease is in a mark, so it outlasts the process and no boot. |

## What failed

- **Refusing a write before looking at it.** A new or reset notary then said "away" where it should have said "unknown". Its voter never opened a record, so no lease ever began, and three tests hung. The notary now records the write and holds back only the answer, which to the voter is a lost reply. That also covers a disk that hangs in mid-write for the whole minute.
- **Renewing by roll calls while the voter is down** was considered, to spare a voter that returns after an hour. A resume would then have to wait a minute after its warning, and take that warning back if the old notary returned meanwhile. It would have gained at most a minute of the third seat's absence.
- **Asking one other seat** cannot do. `--without` may have left out either, and the notary cannot know which.
- **Naming the replaced notaries in the warning** would dismiss them for good, even if the resume is given up. An epoch expires by itself. If a resume is given up just after its warning, each lapse in that epoch needs `tally resume`, until any voter takes a new key.

## The cost

- While one seat's voter or notary is away, the log stops if another seat's notary is rebooted, or is without its voter for a minute. `tally resume --without` ends that.
- `tally resume --notary` takes up to 62 s, less whatever the outage has lasted already. So do about fifteen tests.
- Every notary must reach all three voters.
- Each call reads two clocks three times, and writes 32 bytes to a mapped page. That was not measured.

## What is left

A notary that is paused with both its clocks equals one that was restored with its memory, which is outside the fault model. So is an operator's false word, and a third seat that goes back with its memory while its notary loses its data.

## Notaries are required

Without them, restored disks equal a power cut bit for bit, so no rule can keep a resume from forking the log. `--no-notaries` is gone. A cluster on loopback may go without, since it has no second host to offer.
The command's refusal would not do alone, since the last release's command can finish an upgrade, and a voter votes at a new address before that is listed. So the voters refuse the upgrade, the swap, the move and the start.
A cluster from before rules 4 can take notaries only after the switch, so the command checks them first, installs them straight after, and status raises `notary_missing` in between. A swap is refused only as it leaves loopback:
a cluster that is off it already must be able to mend a seat, or it could never take a notary.
