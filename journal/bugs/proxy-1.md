# proxy-1: tails that a proxy has forgotten keep their room

Open: they hold memory, and over HTTP/1.1 can keep their name from new tails. No answer is wrong.

- **Found by** a model developer, as what was left of [branches-3](branches-3.md).
- **How it shows.** A proxy goes on taking a tail's bytes after its reader has gone. Over HTTP/2 the node closes it only once its name is over its share, and over HTTP/1.1 never.
- **Cause.** A reader over HTTP/1.1 sends nothing after its request, so a live one and a forgotten one are the same to the node. Over HTTP/2 a forgotten one is the same as one that has just paused.
- **Why it stays.** No fix was tried. Any rule that ends such a tail also ends live ones, which was [clients-5](clients-5.md).
- **Test.** `TestATailOverHTTP1ThatAProxyHasForgottenMakesRoom`, which is expected to fail.
