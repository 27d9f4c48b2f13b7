package piece

import (
	"slices"
)

// A part's bytes lie in frames as they are, [SliceBytes] in each. They are cached and passed between nodes in chunks, each of which counts as a piece.
// So a reader who wants only a footer, or two columns, does not cost a whole part.

// ChunkBytes is the length of each of a part's chunks but the last.
const ChunkBytes = 16 * SliceBytes

// AppendPart adds the frames of a whole part, and passes the bytes of each to a function.
func (f Frames) AppendPart(part []byte, each func(slice []byte)) Frames {
	f = SpareFrames.Grow(f, int64(len(part)+(len(part)/SliceBytes+1)*frameHeaderLen))
	for slice := range slices.Chunk(part, SliceBytes) {
		f = f.Append(len(slice), func(dst []byte) []byte { return append(dst, slice...) })
		each(slice)
	}
	return f
}

// Chunks divides the frames of a whole part.
func (f Frames) Chunks() []Frames {
	return slices.Collect(slices.Chunk(f, ChunkBytes/SliceBytes*(frameHeaderLen+SliceBytes)))
}
