package patch

import "fmt"

// A client asks for a piece as a stack with one header, and learns from another that it has got one.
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

// Progress is how much of a stack a client has. The zero value is nothing of any.
type Progress struct {
	Bytes int64
	Of    Shape
}

func (p Progress) String() string {
	if p.Bytes == 0 {
		return "0"
	}
	return fmt.Sprint(p.Bytes, "/", p.Of)
}

// ParseProgress is the inverse of [Progress.String], for a stack that is not complete.
func ParseProgress(text string) (p Progress, err error) {
	if text == p.String() {
		return p, nil
	}
	var shape string
	if _, err = fmt.Sscanf(text, "%d/%s", &p.Bytes, &shape); err == nil {
		p.Of, err = ParseShape(shape)
	}
	if err != nil || p.Bytes < 0 || p.Bytes >= p.Of.Total || p.String() != text {
		return Progress{}, fmt.Errorf("%.100q is neither 0 nor a place in a patched piece", text)
	}
	return p, nil
}
