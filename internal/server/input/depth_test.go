package input

import (
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestOnlyDeepNestingIsRefused(t *testing.T) {
	deep := strings.Repeat("[", maxDepth)
	for body, refused := range map[string]bool{
		deep:                                false,
		"[" + deep:                          true,
		strings.Repeat(`{"a":`, maxDepth+1): true,
		strings.Repeat("[{}]", 1000):        false,
		`["` + deep + `"]`:                  false,
		`["\"` + deep + `"]`:                false,
		`["\\",` + deep:                     true,
		`["a string with no end \"` + deep:  false,
		`["` + strings.Repeat("]", 9) + `",` + deep: true,
	} {
		must.Equal(t, body[:20], CheckDepth([]byte(body)) != nil, refused)
	}
}
