// Package diskfaults holds only tests: of whole clusters whose voters' storage calls fail.
package diskfaults
