# Crowds that connect, and crowds that lack time

## Problem
When a voter returned to 6,000 connections, commands stalled for 3 s. With thousands of clients, short faults became seconds.

`internal/testing/crowd/run.sh` runs three processes of 5,000 clients, so 45,000 connections, beside 30 clients that time their commands. Voters have four cores each.
The figures below are from one run each of an earlier form of that script, on a 32-core VM that had other work and whose host withheld about a quarter.

## Causes
| cause | how it showed | cure |
|---|---|---|
| Handshakes were limited for each host, and not together | A test with 3,000 hosts had one core answer all of them at once. In a run, they took 69% of a voter's time. | One rate for all, at which hosts take turns |
| A full lobby displaced the oldest hello, whose turn was next | Its log; the rest is by reading | Hellos beyond a second's worth are turned away at once, before any cryptography |
| A process dialled for all its clients at once, missed its pongs, and dialled again | A crowd's 15,000 connections reached 6,675, and then fell to 2,157 | Dials take turns, and each turn waits behind all other work |
| Every client tried a dead voter each second | 0.3 ms a refused dial, and a sixth of a crowd's time | Turns are ten times as long while dials fail |
| A starved client took its own lateness for a voter's silence | 65 copies for 3,000 commands in the router's model | Voters get twice the timers' usual lateness more: at most 30 copies |
| A stall drew five pings a second from each client | 70 in ten seconds | They thin out to one a second: at most 40 |
| An idle client sent three pings a second, and woke four times to look for revocations | 177 pings a minute; a tenth of a crowd's time | At most 80; one goroutine for all that share credentials |

## Steps
| build | the crowd | the other clients' slowest, ms |
|---|---|---|
| before | never connected | 2,159 |
| one rate in the voter, and dials at a fixed 150 a second for each core | never connected: a fixed rate is still too much for a process that gets a third of its cores | 283 |
| turns that yield, and the shared patrol | connected in 25 s; after the voter's return only 1,400 of 5,000 were back in 30 s, and an admin was turned away | 490 |
| a queue of one second, another for all but streams of commands, and longer turns while dials fail | connected; 4,900 of 5,000 were back 30 s after the voter | 916 with no fault yet, and 471 while they came back |

## On a quiet machine
At d555b58c, in three runs of the script, the other clients' slowest command took 33, 38 and 42 ms. The 15,000 connections were back in about 19 s.

## Not shown
`crowd-grey` saved all its commands there, with no wait for admission, but the lab's own senders ran 14 s late, so its latency says nothing.
Sessions are not resumed. Tickets would have to outlive a voter's restart, and would spare the signatures but not the key exchange, which was the larger part of a voter's handshake.

## A model of a crowd
`client/process_test.go` runs 300 routers with seven commands a second each on four modelled processors, which a healthy cluster kept 80% busy. We had blamed hedges and resends, but a stall drew only one copy for every three clients.

| cause | cure |
|---|---|
| A detour doubles or triples a light client's messages | A process whose timers are all late takes none for 10 s |
| A swamped client's first pongs on a new connection are slow, so its own voter no longer seemed nearer | A distance outlives its connection, and grows slowly |
| A client ticked eight times a second, and sent three pings | It ticks a quarter as often, and pings the other voters once in 50 commands |
| A fault brings the clients' pings into step | Each client has its own interval |

| each second's p99, ms | before | after |
|---|---|---|
| no fault | 86, 70, 67, 71, 59 | 23, 21, 20, 20, 21 |
| the voter pauses for 400 ms | 427, 318, 312, 185, 89 | 320, 76, 21, 20, 21 |
| it is killed for 2 s | 230, 367, 490, 463, 328; 282 clients had not returned after 7 s | 107, 30, 117, 175, 37; all had |
| it [falters](a-voter-that-falters.md) for 2 s | 356, 646, 809, 602, 142 | 57, 20, 23, 22, 21 |

The later runs also spread the redials over a second, as the real client does. With all but the first cure, the last row was 246, 581, 716, 487, 21.
A fixed budget of second receipts for each core was considered, but it cannot know what else the process has to do.

## The start of an overload
Each voter's queue is then the longest for a moment, so it loses a race, and its clients sent all their commands again elsewhere. They now leave with it what it is still saving.
In one run each of `capped-links` on a very busy host, the commands in flight at a voter whose clients resent them fell from about 15,000 to 1,100.

## Six commands of credit
`national-peak` at 100,000 commands a second did not recover from its leader's death. In a trace of a smaller run on a starved host, nearly every client had a credit of six and a queue of a hundred.
Credit grew with what a stream had at the voter, which for one of a crowd is a command or two. At 20 a second, a way of over 300 ms then never drains. A stream that sends now gets four times the least credit while the voter has room.
Whether that mends the full run is not yet shown.
