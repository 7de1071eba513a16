# millers-4: `issue bob+new` got a revoked owner's accounts

**Found by** a model tester, on 755a68b5, in 3 of 3 runs. The owner's only name, `bob+pay`, had joined by a token and was revoked by name. The root key then issued `bob+new` without `--same-holder`, and that spent the money.

**Cause, fix, test and cost** are those of [chamberlains-2](chamberlains-2.md), whose fixer had found the same hole: the folder knew nothing of enrolled names, and `issue` now asks the log's holders. The tester's script passes with that fix.
