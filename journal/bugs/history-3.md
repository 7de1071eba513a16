# history-3: in an upgrade, honest voters made a history fail verification

**Found by** a model tester, on real processes of e0dc65d7.

**How it showed.** With one voter on 9981875a and one stopped, a page with an expired hold and another name's legs exited 6.

**Cause.** The claim that two voters must share left out expiries, which only the newer voter proves.

**Fix.** The claim lists every hidden movement. Proved expiries only decide whether voters are asked.

**Test.** `TestVotersAgreeOnAPageThoughOnlyOneProvesItsExpiry` fails on e0dc65d7.

**Cost.** None.
