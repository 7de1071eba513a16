//go:build !purego

package manysha

import (
	"crypto/fips140"

	"golang.org/x/sys/cpu"
)

// VBMI2 also leaves out the first processors with AVX-512, which lower their clock for it.
var haveLanes = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VL && cpu.X86.HasAVX512VBMI2 && !fips140.Enabled()

// advance hashes a block of each busy lane, of which there must be one, until some have done their total. It returns those, and sets their sums.
//
//go:noescape
func advance(done, body, total *[16]uint32, bodies, tails *[16]*byte, state *[8][16]uint32, sums *[16][32]byte) uint32

// hashNodes sets the sums of sixteen nodes of RFC 6962. It overwrites children and state.
//
//go:noescape
func hashNodes(children *[16][2][32]byte, state *[8][16]uint32, results *[16]*[32]byte)
