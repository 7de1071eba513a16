# listed-1: a client takes a node's replaced key

Open. It is what remains of [K21](K21.md).

- **Found by** the model that ported [the list of keys](../listed-keys.md), by reading.
- **How it shows.** The voters refuse a's old key after its renewal, and a client's check of a server accepts it. Its thief could read the commands sent there, and forge no receipt.
- **Cause.** A client has no log. It asks for no row of a root's certificate, and the proof of a row does not show that it is the newest.
- **Why it stays.** Asking another node costs every new process a further connection, and a thief who can take a node's address can block that. Revoking the serial number cannot serve, since an online renewal keeps it. Neither was built.
- **Test.** `TestAClientTakesNoReplacedKeyForANode` in `internal/node/enrolment` is expected to fail.
