"""Checks what nodes send, as spec/formats.md and spec/state-proofs.md specify. It uses no network, disk or clock."""
