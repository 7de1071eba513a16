# fourth-3: one request that was too large closed the same name's paused tails

- **Found by** a model tester of the round's last fixes.
- **How it showed.** An HTTP/2 tail whose reader had paused for 52 s ended with an error when its name sent a request of over 4 MiB.
- **Cause.** Since the fix of [clients-5](clients-5.md), the gate closed silent connections before any refusal, even one that more room would not avoid.
- **Fix.** `slowDown` in `internal/api/gate` closes them only if the refusal is for lack of room.
- **Test.** `TestOnlyALackOfRoomClosesSilentConnections`.
- **Cost.** None known.
