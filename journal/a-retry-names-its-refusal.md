# A retry names the refusal that it follows

## Problem

A try whose outcome is unknown may wait in a paused voter, and be logged after a later try of the same reference was refused. Its sender then takes a paid bill for unpaid.
Version 5 ordered tries by the times in their ids. Three expected failures showed where senders' clocks defeat that: [answers-2](bugs/answers-2.md), and the two gaps of [scriveners-2](bugs/scriveners-2.md).

## Options

The first three were tried under version 5, and [answers-2](bugs/answers-2.md#a-second-attempt-which-was-not-kept) has their table. The figures are the retry that was booked, for one sender that retries each second.

| option | result |
|---|---|
| A refusal displaces ids up to a minute ahead | The 60th. Every refused reference is barred for a minute. |
| A `displaced` try counts as a refusal, still by clocks | Never, on a clock 5 s slow. |
| A denied id counts only up to the log's time | The first, but a holder on a fast clock pays after a denial. |
| A try names the entry that last refused it | The first that names it, on any clock. Chosen. |

The last was designed then, and rejected because released programs could no longer retry. Version 6 accepts that break. A model's prototype booked no try after a later refusal in 2,000 stories with clocks up to a minute off.
`TestNoTryIsBookedAfterARefusalThatCameOnceItWasMade` now has clocks that are a day off, and pauses of hours.

## Details

- **`displaced` is a refusal too.** Its sender concludes that nothing is paid, so it must end the tries that wait.
- **The index must be equal, and not merely later.** With "at least", a program could pass any fresh index unasked, and a mistyped one would switch the check off.
- **No client fills it in.** A client that retried after `displaced` by itself would do so for the waiting try as well.
- **A line is judged if its run began after the refusal.** The prototype took the sender's `Compared` for that index, so a sender that gave none could never retry. The ledger now keeps the run's own entry.
- **A retry of a reference with no refusal is `displaced`.** The refusal may have been dropped, with a later one. So no retry rests on a clock, and a mistyped reference is caught.

## The prototype's three risks

1. **A try that outwaits its refusal.** The prototype dropped a refusal after a day. Now one is kept until its reference is booked, which also frees the row, or until its owner has over 131,072.
   What is left needs all of: that many unbooked refusals of one owner, a first try that waits over two minutes, and a clock over a minute ahead.
   No rule with bounded memory removes that. A first try carries nothing but its id, so once its refusal is gone it has the same bytes as a new payment.
   A hashed table of dropped refusals was considered: it fills, and then displaces every first try. So does a floor that is set far ahead, and each such result is a further refusal.
2. **Two programs that retry in step displace each other.** That stays. Each is told that nothing is paid, which is true only if the other's try is stopped.
3. **A flood holds two minutes of refusals in memory.** That stays, at 32 bytes and two index entries each. A hard cap would raise the floor over fresh ids, whose refusals would keep it there.

## A wrong guess

I took the new operation for a matter of the ledger alone. But voters choose the commands to search for by their first bytes, in `references.Concerns`, so every retry by an owner with references on disk would have been `too_old`.
`TestARetryAndAReturnInAnAssetAreSearchedFor` covers that. A denial also had to decode as the version in force does, or old entries with the new bytes would have replayed to another state.
