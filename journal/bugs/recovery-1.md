# recovery-1: on lossy paths, nodes slowed their links below what a light log needs

- **Found by** the project's [checker](../../contributing/checker.md), in 2 of 5 runs of seed 722759004476, whose paths lose 2% of packets.
- **How it showed.** After lies and a power cut the full learners were fed only in bursts for two minutes, and one never became ready.
  That failure did not recur in 15 more runs of the same build, and its logs were not kept, so the link to the cause below is an inference.
  The lab showed the same symptom at once: 500 commands a second, 3% loss, and two of three learners killed for 12 s.
- **Cause.** A node takes a loss of over 2% for a queue that it overflows, and lowers one rate for all its links. Random loss does not fall with the rate, so that sank to its floor,
  1.15 times the bytes of the chunks that the node passes on. A light log's headers take that margin, and a node that mostly serves ranges had almost no floor: 25 to 230 kB/s were logged.
  Links so slow send too little to be measured again, so the rate stayed. The third release has the same code.
- **Fix.** The rate is never under 4 MB/s. In one run each, the lab's learners recovered in 3 s where they had taken 52 s; the machine was busier in the earlier run.
  With a log of 3 MB/s they took 34 s, as the rate still sinks to its floor. Learning a path's own loss at the floor would mend that, and was not tried.
- **Test.** `TestLossesLeaveRoomToCatchUpOnALightLog`.
- **Cost.** An uplink of under 32 Mbit/s with a short queue is left to TCP. Not measured.

Two of those runs failed for a fault of the checker's: it did not expect `tally resume` to refuse while its own fault had emptied the archive. It now does, for that time only.
