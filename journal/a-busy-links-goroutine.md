# A busy link's goroutine

## Problem

In a flood of 600,000 commands/s from three clients, one voter often fell out within two seconds, and stayed behind until the load ended.
It did so in two of two runs on a shared VM, and in one of three on a quiet one. The lab loses no packets in that scenario.

A throwaway patch logged each link every 400 ms. Four links lost nothing. The two that led to voter c began to lose in the same interval:

| seconds after the first loss | a to c: packets lost of sent | its backlog, MB | b to c: lost of sent | its backlog, MB |
|---|---|---|---|---|
| 0 | 5,343 of 44,374 | 48 | 11,828 of 73,645 | 20 |
| 0.4 | 12,122 of 70,635 | 129 | 25,094 of 122,872 | 108 |
| 0.8 | cut off at 128 MiB | | cut off | |

The voter then fetched its gap at about 200,000 entries/s, while the log grew by 400,000.

## Cause

The rest is by reading; the kernel's count of drops was not taken. Both peers send to one socket, which holds about 15 ms at that rate. One goroutine read it, and also opened, mended and stored every packet.
A stream's memory grows by doubling as a flood begins, and a hole that is filled moves up to 32 MB at once. Either can outlast the socket's buffer, and each loss makes the next hole.
The senders saw no queue, since arrivals are timed by the kernel. So they took the loss for the path's own, and answered it with parity and not with a lower rate.

## Options

| option | verdict |
|---|---|
| A larger socket buffer | The host limits it, and a node has no right to raise that. |
| Less parity on a fast link | It would leave the pauses. 300,000 commands/s at 10% loss need all of it. |
| A goroutine for every link | Each small message would change threads, which is what lending frames avoids. |
| **A goroutine for a link that brings over 50 MB/s** | The socket's goroutine only copies that link's datagrams into a queue of at most 40 MiB. Slower links are served as before. |

## Numbers

A quiet 32-core VM, data in memory, 8 s floods, old and new in turn:

| | thousands saved a second | a voter fell out |
|---|---|---|
| before | 301, 311, 341 | in the third |
| e0502310 | 316, 329, 351 | in none |

Three runs cannot show that it never happens. A voter whose host stops it for long still falls out, as it should.

## A wrong guess

Decoding parity was blamed first. In the simulator, a second at 200 MB/s costs both ends together 0.3 s without loss and 0.8 to 1.4 s with it, and the receiver has about a third of that.
That narrows the margin, but does not fill a core.
