# The promises at 40ff5f44

A model that wrote none of Tally recorded clients under faults, at 40ff5f44. The ids are those of [promises-at-e0dc65d7](promises-at-e0dc65d7.md), and the verdicts are model-labelled.

Of 31 strict runs, 20 passed, with 520 faults. Nine failed because the log waited for `tally resume`, ten times in all, each after a power cut in which a notary also lost its data ([sheriffs-2](bugs/sheriffs-2.md)).
One of those also failed because the recorder gave a successor no `--read-in`. In two more the log stood for minutes, while three clusters shared three cores and voters' calls to their notaries timed out.
One of the two was stopped unjudged. Their seeds passed in slightly shorter runs, once the cores were free. The 30 judged records have 452,689 receipts and 649,738 reads, and no fork, loss, double payment or wrong answer.

The recorder was taught version 5 of the ledger, `--repeats`, today's change of notary, and the upgrade from e0dc65d7. It now also demands one verified index across all kinds of answer.
It excuses history-1 only at nodes that still run e0dc65d7. It gives the resume that sheriffs-2 needs, so that the rest is judged, and fails the run for it. Its judge caught all 35 spoiled copies of one record.

The load was a few hundred commands a second, with five learners. No node lied, had a wrong clock or went back to a memory snapshot. "Held" means only that no check found a counterexample, and a check may cover only part of its promise.
Promises of an upgrade were tried from e0dc65d7. What other testers found at this commit is not counted here.

| verdict | basis | promises |
|---|---|---|
| broken | It held when no data was lost. The log waits for `tally resume` if a notary also lost its data, as the changelog says (seeds 4, 5, 10, 13, 15, 18). | D103 |
| broken | By the known issue inventory-28 at 40ff5f44. These runs did not show it. | D2 |
| broken | By the known issue locksmiths-3 at 40ff5f44. These runs did not show it. | D3 |
| broken | By the known issue ledgerbook-5 at 40ff5f44. These runs did not show it. | D5 |
| broken | By the known issue inventory-30 at 40ff5f44. These runs did not show it. | D50 |
| broken | By the known issue K22 at 40ff5f44. These runs did not show it. | D74 |
| broken | By the known issue inventory-38 at 40ff5f44. These runs did not show it. | D82 |
| broken | By the known issue wardens-1 at 40ff5f44. These runs did not show it. | D99 |
| broken | By the known issue weighers-2 at 40ff5f44. These runs did not show it. | D142 |
| broken | By the known issue inventory-48 at 40ff5f44. These runs did not show it. | D164 |
| broken | By the known issue inventory-36 at 40ff5f44. These runs did not show it. | D186 |
| held | Judged by the recorder, as far as its load and faults reach. | B1, B2, B3, B4, B5, B6, B7, B8, B9, B11, B12, B14, B15, D1, D4, D6, D7, D8, D10, D11, D12, D14, D15, D16, D17, D18, D19, D20, D22, D23, D25, D26, D27, D28, D29, D31, D32, D33, D34, D35, D36, D38, D39, D40, D41, D42, D43, D44, D45, D46, D47, D48, D49, D53, D55, D57, D58, D59, D60, D62, D66, D67, D68, D75, D77, D81, D83, D84, D85, D87, D88, D89, D94, D96, D102, D104, D105, D107, D108, D110, D111, D112, D113, D114, D118, D122, D127, D129, D130, D131, D133, D139, D145, D149, D150, D152, D156, D157, D159, D160, D163, D173, D193, D194, D198 |
| held | A script tried one or a few cases of each on real processes, with no random faults. | D9, D21, D30, D37, D51, D52, D54, D56, D61, D63, D64, D72, D73, D76, D78, D86, D90, D91, D92, D93, D95, D97, D101, D109, D115, D116, D117, D119, D120, D123, D124, D125, D126, D128, D132, D134, D135, D136, D137, D140, D141, D143, D144, D146, D148, D151, D153, D154, D162, D165, D166, D170, D176, D177, D178, D184, D195, D196, D197, D199, D200, D204, D205, D206, D207, D208, D209, D210, D211, D213, D214, D215, D217, D220, D221 |
| no record can show it | It needs a calm host, or more than requests and answers. | B13, D121, D169, D174, D219, D222, D223, D224, D225 |
| not tried | No check of these runs judges it. | B10, D13, D24, D65, D69, D70, D71, D79, D80, D98, D100, D106, D138, D147, D155, D158, D161, D167, D168, D171, D172, D175, D179, D180, D181, D182, D183, D185, D187, D188, D189, D190, D191, D192, D201, D202, D203, D212, D216, D218 |
