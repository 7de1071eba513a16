# A verdict for each promise, at e0dc65d7

A model tester wrote this, and its verdicts are model-labelled. The ids are those of the round's list of promises, which is kept outside the project.
The record is that of an independent recorder, with three further faults:

- **Wrong clocks.** One voter and every notary run from an hour behind to nine days ahead, with steps. The program is unchanged.
- **Torn writes.** A power cut keeps a random part of the unsynced 512-byte sectors.
- **Lossy links.** 12 ms each way and 1% loss for voters, learners and clients. Some packets are repeated, and some UDP packets reordered or spoilt.

The judge caught all 35 ways in which `-doctor` spoiled the first record.

| run | the judge's last line |
|---|---|
| rounds, ext4, commands and batches, retention | PASS: 38 faults, 70274 entries, 11 epochs, 43137 receipts, 54504 answered reads, 3932 certificates |
| rounds, wrong clocks, torn writes, `resume --without` | FAIL (GC served under one fault 40, served under one fault 99): 49 faults, 35059 entries, 9 epochs, 23223 receipts, 34364 answered reads, 2839 certificates |
| rounds, lossy links, torn writes | FAIL (GC served under one fault 16, crashes and recovery 10, learners prove balances under one fault 2, served under one fault 47): 9 faults, 127634 entries, 5 epochs, 58462 receipts, 38867 answered reads, 9704 certificates |
| random, lossy links, torn writes | FAIL (crashes and recovery 8, dated when sent 1): 67 faults, 76480 entries, 6 epochs, 14413 receipts, 19120 answered reads, 4028 certificates |
| blackouts, XFS, wrong clocks, torn writes, commands | PASS: 34 faults, 63159 entries, 20 epochs, 45965 receipts, 44264 answered reads, 3257 certificates |
| random, with damage, failing and full disks, twins, false archive objects | PASS: 120 faults, 51845 entries, 15 epochs, 44159 receipts, 44737 answered reads, 6938 certificates |
| a successor | PASS: 1 faults, 20231 entries, 5 epochs, 17386 receipts, 27907 answered reads, 5400 certificates |
| the fourth again, with the cores to itself | PASS: 74 faults, 45102 entries, 13 epochs, 33474 receipts, 29582 answered reads, 7527 certificates |

No run lost a receipt, forked, or showed a false entry, result or balance.

**The late answers.** Three runs failed on calls and recoveries that came late, and one of them also on one entry's date. Each shared its three cores with other clusters of mine. The fourth passed when it ran again alone, and so did another run with wrong clocks. The second and third were not repeated, so starvation is the likely cause there, and not a proved one.

"Held" means only that the record has no counterexample. Promises that share a check share its count. The last column names bugs that break the promise outside the record. Those in bold are new, and have scripts here. The others were known before, and were not run again.

