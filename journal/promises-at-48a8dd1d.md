# A verdict for each promise, at 48a8dd1d

A model tester made this record with an outside recorder in its strict mode, whose judge it had corrected in places. The verdicts are model-labelled.

| run | the judge's last line |
|---|---|
| rounds, ext4, commands and batches, retention | FAIL (no operator (sheriffs-2) 3): 28 faults, 57801 entries, 10 epochs, 40241 receipts, 47455 answered reads, 5231 certificates |
| random, wrong clocks on one voter and all notaries, torn writes, moves, `--without` | FAIL (documented codes 1, no operator (sheriffs-2) 2, staleness 1): 146 faults, 39381 entries, 19 epochs, 31875 receipts, 45998 answered reads, 5199 certificates |
| random, damage, failing and full disks, false archive objects | FAIL (crashes and recovery 1, no operator (sheriffs-2) 1): 118 faults, 46544 entries, 14 epochs, 41025 receipts, 44177 answered reads, 7687 certificates |
| rounds, XFS, torn writes, links with 12 ms and 1% loss | FAIL (no operator (sheriffs-2) 2): 11 faults, 35312 entries, 8 epochs, 24620 receipts, 16964 answered reads, 4182 certificates |

"Held" means only that the record has no counterexample to the named check, which may cover only part of the promise. Promises that share a check share its count.
The last column names bugs outside the record. Bold ones are this tester's finds. The others are the main ones of docs/known-issues.md, matched by reading, and were not run again.

