package input

import (
	"math"
	"strings"

	"github.com/quarrytide/tidemark/internal/base"
)

// ParseRange returns the bytes, from start up to end, that a Range header selects in a file.
// HTTP lets a server ignore a range that it dislikes and send the whole file, but download tools
// append that to what they have. So anything but one well-formed range is refused.
func ParseRange(header string, size int64) (start, end int64, err error) {
	unit, spec, _ := strings.Cut(header, "=")
	first, last, hasDash := strings.Cut(strings.TrimSpace(spec), "-")
	from, hasFrom := parseCount(first)
	to, hasTo := parseCount(last)
	switch {
	case !strings.EqualFold(unit, "bytes") || !hasDash:
		return 0, 0, malformedRange(header)
	case hasFrom && hasTo && from <= to:
	case hasFrom && last == "":
		to = math.MaxInt64
	case hasTo && first == "":
		from, to = size-min(to, size), math.MaxInt64
	default:
		return 0, 0, malformedRange(header)
	}
	// Tools take a 416 to mean "you have it all", so a file that is too long must not get one.
	if from == size {
		return 0, 0, base.Errorf(base.RangeNotSatisfiable, "the range starts at the end of this export, which has %d bytes", size)
	}
	if err := CheckOffset(from, size); err != nil {
		return 0, 0, err
	}
	return from, min(to, size-1) + 1, nil
}

func malformedRange(header string) error {
	return base.Errorf(base.BadRequest, "Range must be one of bytes=A-B, bytes=A- and bytes=-N, not %.100q", header)
}
