"""Checks what nodes send, as docs/formats.md and docs/state-proofs.md specify. It uses no network, disk or clock."""
