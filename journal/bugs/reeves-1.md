# reeves-1: `upgrade finish` passed beside a notary of the fifth release

A model tester found it on real processes. The plan skipped notaries. Such a one keeps no certificate, so a false resume lost a payment.

Fixed. The fix belongs to [sheriffs-7](sheriffs-7.md).
