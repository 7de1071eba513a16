# reeves-4: a successor locked users out after an automatic renewal

A model tester found it on real processes. Its survivor had missed that renewal.

Fixed. The fix belongs to [sextons-6](sextons-6.md).
