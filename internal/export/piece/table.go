package piece

import (
	"bufio"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/quarrytide/tidemark/internal/format/digest"
	"github.com/quarrytide/tidemark/internal/format/patch"
)

// A client asks for a batch of pieces with BatchParameter. The answer is a table, and then the frames of each of its entries.
// The table is text, with a line for each entry and then an empty line:
//
//	offset tag digest [shape]
//	offset tag #text-hash
const (
	BatchParameter = "pieces" // holds up to MaxBatch offsets in ascending order, with commas between them
	MaxBatch       = 64
)

// Entry describes one piece of a batch.
type Entry struct {
	Offset   int64
	Tag      Tag
	Digest   digest.Hash // is not sent if there is a text hash
	TextHash digest.Hash // zero if the node has none
	Shape    patch.Shape // zero unless the frames are a stack of patches
}

func (e Entry) appendLine(dst []byte) []byte {
	check := e.Digest.String()
	if e.TextHash != (digest.Hash{}) {
		check = "#" + e.TextHash.String()
	}
	dst = fmt.Appendf(dst, "%d %s %s", e.Offset, e.Tag, check)
	if e.Shape.Patched() {
		dst = fmt.Appendf(dst, " %s", e.Shape)
	}
	return append(dst, '\n')
}

// AppendTable appends the table of a batch.
func AppendTable(dst []byte, entries []Entry) []byte {
	for _, e := range entries {
		dst = e.appendLine(dst)
	}
	return append(dst, '\n')
}

// ReadTable is the inverse of [AppendTable].
func ReadTable(r *bufio.Reader) (entries []Entry, _ error) {
	for {
		line, err := r.ReadSlice('\n')
		switch {
		case err == io.EOF:
			return nil, io.ErrUnexpectedEOF
		case err != nil:
			return nil, err
		case len(line) == 1:
			return entries, nil
		}
		e, ok := parseEntry(string(line))
		if !ok || len(entries) == MaxBatch || len(entries) > 0 && e.Offset <= entries[len(entries)-1].Offset {
			return nil, fmt.Errorf("%.200q cannot be entry %d of a batch of pieces", line, len(entries)+1)
		}
		entries = append(entries, e)
	}
}

// parseEntry leaves a field that it cannot parse at zero, and so the entry does not give the same line again.
func parseEntry(line string) (e Entry, ok bool) {
	var fields [4]string
	copy(fields[:], strings.Fields(line))
	e.Offset, _ = strconv.ParseInt(fields[0], 10, 64)
	e.Tag, _ = ParseTag(fields[1])
	if hash, ok := strings.CutPrefix(fields[2], "#"); ok {
		e.TextHash = digest.Parse(hash)
	}
	e.Digest = digest.Parse(fields[2])
	if fields[3] != "" {
		e.Shape, _ = patch.ParseShape(fields[3])
	}
	return e, e.Offset >= 0 && e.Tag.Bytes > 0 && string(e.appendLine(nil)) == line
}
