# What reviewing the verifier found

Everything trusts `verify`, so it was read line by line against rules R8 and R11, and each check that
accepts got a test of its near misses. Proofs are compared with `sumdb/tlog` on every leaf and prefix of
every tree up to 40 leaves, and every single bit of a certificate and a handover is flipped in turn.

| Found by | Problem | Fix |
|---|---|---|
| reading | An `Entry` with both a digest and attachment bytes was hashed by the digest. A lying node could put false bytes beside a true digest. | Bytes count wherever there are any, and `Check` refuses the pair. |
| reading | `Leaf` wrote the submitter's length modulo 256. A name 256 bytes too long could swallow the start of a command and share a true entry's leaf, for a caller that skipped `Check`. | The length saturates at 255, which no true entry has. |
| reading | A successor's base could be certified by an epoch that had ended before it. | `Genesis.Check` bounds it. |
| reading | A handover that was known already was compared by membership and index, and not by root. Retired keys could lead a catch-up across it on other entries. | The root must match too. |
| reading | A seat's address could be invalid UTF-8, which JSON alters, so a saved handover would stop verifying. | Refused. |
| reading | `Slice` and `Offset` panicked on the zero `Run`. | They take it as empty. |
| a test | A stream that ended just after a frame's header read as a clean end. | It is `ErrUnexpectedEOF`. |

Fuzzing each decoder for 15 to 20 seconds found nothing more.

## Left as it is

- **Reuse of an identity or an older key is not refused by the verifier.** The voters refuse it.
  If they ever certified such a change, a verifier that refused it would stop every learner for good,
  and would not undo the change.
- **`Trust.Extend` takes an old epoch's blocks on their signatures,** even when it knows later handovers.
  It refuses them at the next handover at the latest. Closing that gap takes a consistency proof for every
  block of a catch-up, and matters only if two retired keys are stolen, which is outside the fault model.
  Receipts do get the strict rule.
