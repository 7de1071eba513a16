# brokers-4: a void above the header was dropped, and `tally legs` took a last leg with no line end

**Found by** a model tester, on 755a68b5, in 4 of 4 runs. Both exited 0, against [the manual](../../docs/files.md).

| | cause | fix | test |
|---|---|---|---|
| A sheet that was sorted with its header had `void,,,,ORDER-9,` on top, and the hold stayed. | A title counted as a row only if two cells looked like a row's, and a void by reference has one. | A line with a row's type in the header's column for it, and any other cell, is refused. [glaziers-3](glaziers-1.md) completed that. | `TestWhatCouldBeMisreadIsRefusedOrObeysItsFlag` |
| A cycle that was cut at the end of a row was booked in part. | A leg was known only by its type, which the files of `tally legs` lack. | Every row of such a file is a leg. | `TestAFileOfLegsMustEndItsLastLineOrHaveATotal` |

Each test fails without its fix, and the tester's script passes.

**Cost.** A file of `tally legs` needs a last line end, or `--total`. The changelog has that step.
