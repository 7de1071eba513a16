//go:build slow

package testkit

const runSlow = true
