package whole

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// So many buckets end at once that the stores sweep them, while one node misses the release and another loses power during it.
func TestInstantsThatOutliveASweepKeepTheirRows(t *testing.T) {
	const instants, rows, kept = 70, 2000, 2
	Run(t, Options{Seed: 1, Storage: 3, Export: 1}, func(c *Cluster) {
		ctx, s := context.Background(), &sliced{Cluster: c, client: c.connect(c.key)}
		defer s.client.Close()
		columns := []schema.Column{{Name: "id", Type: schema.Int64}, {Name: "n", Type: schema.Int64}}
		c.check(s.client.CreateTable(ctx, schema.Definition{Name: "churned", Columns: columns, PrimaryKey: []string{"id"}}))
		copyOf := func(n int) []byte {
			e, err := s.client.StartExport(ctx, client.NewIdempotencyKey(), client.ExportRequest{Table: "churned", Snapshot: fmt.Sprint("s", n)})
			c.check(err)
			text, err := s.fetch(e)
			c.check(err)
			return text
		}
		for n := range instants {
			var ops []client.Op
			for id := range rows {
				if n == 0 || c.oneIn(25) {
					ops = append(ops, client.Op{Op: "put", Table: "churned", Row: fmt.Appendf(nil, `{"id":%d,"n":%d}`, id, n)})
				}
			}
			for half := range 2 {
				_, err := s.client.Commit(ctx, ops[half*len(ops)/2:(half+1)*len(ops)/2]...)
				c.check(err)
			}
			_, err := s.client.CreateSnapshot(ctx, client.SnapshotRequest{Name: fmt.Sprint("s", n), Tables: []string{"churned"}})
			c.check(err)
		}
		survivors := [kept]int{3, instants - 4}
		want := [kept][]byte{copyOf(survivors[0]), copyOf(survivors[1])}

		late := c.Storage[2]
		late.Pause()
		for _, n := range c.Rand.Perm(instants) {
			if n != survivors[0] && n != survivors[1] {
				c.check(s.client.DeleteSnapshot(ctx, fmt.Sprint("s", n)))
			}
		}
		late.Resume()
		time.Sleep(3 * time.Second)
		cutPower(time.Second, c.Storage[0], c.Export[0]) // which also empties the cache
		c.AwaitWhole()
		for _, from := range []string{"the observer", "the voters"} {
			for i, n := range survivors {
				if !bytes.Equal(copyOf(n), want[i]) {
					c.Fatalf("instant %d has other rows at %s", n, from)
				}
			}
			c.Export[0].Kill()
		}
		if mismatches := c.Logged("does not match"); mismatches > 0 {
			c.Fatalf("%d scans lacked rows", mismatches)
		}
		c.Export[0].Start()
		for _, n := range survivors {
			c.check(s.client.DeleteSnapshot(ctx, fmt.Sprint("s", n)))
		}
	})
}