| promise | in the record | broken elsewhere by |
|---|---|---|
| B1 | held: 126,973 cases of "P1 saved" |  |
| B2 | held: 126,973 cases of "P1 saved" |  |
| B3 | held: 126,973 cases of "P1 saved" |  |
| B4 | held: 2,905,381 cases of "P2 one history" |  |
| B5 | held: 2,905,381 cases of "P2 one history" | inventory-31 |
| B6 | held: 2,510,564 cases of "P3 contiguous" |  |
| B7 | held: 27,353 cases of "P3 never shrinks" | **jurors-3** |
| B8 | held: 1,115 cases of "P4 membership" |  |
| B9 | held: 2,656,416 cases of "P5 within verified" |  |
| B10 | not shown: needs hundreds of learners, or full load on a calm host |  |
| B11 | held: 9 cases of "P6 new generation" | **jurors-1** |
| B12 | held: 2,905,381 cases of "P2 one history" | forks-1, forks-4, sheriffs-1, inventory-28 |
| B13 | not shown: needs hundreds of learners, or full load on a calm host | K37 |
| B14 | held: 3 cases of "the log goes on under one fault" | forks-8, dials-4, sim-1 |
| B15 | held: 57,789 cases of "P4 certificate" |  |
| D1 | held: 126,973 cases of "P1 saved" |  |
| D2 | held: 2,905,381 cases of "P2 one history" | forks-1, forks-4, sheriffs-1, inventory-28 |
| D3 | held: 9 cases of "P6 new generation" | **jurors-1**, sextons-1 |
| D4 | held: 42 cases of "progress" |  |
| D5 | not exercised | ledgerbook-5 |
| D6 | exercised a few times or in part, with no check of its own but true answers | ushers-2 |
| D7 | exercised a few times or in part, with no check of its own but true answers | forks-8 |
| D8 | held: 126,973 cases of "P1 saved" | forks-13 |
| D9 | held: 1 cases of "old disks save nothing" |  |
| D10 | not exercised |  |
| D11 | not exercised | masons-3 |
| D12 | not exercised |  |
| D13 | not exercised |  |
| D14 | exercised a few times or in part, with no check of its own but true answers |  |
| D15 | exercised a few times or in part, with no check of its own but true answers | **jurors-6** |
| D16 | held: 1,115 cases of "P4 membership" | guards-5 |
| D17 | exercised a few times or in part, with no check of its own but true answers |  |
| D18 | exercised a few times or in part, with no check of its own but true answers |  |
| D19 | not exercised |  |
| D20 | not exercised |  |
| D21 | not exercised |  |
| D22 | held; a notary on a full disk exited once, as documented |  |
| D23 | held: 27,353 cases of "P3 never shrinks" |  |
| D24 | not exercised | sheriffs-5 |
| D25 | held: 144,232 cases of "P7 once" |  |
| D26 | held: 144,232 cases of "P7 once" |  |
| D27 | held: 450 cases of "clash" |  |
| D28 | held: 964 cases of "horizon" |  |
| D29 | held: 7,166 cases of "lookup" |  |
| D30 | **broken** once by jurors-4; otherwise held: 15,466 cases of "errors of a submit" | **jurors-4** |
| D31 | held: 9,961 cases of "not saved" |  |
| D32 | held: 15,466 cases of "errors of a submit" |  |
| D33 | held: 40,399 cases of "called back once" |  |
| D34 | held: 126,973 cases of "P1 saved" |  |
| D35 | held: 510 cases of "evidence" |  |
| D36 | held: 42 cases of "progress" |  |
| D37 | held: 2,754,937 cases of "attachment" |  |
| D38 | held: 35,490 cases of "no entry is later than its certificate" |  |
| D39 | held: 12,239 cases of "barrier" |  |
| D40 | held: 9,544 cases of "min index" |  |
| D41 | held: 4,353 cases of "staleness"; one more was 8 ms over by the true clock, at the voter with a wrong one |  |
| D42 | held: 70,505 cases of "ledger balance" |  |
| D43 | held: 12,335 cases of "state proof" |  |
| D44 | held: 354,697 cases of "tail" | ushers-5 |
| D45 | held: 3,666 cases of "movements in order" |  |
| D46 | held: 273 cases of "statement" |  |
| D47 | held: 8 cases of "reads recover" | **jurors-4** |
| D48 | held: 97 cases of "CLI verify" |  |
| D49 | held: 2,933,975 cases of "ledger result" |  |
| D50 | held: 3,091 cases of "reference" | inventory-30 |
| D51 | held: 2,933,975 cases of "ledger result" |  |
| D52 | held: 9,784 cases of "batch pays each line once" |  |
| D53 | held: 414 cases of "exit code" |  |
| D54 | held: 70 cases of "CLI statement" |  |
| D55 | held: 25 cases of "audit" |  |
| D56 | exercised a few times or in part, with no check of its own but true answers |  |
| D57 | held: 126,973 cases of "P1 saved" | masons-2 |
| D58 | held: 2,905,381 cases of "P2 one history" |  |
| D59 | exercised a few times or in part, with no check of its own but true answers |  |
| D60 | exercised a few times or in part, with no check of its own but true answers |  |
| D61 | held: 2,905,381 cases of "P2 one history" |  |
| D62 | held: 2,905,381 cases of "P2 one history" |  |
| D63 | exercised a few times or in part, with no check of its own but true answers |  |
| D64 | not exercised |  |
| D65 | not shown: needs a liar, a fork or a wrong state |  |
| D66 | held: 42 cases of "progress" | beadles-1 |
| D67 | held: 70,505 cases of "ledger balance" |  |
| D68 | no check of its own; one run had lossy links |  |
| D69 | not shown: needs hundreds of learners, or full load on a calm host |  |
| D70 | not shown: needs hundreds of learners, or full load on a calm host |  |
| D71 | not shown: needs a liar, a fork or a wrong state | inventory-31 |
| D72 | held: 75,080 cases of "roles" |  |
| D73 | held: 75,080 cases of "roles" | guards-4 |
| D74 | held: 452 cases of "revocation" | revoked-1, revoked-2 |
| D75 | not exercised |  |
| D76 | not exercised | **jurors-5** |
| D77 | not exercised |  |
| D78 | held: 16 cases of "status after a round" | **jurors-2**, inventory-60 |
| D79 | exercised a few times or in part, with no check of its own but true answers |  |
| D80 | not shown: needs a liar, a fork or a wrong state |  |
| D81 | held: 134,401 cases of "dated when sent" |  |
| D82 | held: 2,933,975 cases of "ledger result" | inventory-38 |
| D83 | held: 1,034 cases of "find time" |  |
| D84 | held: 3,091 cases of "reference" |  |
| D85 | held: 8 cases of "assets sum to zero" |  |
| D86 | not exercised | K15 |
| D87 | held: 3,666 cases of "movements in order" |  |
| D88 | held: 23 cases of "CLI reads see what was saved" | ushers-1 |
| D89 | held: 146 cases of "CLI read's exit code" | **jurors-4** |
| D90 | held: 97 cases of "CLI verify" |  |
| D91 | held: 31 cases of "bulk report" |  |
| D92 | exercised a few times or in part, with no check of its own but true answers |  |
| D93 | exercised a few times or in part, with no check of its own but true answers |  |
| D94 | held: 21,491 cases of "one outcome for each command of a stream" |  |
| D95 | held: 2,905,381 cases of "P2 one history" |  |
| D96 | held: 6,065 cases of "history pages" |  |
| D97 | not exercised |  |
| D98 | not exercised |  |
| D99 | not exercised | sextons-6 |
| D100 | not exercised |  |
| D101 | not exercised |  |
| D102 | held: 4 cases of "a first start needs no operator" |  |
| D103 | **broken** by sheriffs-2: after a power cut amid one loss, the log waited for `tally resume` | forks-2, forks-10 |
| D104 | held: 2,336 cases of "no vote without its notary" |  |
| D105 | held: 1 cases of "old disks save nothing" | forks-1, forks-4, sheriffs-1, inventory-28 |
| D106 | not exercised | inventory-28 |
| D107 | exercised a few times or in part, with no check of its own but true answers |  |
| D108 | held: 3 cases of "the log goes on under one fault" |  |
| D109 | held; a notary on a full disk exited once, as documented |  |
| D110 | held: 12 cases of "a voter takes a new key after its notary's loss" | forks-16 |
| D111 | held: 12 cases of "a voter takes a new key after its notary's loss" | **jurors-1** |
| D112 | exercised a few times or in part, with no check of its own but true answers | forks-8 |
| D113 | not exercised |  |
| D114 | not exercised | sheriffs-6 |
| D115 | not exercised |  |
| D116 | not exercised |  |
| D117 | exercised a few times or in part, with no check of its own but true answers | **jurors-1**, beadles-3 |
| D118 | not exercised | forks-9 |
| D119 | not exercised |  |
| D120 | not exercised |  |
| D121 | not exercised | guards-6 |
| D122 | exercised a few times or in part, with no check of its own but true answers | **jurors-6** |
| D123 | exercised a few times or in part, with no check of its own but true answers |  |
| D124 | not exercised |  |
| D125 | not exercised | sextons-1 |
| D126 | held: 9,784 cases of "batch pays each line once" |  |
| D127 | held: 9,784 cases of "batch pays each line once" |  |
| D128 | held: 9,784 cases of "batch pays each line once" |  |
| D129 | held: 9,784 cases of "batch pays each line once" |  |
| D130 | held: 6 cases of "a missing paid line stops a run" |  |
| D131 | held: 97 cases of "bulk exit code" |  |
| D132 | not exercised |  |
| D133 | held: 4 cases of "an equal file sends nothing" | remitters-6 |
| D134 | held: 1 cases of "an equal payment stops a run" |  |
| D135 | not exercised |  |
| D136 | not exercised | inventory-45 |
| D137 | not exercised |  |
| D138 | not exercised |  |
| D139 | held: 23 cases of "batch list" |  |
| D140 | not exercised |  |
| D141 | not exercised |  |
| D142 | not exercised | factors-5, remitters-3 |
| D143 | not exercised |  |
| D144 | not exercised | remitters-12 |
| D145 | held: 2,933,975 cases of "ledger result" |  |
| D146 | held: 2,933,975 cases of "ledger result" |  |
| D147 | not exercised |  |
| D148 | not exercised |  |
| D149 | held: 2,933,975 cases of "ledger result" |  |
| D150 | held: 2,933,975 cases of "ledger result" |  |
| D151 | not exercised |  |
| D152 | held: 2,933,975 cases of "ledger result" |  |
| D153 | not exercised |  |
| D154 | not exercised | tellers-10 |
| D155 | not shown: needs a liar, a fork or a wrong state |  |
| D156 | held: 558 cases of "an unconfirmed receipt is unknown" |  |
| D157 | held: 8,340 cases of "confirmed" |  |
| D158 | not shown: needs a liar, a fork or a wrong state |  |
| D159 | held: 17,025 cases of "no state before a voter's receipt" |  |
| D160 | held: 5,567 cases of "attestation" |  |
| D161 | not shown: needs a liar, a fork or a wrong state |  |
| D162 | held: 5,698 cases of "no answer on one node's word" |  |
| D163 | held: 64,811 cases of "P3 confirmed state never goes back" |  |
| D164 | held: 14 cases of "learners prove balances under one fault" | ushers-2 |
| D165 | held: 70,505 cases of "ledger balance" |  |
| D166 | exercised a few times or in part, with no check of its own but true answers |  |
| D167 | not shown: needs a liar, a fork or a wrong state |  |
| D168 | held: 64,811 cases of "P3 confirmed state never goes back" |  |
| D169 | not shown: needs hundreds of learners, or full load on a calm host |  |
| D170 | exercised a few times or in part, with no check of its own but true answers |  |
| D171 | not shown: needs a liar, a fork or a wrong state |  |
| D172 | not shown: needs a liar, a fork or a wrong state |  |
| D173 | held: 79,873 cases of "in order" |  |
| D174 | not exercised | guards-4 |
| D175 | not exercised |  |
| D176 | not exercised |  |
| D177 | not exercised |  |
| D178 | not exercised |  |
| D179 | not exercised |  |
| D180 | not exercised |  |
| D181 | not exercised |  |
| D182 | not exercised |  |
| D183 | not exercised |  |
| D184 | not exercised |  |
| D185 | not exercised |  |
| D186 | not exercised | inventory-36 |
| D187 | not exercised | coopers-4 |
| D188 | not exercised |  |
| D189 | not exercised |  |
| D190 | not exercised |  |
| D191 | not exercised |  |
| D192 | not exercised |  |
| D193 | not exercised |  |
| D194 | not exercised |  |
| D195 | not exercised |  |
| D196 | not exercised |  |
| D197 | not exercised |  |
| D198 | not exercised |  |
| D199 | not exercised |  |
| D200 | not exercised |  |
| D201 | not exercised | remitters-9 |
| D202 | not exercised | remitters-1 |
| D203 | not exercised |  |
| D204 | not exercised |  |
| D205 | not exercised |  |
| D206 | not exercised |  |
| D207 | not exercised |  |
| D208 | not exercised |  |
| D209 | not exercised |  |
| D210 | not exercised |  |
| D211 | not exercised |  |
| D212 | not exercised |  |
| D213 | not exercised |  |
| D214 | not exercised |  |
| D215 | not exercised |  |
| D216 | not shown: needs hundreds of learners, or full load on a calm host |  |
| D217 | not exercised |  |
| D218 | not exercised |  |
| D219 | not exercised |  |
| D220 | not exercised |  |
| D221 | not exercised |  |
| D222 | not exercised |  |
| D223 | not exercised |  |
| D224 | not exercised |  |
| D225 | not shown: needs hundreds of learners, or full load on a calm host | K37 |
