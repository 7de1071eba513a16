# connectors-2: a post that had paid was reported as refused

- **Found by** a model tester.
- **How it showed.** A post with no reference was sent again after a crash. It got `no_hold`, as a post of a lapsed hold does, so a program might pay the order again.
- **Cause.** The members' clients demanded a reference only of commands that could take effect twice. A post cannot, but without a reference nothing tells that it has paid.
- **Fix.** They also demand one of a post, a `settle` and an open with an amount. The manual's examples have one. A void moves no money, and needs none.
- **Test.** `TestACommandThatCouldNeverBeBookedIsNotSent` and `TestACommandEndsAsAPaymentDoes` in `clients/conformance`.
