// Package surface tests what a release shows the world: the public packages' API, and what the binary links.
package surface
