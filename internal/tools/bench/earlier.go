package bench

import (
	"bytes"
	"io"
	"math/rand/v2"

	"github.com/quarrytide/tidemark/internal/base"
)

// earlierCopy makes up last night's export as it is read, since no partner has the disk to keep one. It is the ledger as it
// was loaded, except that a share of the rows, drawn at random, has another balance. All partners have the same one.
func earlierCopy(t *table, of instant, changed float64) io.Reader {
	l, format := of.slice.view(t), of.format
	const rowsAtOnce = 64
	random, text := rand.New(rand.NewPCG(l.Seed, 2)), bytes.NewBuffer(l.Header(format))
	var next int64
	return base.ReaderFunc(func(p []byte) (int, error) {
		for end := next + rowsAtOnce; next < l.Rows && (text.Len() == 0 || text.Len() < len(p) && next < end); next++ {
			row := l.Row(l.ID(next), 0)
			if random.Float64() < changed {
				row.Balance = -1 - row.Balance
			}
			if of.slice.includes(sliceOf(l.Tenant(row.ID))) {
				text.Write(append(l.AppendLine(text.AvailableBuffer(), format, row), '\n'))
			}
		}
		return text.Read(p)
	})
}
