# The promises at bb36b006

A model that wrote none of Tally recorded clients under faults, at bb36b006 and 65561772. The ids are those of [promises-at-e0dc65d7](promises-at-e0dc65d7.md), and the verdicts are model-labelled.

Of 19 strict runs, 12 passed, with 532 faults. Five of those needed a `tally resume` that the recorder had not given before ([sheriffs-2](bugs/sheriffs-2.md)). Five runs ended unjudged in such a wait, in
[ledgerbook-5](bugs/ledgerbook-5.md) or on a starved disk. Two failed only on refusals that their liars and wrong clocks should cause. No judged record had a fork, a loss, a double payment or a wrong answer.

A second model made ten strict runs from a3f5a3e1 to 211efd00, with 713 faults, two upgrades from e0dc65d7 and two successors. All passed, one with such a resume. Its judge excuses history-1 at nodes that still run e0dc65d7.

| verdict | basis | promises |
|---|---|---|
| broken | By the known issue K22 at bb36b006. These runs did not show it. | D74 |
| broken | By the known issue factors-3 at bb36b006. These runs did not show it. | D139 |
| broken | By the known issue inventory-30 at bb36b006. These runs did not show it. | D50 |
| broken | By the known issue inventory-36 at bb36b006. These runs did not show it. | D186 |
| broken | By the known issue masons-3 at bb36b006. These runs did not show it. | D11 |
| broken | By the known issue remitters-3 at bb36b006. These runs did not show it. | D142 |
| broken | By the known issue remitters-9 at bb36b006. These runs did not show it. | D133 |
| broken | By the known issue tylers-1 at bb36b006. These runs did not show it. | D2 |
| broken | It held when no data was lost. The log can wait for `tally resume` if a notary or a voter also lost data, as the changelog says (seeds 4, 7, 9, 21, 26). | D103 |
| broken | assessors-1, after a fault that the fault model does not list. | D80, D168 |
| held | Judged by the recorder, as far as its load and faults reach. | B1, B2, B3, B4, B5, B6, B7, B8, B9, B11, B12, B14, B15, D1, D3, D4, D6, D8, D14, D15, D16, D17, D22, D23, D24, D25, D26, D27, D28, D29, D32, D33, D34, D35, D36, D38, D39, D40, D41, D42, D43, D44, D45, D46, D48, D49, D53, D57, D58, D65, D66, D67, D81, D83, D84, D85, D88, D89, D94, D96, D102, D104, D105, D107, D110, D111, D112, D113, D114, D122, D127, D129, D130, D131, D145, D149, D150, D152, D157, D159, D161, D163, D171, D173 |
| no record can show it | It needs a calm host, or more than requests and answers. | B13, D121, D174, D219, D222, D223, D224, D225 |
| not tried | No check of these runs judges it. | B10, D5, D7, D9, D10, D12, D13, D18, D19, D20, D21, D30, D31, D37, D47, D51, D52, D54, D55, D56, D59, D60, D61, D62, D63, D64, D68, D69, D70, D71, D72, D73, D75, D76, D77, D78, D79, D82, D86, D87, D90, D91, D92, D93, D95, D97, D98, D99, D100, D101, D106, D108, D109, D115, D116, D117, D118, D119, D120, D123, D124, D125, D126, D128, D132, D134, D135, D136, D137, D138, D140, D141, D143, D144, D146, D147, D148, D151, D153, D154, D155, D156, D158, D160, D162, D164, D165, D166, D167, D169, D170, D172, D175, D176, D177, D178, D179, D180, D181, D182, D183, D184, D185, D187, D188, D189, D190, D191, D192, D193, D194, D195, D196, D197, D198, D199, D200, D201, D202, D203, D204, D205, D206, D207, D208, D209, D210, D211, D212, D213, D214, D215, D216, D217, D218, D220, D221 |
