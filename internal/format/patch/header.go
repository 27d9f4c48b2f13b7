package patch

import "fmt"

// A client asks for a piece as a stack with AcceptHeader. An answer that holds a stack has ShapeHeader.
const (
	AcceptHeader = "Tidemark-Accept-Patches" // holds a [Progress]
	ShapeHeader  = "Tidemark-Patched"        // holds a [Shape]
)

const shapeFormat = "%d-%d-%08x"

func (s Shape) String() string { return fmt.Sprintf(shapeFormat, s.Base, s.Total, s.Sum) }

// ParseShape is the inverse of [Shape.String], for a stack that has patches.
func ParseShape(text string) (s Shape, err error) {
	if _, err := fmt.Sscanf(text, shapeFormat, &s.Base, &s.Total, &s.Sum); err != nil || s.Base < 0 || !s.Patched() || s.String() != text {
		return Shape{}, fmt.Errorf("%.100q is not the shape of a patched piece", text)
	}
	return s, nil
}

// Progress is how much of a stack a client has. The zero value means that it has none of any stack.
type Progress struct {
	Bytes int64
	Of    Shape
}

func (p Progress) String() string { return FormatPlace(p.Bytes, p.Of) }

// ParseProgress is the inverse of [Progress.String], for a stack that is not complete.
func ParseProgress(text string) (Progress, error) {
	bytes, of, ok := ParsePlace(text, ParseShape, func(s Shape) int64 { return s.Total })
	if !ok {
		return Progress{}, fmt.Errorf("%.100q is neither 0 nor a place in a patched piece", text)
	}
	return Progress{bytes, of}, nil
}

// FormatPlace writes how much a client has of a body, for a header: "0", or "BYTES/BODY", where BODY identifies the body.
func FormatPlace(bytes int64, body fmt.Stringer) string {
	if bytes == 0 {
		return "0"
	}
	return fmt.Sprint(bytes, "/", body)
}

// ParsePlace is the inverse of [FormatPlace]. It refuses a place at or past the body's length.
func ParsePlace[Body fmt.Stringer](text string, parse func(string) (Body, error), length func(Body) int64) (bytes int64, body Body, ok bool) {
	if text == "0" {
		return 0, body, true
	}
	var name string
	_, err := fmt.Sscanf(text, "%d/%s", &bytes, &name)
	if err == nil {
		body, err = parse(name)
	}
	return bytes, body, err == nil && bytes > 0 && bytes < length(body) && FormatPlace(bytes, body) == text
}
