package bulk

import (
	"crypto/sha256"

	"tally/internal/base/wire"
	"tally/verify"
)

// A chunk's ids are all made when it starts, so it must finish while they are young.
const (
	maxChunkLines = 4096
	maxChunkBytes = 16 << 20
	maxChunkWaves = 64
)

// eachChunk cuts the file into chunks: first the ones that earlier runs cut, then new ones.
// visit gets the most lines that a chunk may have, and says how many it took.
func eachChunk(all []line, earlier []chunk, visit func(place, start int, lines []line) (int, error)) error {
	for start, place := 0, 0; start < len(all); place++ {
		most := maxChunkLines
		if place < len(earlier) {
			most = earlier[place].Count
		}
		took, err := visit(place, start, all[start:min(start+most, len(all))])
		if err != nil {
			return err
		}
		start += took
	}
	return nil
}

// digest identifies the commands of a chunk, whatever the layout of their text.
func digest(lines []line) verify.Hash {
	sum := sha256.New()
	var w wire.Writer
	for _, l := range lines {
		w = l.command.Entry("").Append(w[:0])
		sum.Write(w)
	}
	return verify.Hash(sum.Sum(nil))
}

// cut says how many of the lines make a chunk.
func cut(lines []line, inOrder bool) int {
	order, size := newSchedule(), 0
	for i, l := range lines {
		order.add(movesOf(l, inOrder))
		if size += len(l.command.Data) + len(l.command.Attachment); size >= maxChunkBytes || order.last == maxChunkWaves {
			return i + 1
		}
	}
	return len(lines)
}
