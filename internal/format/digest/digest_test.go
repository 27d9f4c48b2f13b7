package digest

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// The wanted values come from the reference implementation of XXH3, by the formula in docs/openapi.yaml.
func TestDigestsAreAsDocumented(t *testing.T) {
	var many []byte
	for i := range 1000 {
		many = fmt.Appendln(many, i)
	}
	for name, tc := range map[string]struct {
		format     base.Format
		text, want string
	}{
		"nothing":            {base.NDJSON, "", "99aa06d3014798d86001c324468d497f"},
		"two rows":           {base.NDJSON, "{\"id\":1}\n{\"id\":2}\n", "f652784ead75d24b3811772a661740a7"},
		"a row of two lines": {base.CSV, "1,\"a\n\"\"b\"\n2,c\n", "66d8740f9392f980c22ddfd846da0b94"},
		"many rows":          {base.CSV, string(many), "29a60f01ee2400ef95b5e9fa5bd1400c"},
	} {
		must.Equal(t, name, OfPiece(tc.format, []byte(tc.text)).String(), tc.want)
	}
}

func BenchmarkOfPiece(b *testing.B) {
	piece := bytes.Repeat(append(bytes.Repeat([]byte("x"), 255), '\n'), 12_000)
	b.SetBytes(int64(len(piece)))
	for b.Loop() {
		OfPiece(base.NDJSON, piece)
	}
}
