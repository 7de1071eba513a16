# A reference is remembered in a block of its own submitter, and forgetting raises a floor

## Problem
An id protects one resend of the same bytes for a minute or so. A payment file that was mended, extended or re-sorted got new ids and
was paid again, with exit code 0. Something that the sender chooses has to name the payment, and it cannot be kept for ever: 90 days
at 40,000 a second would take 13 TB.

## Options (reasoned about; only the last was built)
1. Keep every reference, as TigerBeetle keeps transfer ids. That needs state on disk, and this ledger is in memory.
2. One ring for all names. One sender's flood then shortens everybody's window.
3. A fixed quota for each name. Only this isolates names completely, but the operator must size every name, and most of the memory idles.
4. Blocks of 64 for each name, with the biggest holder losing its oldest. A name cannot be pushed below an equal share. A name that holds
   more than half can still lose some to a flood, which the manual says.

Forgetting must not be silent, so a block leaves its newest date behind as the name's floor. That is why the date is required, and why no tool
fills it in: a resend with today's date would pass the floor.

## What shaped the details
- **The date has milliseconds.** With days, the first block forgotten at full rate (after 7 minutes) would refuse the rest of that day.
- **A refused command takes no reference,** or an overdraft could not be retried after funding. The same holds for a line's contents.
- **The expected payee is not part of the contents.** It is a condition and not an effect, and a return can then name a payment without it.
- **The index keeps only slots.** A Go map of 16-byte keys would take more than the 32-byte rows. One open table would stop the log while it
  doubled at 8 million rows, so there are 16,384 that double alone. With bare slots, a transfer in a full window over ten million accounts took 5.0 µs, because
  each cell on a probe's way cost a cache miss to read its row. Two more bytes of the key in each cell made that 3.0 µs, and 46.1 bytes a
  reference in place of 42.1 (one run each, on a quiet 32-core VM). The model had promised 1.7 µs.

## Returns without memory for every payment
Returns must never total more than the payment, yet a command without a reference may cost no memory, and the machine cannot read the log.
1. A token from a node, keyed with the cluster's secret. Every learner knows that secret, so one liar could let a client pull money back.
2. An inclusion proof in the command. The machine has no root to check it against.
3. The return repeats the payment's fields, as an ACH return does, and they must hash to what the reference remembers. The total returned
   is a row that is forgotten with the reference. Built. So only a transfer with a reference can be returned.

The first draft let a payer return any debit made under its mandate. The holder of a mandate can pay a third party, who has agreed to
nothing. Now the payer can pull back only from the name that pulled.

## Old commands get old codes
The last release's command treats a result that it cannot parse as no refusal, and exits 0. A new code on a plain transfer, such as `frozen`,
would have told an old script that it had paid. So plain commands keep the nine old codes, at the price of `invalid` for two assets.
Sending plain transfers in the new encoding was rejected too: the bytes would change at the switch, and a resend under the same id would clash.

## A refused resend
`Book` said that after an unknown outcome a referenced command is safe to book again. It is paid at most once, but the resend had a new id. It could be refused for an overdraft,
and the first try, held up on its way, be booked once money had come in. Each answer was true of its own entry, yet a bank would have told its customer that the payment had failed.
We found it by reading, and `TestARefusalIsFinalOnlyForItsOwnID` shows it. The command line and `Submit` always said to keep the id.
1. A refusal takes the reference. Then no refused payment could be tried again, and anybody could fill the window with refusals.
2. The client remembers the ids of unknown outcomes by their contents. That fails after a crash, which is when it is needed, and its memory has no bound.
3. `BookAs` takes the id, so both tries are one entry with one outcome. Built. A program that has lost the id must let the deduplication window pass before it believes a refusal.
