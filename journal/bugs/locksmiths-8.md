# locksmiths-8: a revoked key's payment is booked once its name has a new key

A model tester found it on real processes. A paused voter held the command across the revocation.

Open. It is what remains of [revoked-1](revoked-1.md), and has that expected failure.
