# given-up-packs-block-the-archive: a successor archived nothing after unsealed packs were given up

- **Found by** a model tester of the fixes to `successor found` (t-gap-1).
- **How it showed.** `found` refused with `no seal past index N`, and the tester gave the range up, as `docs/successor.md` said. The successor ran, but raised `archive_failing` and archived nothing more. No entry was lost. It showed in 2 runs of 2.
- **Cause.** The given-up packs were still where the successor's belong. No node replaces an archived object, and rightly so, since it may be the last copy. The page told the operator to move only a damaged seal.
- **Fix.** The refusal and the page say to move away every seal and pack that reaches past the successor's log. With that step the successor archived its log, and the audit was sound.
- **Test.** `TestFoundReadsTheArchiveAsItIsNowAndNamesPacksThatLackTheirSeals` checks the refusal's words.
