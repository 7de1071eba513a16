// Package doctest runs the commands that the README and the runbooks show, as their reader would.
//
// A block fenced as sh is run. One fenced as bash is only shown, which is for the likes of the test command itself.
package doctest
