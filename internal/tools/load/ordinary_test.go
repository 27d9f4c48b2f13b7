package load

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/quick"
)

// ordinaryFile is a kind of file that has nothing but rows. Its first column is its key.
type ordinaryFile struct {
	columns []string
	// rows returns a function that makes the rows of one file, from the first on. They are written as an export writes them.
	rows func(rng *rand.Rand) func(n int) string
}

// personName returns a name that is different for each n, and has no digits.
func personName(rng *rand.Rand, n int) string {
	return fmt.Sprintf("%s %c. %c. %s", pick(rng, "Ann", "Bob", "Sumit", "Allan", "Summer"), 'A'+n/26, 'A'+n%26, pick(rng, "Lee", "Summers", "Sommer", "Hall", "Last"))
}

func money(cents int) string { return fmt.Sprintf("%.2f", float64(cents)/100) }

func orderLines(prices ...int) ordinaryFile {
	return ordinaryFile{[]string{"*order string", "qty int64", "amount decimal"}, func(rng *rand.Rand) func(int) string {
		return func(n int) string {
			qty := pick(rng, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 2, 2, 2, 3, 3, 4, 5, 10, 12, 20)
			return fmt.Sprintf("A-%d,%d,%s", n, qty, money(qty*pick(rng, prices...)))
		}
	}}
}

var ordinaryFiles = map[string]ordinaryFile{
	"orders of one product":      orderLines(1999),
	"orders of a costly product": orderLines(129_999),
	"orders of three products":   orderLines(999, 1999, 2999),
	"staff": {[]string{"*name string", "title string", "manager string"}, func(rng *rand.Rand) func(int) string {
		return func(n int) string {
			return personName(rng, n) + "," + pick(rng, "Engineer", "Manager", "Director") + "," + personName(rng, 0)
		}
	}},
	"roles": {[]string{"*user string", "role string"}, func(rng *rand.Rand) func(int) string {
		return func(n int) string {
			return pick(rng, "user ", "") + personName(rng, n) + "," + pick(rng, "user", "admin", "role manager")
		}
	}},
	"ranks": {[]string{"*name string", "rank int64", "note string"}, func(rng *rand.Rand) func(int) string {
		return func(n int) string {
			return fmt.Sprintf("%s%s,%d,%s", pick(rng, "", "", "All About "), personName(rng, n), n, pick(rng, "new", "all done", "total loss"))
		}
	}},
	"sizes": {[]string{"*disk string", "bytes int64"}, func(rng *rand.Rand) func(int) string {
		return func(n int) string { return fmt.Sprintf("d%d,%d", n, 512<<rng.IntN(8)) }
	}},
	"invoices and their payments": {[]string{"*entry string", "amount decimal"}, func(rng *rand.Rand) func(int) string {
		fee := 1000 + rng.IntN(500_000)
		return func(n int) string { return fmt.Sprintf("E%d,%s", n, money(pick(rng, fee, fee, -fee, -2*fee))) }
	}},
}

func TestOrdinaryFilesLoad(t *testing.T) {
	quick.SkipUnlessLong(t)
	for name, kind := range ordinaryFiles {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rng := rand.New(rand.NewPCG(1, 2))
			for range 200 {
				c, opts, next := newCluster(kind.columns...), Options{}, kind.rows(rng)
				lines := []string{string(c.table.Header(base.CSV))}
				for n := range pick(rng, 4, 5, 12, 30, 100) {
					lines = append(lines, next(n+1)+"\n")
				}
				if rng.IntN(2) == 0 {
					c, opts.CreateKey = new(fakeCluster), c.table.Definition().PrimaryKey
				}
				text := strings.ReplaceAll(strings.Join(lines, ""), "\n", "\r\n")
				if _, err := loadOne(t.Context(), c, pipe(t, text), opts); err != nil {
					t.Fatalf("%.300q: %v", text, err)
				}
				if got := c.export(base.CSV); !slices.Equal(slices.Sorted(strings.Lines(got)), slices.Sorted(slices.Values(lines))) {
					t.Fatalf("%.300q gives %.300q", text, got)
				}
			}
		})
	}
}
