# executors-3: reading a damaged pack head raised no alarm

A model tester found it on real processes. The read rebuilt the head from its parts, which hid the damage.

Fixed. The fix belongs to [inventory-36](inventory-36.md).
