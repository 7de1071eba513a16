# pursers-4: resuming a batch of large legs commands takes over a minute

Open: no fix was tried. It has the cause and the expected failure of [cashiers-6](cashiers-6.md).

- **Found by** a model tester of the fix of [cashiers-2](cashiers-2.md), which had caused it.
- **How it shows.** With 60 cycles of 10,000 legs, the resumed run took 83 s and read 1.8 GB, against 7.6 s and 48 MB before, on busy cores. No answer was wrong.
- **Cause.** A resumed batch now reads histories, and each holds the file's own commands whole.
- **Why that fix stays.** Without it, lines were paid twice.
