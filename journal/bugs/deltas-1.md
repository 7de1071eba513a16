# deltas-1: damaged hashes of a snapshot could outlast every restart

**Found by** a model, from one failure of `TestNoDamageToADeltaGivesAWrongState` on busy cores.

**How it showed.** A node warned that a snapshot's saved hashes were unusable, went on saving deltas, and warned again at its next start. Its state was right, and each start hashed all rows.

**Cause.** The hashes are loaded in the background, and their failure set a flag of the folder's. The start then cleared that flag as it adopted the snapshot, if it came second.

**Fix.** The loaded state keeps the finding itself, until it has been saved whole.

**Test.** That test failed with a pause of a second before the adoption, and passes with it now. The pause is not kept.

**Cost.** None.
