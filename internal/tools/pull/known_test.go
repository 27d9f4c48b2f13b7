package pull

import (
	"bytes"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/known"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestAStreamOfOneColumnFailsItsReaderWithoutTheGuard(t *testing.T) {
	var stream bytes.Buffer
	must.Get((&withholder{w: &stream, format: base.CSV, limit: atomicBytes}).Write([]byte("id\n10\n20\n")))
	known.Bug(t, "stream-killed-with-guard", func() error {
		if readers["csv"](stream.Bytes()) == nil {
			return known.Broken("%q passes as whole", &stream)
		}
		return nil
	})
}
