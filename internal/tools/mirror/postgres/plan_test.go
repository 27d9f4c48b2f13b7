package postgres

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestAColumnThatWasAddedAgainIsANewOne(t *testing.T) {
	// A capital is a column of that name and another type.
	define := func(letters string) schema.Definition {
		def := schema.Definition{PrimaryKey: []string{"k"}}
		for letter := range strings.SplitSeq(letters, "") {
			c := schema.Column{Name: strings.ToLower(letter), Type: schema.Int64}
			if c.Name != letter {
				c.Type = schema.String
			}
			def.Columns = append(def.Columns, c)
		}
		return def
	}
	for now, want := range map[string]string{"kabc": "abck", "kacb": "ack", "kbac": "bk", "kaBc": "ack", "kaxbc": "abck", "kc": "ck", "abck": "abck"} {
		same := slices.Sorted(maps.Keys(survivors(define("kabc"), define(now))))
		must.Equal(t, "what is left of kabc in "+now, strings.Join(same, ""), want)
	}
}
