/**
 * Checks what nodes send, as spec/formats.md and spec/state-proofs.md specify. It uses no network, disk or clock.
 * Indexes, sizes and account numbers are unsigned 64-bit numbers in a {@code long}.
 */
package tally.verify;
