# Silence is no witness

## The problem

Regions that are restored with their notaries equal a power cut, bit for bit. Only a learner or the archive can tell, and the voters gave them 2 s. CI saw [the fork](bugs/late-witness.md) once, with a healthy learner on a busy host.
[The limits](limits.md) had argued that "the log may not wait for ever for a learner". Nothing requires that, and safety outranks it.

## The options

A model weighed these by reasoning. Only the chosen one was built.

| option | why not |
|---|---|
| A longer wait | Any timer takes a late witness for none, and every power cut pays for it. |
| Wait for every listed learner | One dead learner among hundreds would make every power cut need an operator. |
| Wait for any learner | One that starts late copies the restored disks and then agrees with them. |
| No unattended start unless two voters are assured | It ends the fork, and every power cut of the notaries then needs an operator, whose word is no better informed. |
| **Wait for one learner that R13 counts** | Chosen. It is the test that `tally resume` makes, so both use `rollback.SawTheEnd`. |

## Details that mattered

- **Each voter judges for itself,** against its own log's end. The permit needs all three, so the longest log decides, and no message between voters changes. One voter of this build is enough to hold the others back.
- **The word and the veto come in one call.** Otherwise a core that had just restarted could count a learner whose later certificate it had not heard.
- **The word lasts for the outage.** Log time leaps with the first certificate, and a pending membership can call for a second permit before any learner has seen the leap.
- **A voter notes each outage on its disk,** as the operator's folder does. The first draft did not, and flapping power would then have needed an operator: a start makes log time leap, and the next cut can come before any learner has that block. The price is R13's, that a copy from the first 5 s after a start is judged like one from the outage before it.
- **A core that has been told nothing waits.** The other default would bring the race back on a starved host.
- **Learners that are `away` count as listed.** The restored disk may be from just the hour in which they were.

## The cost

- After a power cut of voters and notaries, the log also waits for the first current learner to boot.
- It needs `tally resume --no-witnesses` if there is none: the learners were stopped over 5 s before the voters, were wiped, or all lagged. The same holds if every learner missed a moment between two standstills, of which the first took no permit ([ledgerbook-5](bugs/ledgerbook-5.md)).
- A running cluster pays nothing, nor does a start beside two notaries that ran on.

The checker's operator now ends such a wait, but only if its own roll call finds no witness either.
It also ends any wait of a log that stopped within 8 s of a resume, which could hide a needless one. That was left, for two reasons.

- **It cannot simply go.** A voter notes an outage only while it has a notary and hears both peers. After `tally resume --without`, only the operator's folder may know where the log had stopped, so the roll call finds a witness and the voters rightly wait.
- **A narrower excuse could not be tried.** A draft refused it if the checker had seen an unharmed learner within 4 s of the log's new end. Seeds 3 and 39 passed with it, but their stories show no wait for a learner at all, so they say nothing of how steady it is.

The next step is a trap that cuts the power just after a resume, and then that draft.

## What is left

The disks may list no learner. A learner that was restored too, stopped when the copies were made, or lies can answer before one that knows more. Those runs equal a power cut in all that the voters have heard. They are the known issue `restored-regions`.
