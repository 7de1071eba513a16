//go:build !slow

package testkit

const runSlow = false
