# core-1: a displaced process kept the seat's holder out

**Found by** a model tester of the core (agreement, links, marks and membership).

**How it showed.** The old host of a moved voter started its process again. When the true voter was then restarted, its peers sent everything to the displaced process, and one more fault stopped the log.

**Cause.** A link kept any address whose handshake named the credential, and both processes have that.

**Fix.** A link whose seat is heard, and has echoed nothing for 2.5 s, turns to the next address that a connected process of that seat claims (`links.seekHolders`). That needs no new message, and also covers a copy that is unproven and not displaced, which refusing links in the displaced process would not. For when neither process is proven, see [witness-2](witness-2.md). No alarm names the second process on its peers: a connection from a host that lost power looks the same for two minutes. The process itself raises `voter_displaced`.

**Test.** `TestASeatsHolderRejoinsBesideItsDisplacedProcess` in `internal/voter`.

**Cost.** The holder takes about 2.5 s longer to rejoin than with no second process.
