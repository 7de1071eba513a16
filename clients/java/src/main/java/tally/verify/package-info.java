/**
 * Checks what nodes send, as docs/formats.md and docs/state-proofs.md specify. It uses no network, disk or clock.
 * Indexes, sizes and account numbers are unsigned 64-bit numbers in a {@code long}.
 */
package tally.verify;
