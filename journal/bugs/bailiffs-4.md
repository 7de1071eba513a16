# bailiffs-4: two upgraded voters stalled beside an old third

A model tester found it on real processes. The port of a fix had deleted the rule by which they went on.

Fixed. The fix belongs to [dials-4](dials-4.md).
