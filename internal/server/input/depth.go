package input

import (
	"bytes"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// maxDepth is that of a json value in a condition's list, in a grant that is restored. The decoder recurses, and its own limit
// of 10,000 levels lets a body of 10 KB take megabytes of stack.
const maxDepth = schema.MaxJSONDepth + 9

// CheckDepth refuses JSON that is nested too deeply to be any request. It leaves all other faults to the decoder.
func CheckDepth(body []byte) error {
	for i, depth := 0, 0; i < len(body); i++ {
		switch body[i] {
		case '"':
			i = endOfString(body, i)
		case ']', '}':
			depth--
		case '[', '{':
			depth++
			if depth > maxDepth {
				return base.Errorf(base.BadRequest, "the body's arrays and objects are nested more than %d deep", maxDepth)
			}
		}
	}
	return nil
}

// endOfString returns the index of the quote that closes the one at open, or the body's length if none does.
func endOfString(body []byte, open int) int {
	for at := open; ; {
		next := bytes.IndexByte(body[at+1:], '"')
		if next < 0 {
			return len(body)
		}
		at += 1 + next
		backslashes := 0
		for body[at-1-backslashes] == '\\' {
			backslashes++
		}
		if backslashes%2 == 0 {
			return at
		}
	}
}
