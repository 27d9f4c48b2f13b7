package purge

import (
	"encoding/base64"
	"strconv"
	"strings"

	"github.com/quarrytide/tidemark/internal/base"
)

// A node cannot tell for how long a step has been held up, so the cutoff must come with it. The first step
// therefore only gives the client a cutoff, and every step that deletes was sent after that was taken.

// CutoffsSince is the version from which a cursor has a cutoff. Until then, each step takes its own as it begins.
const CutoffsSince base.Version = 7

// Cursor is where a purge goes on. Its key names its table, so it does not go on in one that has taken the name.
type Cursor struct {
	Key    base.Key
	Cutoff base.Timestamp // zero if it has none yet
}

// String returns the key in URL-safe base64, and then a dot and the cutoff, if there is one.
func (c Cursor) String() string {
	text := base64.RawURLEncoding.EncodeToString([]byte(c.Key))
	if c.Cutoff == 0 {
		return text
	}
	return text + "." + strconv.FormatUint(uint64(c.Cutoff), 10)
}

// ParseCursor is the inverse of [Cursor.String] for a cursor in a table. No text means the table's start.
func ParseCursor(table base.TableID, text string) (Cursor, error) {
	span := base.TableSpan(table)
	if text == "" {
		return Cursor{Key: span.Start}, nil
	}
	encoded, number, _ := strings.Cut(text, ".")
	key, _ := base64.RawURLEncoding.DecodeString(encoded) // writing it again checks both
	cutoff, _ := strconv.ParseUint(number, 10, 64)
	c := Cursor{base.Key(key), base.Timestamp(cutoff)}
	switch {
	case c.String() != text || len(key) < len(span.Start):
		return Cursor{}, base.Errorf(base.BadRequest, `"after" must be the "next" of the step before, not %.100q`, text)
	case !span.Contains(c.Key):
		return Cursor{}, base.Errorf(base.Conflict, `"after" is from another table, or this one has been replaced since: begin again without it`)
	}
	return c, nil
}
