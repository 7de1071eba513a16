# tellers-6: two stray quotes dropped rows

**Found by** a model tester, on real processes of e0dc65d7.

**How it showed.** Ditto marks or inch marks joined rows into one memo. The run said that all was done, with exit code 0.

**Cause.** `joinsRows` looked only from the third column on, and only for two whole numbers side by side in a cell's last line.

**Fix.** `countRows` reads the record again with those quotes as text, and refuses it if two of its lines are like rows.

**Test.** `TestStrayQuotesDropNoRow` fails on e0dc65d7.

**Cost.** A quoted memo with a line that has numbers in the columns of accounts and amounts is refused.
