# cut-last-reference: a file that was cut inside its last reference paid that bill twice

- **Found by** a model tester, at 02f908de (known-1, cures-1).
- **How it showed.** With `--total`, a file that ended `INV-10` was paid, and then the whole file, which ended `INV-1042`.
- **Cause.** A cut was suspected only if the reference was shorter than all those above it. The typist's test excused the rest.
- **Fix.** A last row needs its line end if it ends in a reference, or in a reference and a comma, which may be the reference's own. The test excuses nothing.
- **Tests.** `TestALastRowNeedsItsLineEndOnlyIfACutCouldChangeItUnnoticed` and `TestACarelessTypistsFileIsRefusedOrPaysWhatWasMeant`.
