// Package successor founds a new cluster on what is left of one that has lost two voters for good.
//
// There are three steps, all with the nodes stopped. [Fence] ends a surviving node's part in the old
// cluster and says what it holds. [Found] makes a genesis on all that the survivors and the archive can
// give together. [Join] gives a node that genesis, unless it might then take back something it has served.
// Each can be killed anywhere and run again.
//
// Nothing here can stop two lost voters that come back: the operator must keep them away.
package successor
