# couriers-2: a relay whose port was closed stayed `slow` for good

**Found by** a model tester of the feed's newest fixes.

**How it showed.** A firewall closed a relay's port. It was `slow` after a restart, and 11 minutes later, and never `unreachable`.

**Cause.** A restart kept the penalty ([couriers-1](couriers-1.md)), and a call that failed at the penalty's end changed nothing.

**Fix.** That failed call makes it `unreachable`. So does its return from `away`. Until one of these it is still `slow`.

**Test.** `TestAPenaltyEndsForOneThatCannotBeCalled` in `internal/feed/roster`.

**Cost.** One more change of the roster.
