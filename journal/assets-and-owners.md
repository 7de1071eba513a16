# An asset has decimal places, and an owner must be known

## Problem

A model tester paid `$12.50` from a file as 12.50 EUR, with exit code 0. A forgotten `--decimals 2` paid a hundredth. And `tally open --owner alise` funded an account for whoever was later given that name.
The ledger knew nothing that could have stopped any of the three. The options below were reasoned about, and only the chosen ones built.

## Where the places are kept

| option | why not |
|---|---|
| In each account's terms, given by its open | Terms never change, and readers keep them for good, so older accounts could not get any. Two accounts of one asset could differ. |
| From a table of currencies | A cluster may count EUR in whole units or thousandths, and a wrong guess is for good. |
| **In a table of assets, set once by the issuer** | Chosen. Old and new assets get them in the same way, and no row or proof of an account changes. |

The ledger does not demand them, since every program's first open would break. The command does, for a new named asset. For one with accounts it shows what a balance will mean, and waits for `--confirm`.

The asset that a command names is a condition, like its payee. So a file that gains a currency column has the same lines, and a resend with it is a `duplicate`.

## What a whole number means

Scripts give `250` for 2.50. A person gives `250` for 250.00.

| rule | what goes wrong |
|---|---|
| Whole units | Every script pays a hundred times more on the day that the issuer sets the places. |
| The smallest unit, as before | The person pays a hundredth. |
| `--decimals 0` for the smallest unit | It reads as "my number has no decimals", which is the person's case. |
| **Refuse it, unless `--minor-units` is given** | Scripts stop with a clear message, once, when the issuer chooses. |

My first draft padded `12.5` to 1250. But then the command's bytes depend on a read, and a post that is sent again under its id has no hold left to read.
With exactly the asset's places, the ledger gets the digits that were typed, and the read only guards. A wrong definition or a lying node then cannot multiply an amount either.

The cost is a barrier before each such command, and exit code 3 in place of 5 while the log stands. I first put the read before the new id is printed, and the test of hang-ups failed: the id must be out before the first wait.

## Unknown owners

A check in the command alone would miss files and the API, so the ledger asks the facts, through `Step.Unknown`.

My wrong guess was that the log lists every credential. It lists those of `tally init` only at their first use, so the first open of the quick start was refused.
The genesis file could have named them, but four clients and every receipt hash it. So the founding voters' settings have the names, and the cluster's first entry logs them as facts of their own.
Holder rows would not do: a row with no key marks its name as used, and shuts out the very credential.

A mandate or a reserved range for a mistyped name is not checked. Any client may give a mandate, and would learn from the result which names exist.