| promise | in the record | broken elsewhere by |
|---|---|---|
| B1 | held, 280,219 cases; durability shows only where a power cut hit |  |
| B2 | held, 280,219 cases |  |
| B3 | held, 280,219 cases | world-1, forks-7 |
| B4 | held, 6,879,293 cases |  |
| B5 | held, 6,879,293 cases |  |
| B6 | held, 7,093,371 cases |  |
| B7 | held, 91,213 cases | inventory-47, history-1 |
| B8 | held, 114,090 cases |  |
| B9 | held, 6,413,333 cases |  |
| B10 | **not shown here**: needs hundreds of learners, or full load on a calm host |  |
| B11 | held, 9 cases | **electors-1** |
| B12 | held, 6,879,293 cases | **electors-3**, forks-1, forks-4 |
| B13 | **not shown here**: needs hundreds of learners, or full load on a calm host | K37 |
| B14 | held, 4 cases; but see the late answers | forks-8, dials-4, sim-1 |
| B15 | held, 112,242 cases |  |
| D1 | held, 280,219 cases |  |
| D2 | held, 6,879,293 cases | **electors-3**, forks-1 to forks-4, guards-1 |
| D3 | held, 9 cases | **electors-1**, history-2, forks-12, forks-13 |
| D4 | held, 42 cases; but see the late answers | **electors-5**, guards-2, world-2 |
| D5 | not exercised | guards-2, ledgerbook-5 |
| D6 | held, 31 cases; judged only for true answers |  |
| D7 | held, 3 cases; true words only | forks-8 |
| D8 | held, 280,219 cases | forks-13 |
| D9 | not exercised |  |
| D10 | held, 22,645 cases | forks-2 |
| D11 | held, 22,645 cases | forks-5, drills-3 |
| D12 | held, 22,645 cases | forks-5 |
| D13 | not exercised |  |
| D14 | held, 11 cases | **electors-1** |
| D15 | held in the few swaps, moves and changes of notary that were drawn |  |
| D16 | held, 114,090 cases | **electors-3**, guards-5 |
| D17 | exercised, with no check of its own but true answers |  |
| D18 | held in the few swaps, moves and changes of notary that were drawn | **electors-5** |
| D19 | not exercised |  |
| D20 | not exercised |  |
| D21 | not exercised |  |
| D22 | held, 42 cases; but see the late answers |  |
| D23 | held, 91,213 cases |  |
| D24 | not exercised | forks-6 |
| D25 | held, 313,092 cases |  |
| D26 | held, 313,092 cases |  |
| D27 | held, 755 cases |  |
| D28 | held, 10,459 cases |  |
| D29 | held, 21,548 cases |  |
| D30 | held, 91,894 cases |  |
| D31 | **broken** by answers-1, 110 times; otherwise held | answers-1 |
| D32 | **broken** by answers-1, 110 times; otherwise held | answers-1 |
| D33 | held, 93,448 cases |  |
| D34 | held, 280,219 cases |  |
| D35 | held, 48 cases | history-3 |
| D36 | held, 48 cases |  |
| D37 | held, 6,593,579 cases |  |
| D38 | held, 558,393 cases |  |
| D39 | held, 25,045 cases |  |
| D40 | held, 20,045 cases |  |
| D41 | held, 7,116 cases |  |
| D42 | held, 119,397 cases |  |
| D43 | held, 23,627 cases |  |
| D44 | held, 7,093,371 cases | liars-6 |
| D45 | held, 47,441 cases | liars-1 |
| D46 | held, 4,619 cases | liars-2 |
| D47 | held, 16 cases; but see the late answers | history-4, liars-3, liars-4 |
| D48 | held, 1,142 cases |  |
| D49 | held, 7,083,363 cases |  |
| D50 | held, 5,894 cases | inventory-30 |
| D51 | held, 7,083,363 cases |  |
| D52 | held, 16,453 cases |  |
| D53 | held, 1,296 cases |  |
| D54 | held, 165 cases | liars-2 |
| D55 | held, 56 cases; true copies only |  |
| D56 | held, 11 cases |  |
| D57 | held, 280,219 cases | world-1 |
| D58 | held, 6,879,293 cases | strain-1 |
| D59 | held in the one run with failing, full and emptied disks | strain-2, strain-3 |
| D60 | held in the one run with failing, full and emptied disks |  |
| D61 | held, 6,879,293 cases | copies-1 |
| D62 | held, 6,879,293 cases |  |
| D63 | not exercised |  |
| D64 | not exercised |  |
| D65 | **no record of honest nodes can show it**: needs a liar, a fork or a wrong state |  |
| D66 | held, 42 cases; but see the late answers |  |
| D67 | held, 119,397 cases |  |
| D68 | not exercised |  |
| D69 | **not shown here**: needs hundreds of learners, or full load on a calm host |  |
| D70 | **not shown here**: needs hundreds of learners, or full load on a calm host |  |
| D71 | **no record of honest nodes can show it**: needs a liar, a fork or a wrong state |  |
| D72 | held, 119,569 cases |  |
| D73 | held, 119,569 cases | guards-4 |
| D74 | held, 1,009 cases | **electors-5**, K22, revoked-1, revoked-2 |
| D75 | not exercised |  |
| D76 | not exercised | **electors-1**, **electors-2** |
| D77 | held, 17 cases |  |
| D78 | held, 42 cases; but see the late answers |  |
| D79 | held for wrong clocks on one voter and all notaries; no bit was flipped |  |
| D80 | **no record of honest nodes can show it**: needs a liar, a fork or a wrong state |  |
| D81 | held, 296,509 cases, but for one entry dated 1,125 ms early in a starved run |  |
| D82 | held, 7,083,363 cases |  |
| D83 | held, 4,619 cases |  |
| D84 | held, 5,894 cases | liars-5 |
| D85 | held, 16 cases |  |
| D86 | not exercised | K15 |
| D87 | held, 47,441 cases | liars-1 |
| D88 | held, 45 cases |  |
| D89 | held, 1,296 cases | history-3 |
| D90 | held, 189 cases |  |
| D91 | not exercised |  |
| D92 | held, 23,627 cases; their pace is not timed |  |
| D93 | held, 23,627 cases; their pace is not timed |  |
| D94 | held, 38,435 cases |  |
| D95 | held, 6,879,293 cases |  |
| D96 | held, 12,001 cases |  |
| D97 | not exercised |  |
| D98 | **no record of requests can show it**: it is about disks, memory, sockets or a library |  |
| D99 | not exercised |  |
| D100 | not exercised | liars-6 |
| D101 | not exercised |  |
| D102 | held, 8 cases |  |
| D103 | held, 31 cases | **electors-5**, guards-2, forks-10, forks-11, world-3 |
| D104 | held, 472 cases |  |
| D105 | not exercised | public-96 |
| D106 | **not shown here**: needs snapshots of memory |  |
| D107 | not exercised | **electors-3** |
| D108 | held, 4 cases; but see the late answers | public-95 |
| D109 | **no record of requests can show it**: it is about disks, memory, sockets or a library |  |
| D110 | held, 39 cases | **electors-2**, forks-16 |
| D111 | not exercised |  |
| D112 | held in the few swaps, moves and changes of notary that were drawn | forks-8 |
| D113 | held in the few swaps, moves and changes of notary that were drawn | forks-9, forks-15 |
| D114 | held, 3 cases | forks-14 |
| D115 | not exercised |  |
| D116 | not exercised | guards-1 |
| D117 | not exercised | history-2, forks-11, forks-17 |
| D118 | not exercised | forks-9 |
| D119 | not exercised | forks-3 |
| D120 | not exercised |  |
| D121 | **no record of requests can show it**: it is about disks, memory, sockets or a library | guards-6 |
| D122 | held in the few swaps, moves and changes of notary that were drawn | **electors-5** |
| D123 | held, 3 cases; true words only |  |
| D124 | not exercised |  |
| D125 | not exercised | **electors-5** |
| D126 | held, 16,453 cases |  |
| D127 | held, 16,453 cases |  |
| D128 | held, 16,453 cases |  |
| D129 | held, 16,453 cases | tellers-1 |
| D130 | held, 8 cases |  |
| D131 | held, 196 cases |  |
| D132 | not exercised |  |
| D133 | held, 7 cases |  |
| D134 | held, 4 cases |  |
| D135 | not exercised | payments-2 |
| D136 | not exercised | tellers-2 |
| D137 | not exercised | payments-1 |
| D138 | not exercised |  |
| D139 | held, 48 cases | tellers-3 |
| D140 | not exercised |  |
| D141 | not exercised |  |
| D142 | not exercised | inventory-5, tellers-5, tellers-6 |
| D143 | not exercised | tellers-7 |
| D144 | not exercised |  |
| D145 | held, 16,453 cases |  |
| D146 | held, 7,083,363 cases |  |
| D147 | not exercised |  |
| D148 | not exercised |  |
| D149 | held, 7,083,363 cases |  |
| D150 | held, 7,083,363 cases |  |
| D151 | not exercised |  |
| D152 | held, 7,083,363 cases |  |
| D153 | not exercised |  |
| D154 | not exercised |  |
| D155 | **no record of honest nodes can show it**: needs a liar, a fork or a wrong state |  |
| D156 | held, 878 cases |  |
| D157 | held, 40,313 cases |  |
| D158 | **no record of honest nodes can show it**: needs a liar, a fork or a wrong state |  |
| D159 | held, 38,327 cases |  |
| D160 | held, 10,085 cases |  |
| D161 | **no record of honest nodes can show it**: needs a liar, a fork or a wrong state | liars-5 |
| D162 | held, 10,914 cases |  |
| D163 | **broken** by history-1, 4,567 times; otherwise held | history-1 |
| D164 | exercised, with no check of its own but true answers |  |
| D165 | held, 119,397 cases |  |
| D166 | exercised, with no check of its own but true answers | history-3, history-4 |
| D167 | **no record of honest nodes can show it**: needs a liar, a fork or a wrong state |  |
| D168 | **broken** by history-1, 4,567 times; otherwise held | history-1 |
| D169 | **not shown here**: needs hundreds of learners, or full load on a calm host |  |
| D170 | not exercised |  |
| D171 | **no record of honest nodes can show it**: needs a liar, a fork or a wrong state |  |
| D172 | **no record of honest nodes can show it**: needs a liar, a fork or a wrong state |  |
| D173 | held, 178,659 cases |  |
| D174 | **no record of requests can show it**: it is about disks, memory, sockets or a library | guards-4 |
| D175 | not exercised |  |
| D176 | **no record of requests can show it**: it is about disks, memory, sockets or a library | copies-1, review-4 |
| D177 | not exercised | public-100, review-2 |
| D178 | not exercised |  |
| D179 | **no record of requests can show it**: it is about disks, memory, sockets or a library |  |
| D180 | not exercised |  |
| D181 | not exercised | drills-2, drills-6 |
| D182 | not exercised |  |
| D183 | **no record of requests can show it**: it is about disks, memory, sockets or a library |  |
| D184 | **no record of requests can show it**: it is about disks, memory, sockets or a library |  |
| D185 | not exercised |  |
| D186 | not exercised | inventory-36 |
| D187 | not exercised |  |
| D188 | not exercised | drills-5 |
| D189 | not exercised |  |
| D190 | not exercised |  |
| D191 | not exercised |  |
| D192 | not exercised |  |
| D193 | not exercised |  |
| D194 | held, 22,645 cases |  |
| D195 | not exercised |  |
| D196 | not exercised |  |
| D197 | not exercised |  |
| D198 | not exercised |  |
| D199 | not exercised |  |
| D200 | not exercised |  |
| D201 | not exercised |  |
| D202 | not exercised |  |
| D203 | not exercised |  |
| D204 | not exercised |  |
| D205 | not exercised |  |
| D206 | not exercised | liars-5 |
| D207 | not exercised |  |
| D208 | not exercised |  |
| D209 | not exercised |  |
| D210 | not exercised | answers-3 |
| D211 | not exercised |  |
| D212 | not exercised |  |
| D213 | not exercised |  |
| D214 | not exercised |  |
| D215 | not exercised |  |
| D216 | **not shown here**: needs hundreds of learners, or full load on a calm host |  |
| D217 | not exercised | guards-3 |
| D218 | not exercised |  |
| D219 | **no record of requests can show it**: it is about disks, memory, sockets or a library |  |
| D220 | not exercised |  |
| D221 | **no record of requests can show it**: it is about disks, memory, sockets or a library |  |
| D222 | **no record of requests can show it**: it is about disks, memory, sockets or a library |  |
| D223 | not exercised |  |
| D224 | **no record of requests can show it**: it is about disks, memory, sockets or a library |  |
| D225 | **not shown here**: needs hundreds of learners, or full load on a calm host |  |
