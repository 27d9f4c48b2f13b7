package piece

import (
	"fmt"

	"github.com/quarrytide/tidemark/internal/format/patch"
)

// A client asks for a piece as frames of columns with AcceptColumnsHeader. An answer that holds such frames has ColumnsHeader.
const (
	AcceptColumnsHeader = "Tidemark-Accept-Columns" // holds a [Progress]
	ColumnsHeader       = "Tidemark-Columns"        // holds a [Tag]
	ColumnsEndHeader    = "Tidemark-Columns-End"    // the byte at which resumed frames are to stop
)

const tagFormat = "%d-%08x"

func (t Tag) String() string { return fmt.Sprintf(tagFormat, t.Bytes, t.Sum) }

// ParseTag is the inverse of [Tag.String].
func ParseTag(text string) (t Tag, err error) {
	if _, err := fmt.Sscanf(text, tagFormat, &t.Bytes, &t.Sum); err != nil || t.Bytes <= 0 || t.String() != text {
		return Tag{}, fmt.Errorf("%.100q is not the tag of a piece's columns", text)
	}
	return t, nil
}

// Progress is how much of a run of frames a client has. The zero value means that it has none of any run.
type Progress struct {
	Bytes int64
	Of    Tag
}

func (p Progress) String() string { return patch.FormatPlace(p.Bytes, p.Of) }

// ParseProgress is the inverse of [Progress.String], for a run that is not complete.
func ParseProgress(text string) (Progress, error) {
	bytes, of, ok := patch.ParsePlace(text, ParseTag, func(t Tag) int64 { return t.Bytes })
	if !ok {
		return Progress{}, fmt.Errorf("%.100q is neither 0 nor a place in a piece's columns", text)
	}
	return Progress{bytes, of}, nil
}
