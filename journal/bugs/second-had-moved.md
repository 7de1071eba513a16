# second-had-moved: references were refused beside a voter that had moved

- **Found by** a model that tested [the fixes of searches](../testing-searches.md). It was never released.
- **How it showed.** One voter moved, and another died before `tally move`, which needs all three. The two went on, but the one that clients could reach refused every referenced command.
- **Cause.** It asked for a second's search at the seat's listed address, though its voting link had found the new one.
- **Fix.** Questions about runs go to the address that the link dials.
- **Test.** `TestASecondIsAskedWhereItHasMoved`.
