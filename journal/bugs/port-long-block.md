# port-long-block: a voter could store a block over the limit

- **Found by** a model's review of 43d5c995. It was never released.
- **How it showed.** A voter lacked one batch while over 256 MiB piled up behind it. When the batch came, it stored one block of 270 MB, which no backup or peer could read.
- **Cause.** Work on the peak rate had doubled the bound of the uncertified chain, to the limit of a block itself. The chain passes that bound by one slot, and may be certified whole.
- **Fix.** The bound is half of `verify.MaxBlock`, and is now written so. A slot holds at most three voters' backlogs.
- **Test.** `TestAVoterThatCatchesUpMakesNoBlockOverTheLimit`.
