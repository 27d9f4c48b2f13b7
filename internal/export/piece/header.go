package piece

import "fmt"

// A client asks for a piece as frames of columns with one header, and learns from another that it has got them.
const (
	AcceptColumnsHeader = "Tidemark-Accept-Columns" // holds a [Progress]
	ColumnsHeader       = "Tidemark-Columns"        // holds a [Tag]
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

// Progress is how much of a run of frames a client has. The zero value is nothing of any.
type Progress struct {
	Bytes int64
	Of    Tag
}

func (p Progress) String() string {
	if p.Bytes == 0 {
		return "0"
	}
	return fmt.Sprint(p.Bytes, "/", p.Of)
}

// ParseProgress is the inverse of [Progress.String], for a run that is not complete.
func ParseProgress(text string) (p Progress, err error) {
	if text == p.String() {
		return p, nil
	}
	_, err = fmt.Sscanf(text, "%d/"+tagFormat, &p.Bytes, &p.Of.Bytes, &p.Of.Sum)
	if err != nil || p.Bytes < 0 || p.Bytes >= p.Of.Bytes || p.String() != text {
		return Progress{}, fmt.Errorf("%.100q is neither 0 nor a place in a piece's columns", text)
	}
	return p, nil
}
