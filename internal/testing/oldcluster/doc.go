// Package oldcluster holds only tests: of real clusters that have pruned their logs into an archive.
package oldcluster
