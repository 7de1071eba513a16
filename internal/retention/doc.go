// Package retention saves a node's log to the archive, and decides what the node may delete.
//
// [Decide] is the only judge of a deletion of entries. It is pure, and is called on the node that would lose them:
//
//   - by the [Keeper], before it prunes the log or removes one that a snapshot has replaced;
//   - by the [Holder], when an operator asks whether a disk may go;
//   - by a restore, before it overwrites a log.
//
// Callers gather evidence just before they ask. Where a folder came from is no evidence.
package retention
