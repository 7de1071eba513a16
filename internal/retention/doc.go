// Package retention saves a node's log to the archive, and decides what the node may delete.
package retention
