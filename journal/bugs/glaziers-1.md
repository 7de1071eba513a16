# glaziers-1 to 4: what the fixes of brokers-1, brokers-4 and chamberlains-2 broke or left

**Found by** a model tester of those fixes, each in every run of its script. Each test below fails without its fix and passes with it, and so does each script.

| find | how it showed | cause | fix | test | cost |
|---|---|---|---|---|---|
| glaziers-1, a regression | `alice+payroll` could not post a standing hold under `--repeats`. | The new check asked for the references of its name, and not of its owner. | It asks for the owner's. | `TestAnyNameOfAnOwnerFindsItsHold` | None |
| glaziers-2, paid twice | The file's hold had a mistyped account, and was refused. The true hold was placed by hand, and the same command then posted it past an equal payment. | The post had been compared for the mistyped account, and the batch kept its waiver. | A later run of that file stops if the hold stands between other accounts than the file's. Mending the file ends the waiver. | `TestAPostIsNotTakenForComparedOnceItsHoldStandsElsewhere` | One query for each such post in a later run |
| glaziers-3 | A void above the header was still dropped if an earlier cell had a line break or a bare quote. | Each line was read alone, and only up to a fault. | A row is read from each line on, with lazy quotes. | `TestARowAboveTheHeaderIsRefusedWhateverItsMemo` | None |
| glaziers-4, access | A lapsed token for `bob+new` hid that the owner had left since. It took the root key twice. | The owner's mark was put down to that token, though a name that is revoked leaves the same mark and no row. | The mark always counts. | `TestAnOwnerHasLeftOnceNoClientActsForIt`, in which one case is turned round | To invite an owner's only name again after its token has lapsed takes `--same-holder` |

By reading, one gap is left of glaziers-2: its owner places the hold by hand, for other accounts, between a run's comparison and its turn for that line. It was not shown.
