//go:build !amd64 || purego

package manysha

const haveLanes = false

func advance(_, _, _ *[16]uint32, _, _ *[16]*byte, _ *[8][16]uint32, _ *[16][32]byte) uint32 {
	panic("manysha: this build has no lanes")
}

func hashNodes(_ *[16][2][32]byte, _ *[8][16]uint32, _ *[16]*[32]byte) {
	panic("manysha: this build has no lanes")
}
