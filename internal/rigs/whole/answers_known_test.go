package whole

import (
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/known"
)

func TestALateRetryWithoutAFirstDateAppliesOnce(t *testing.T) {
	known.Bug(t, "late-retry-doubles", shownBy(t, Options{Seed: 1, Storage: 1}, func(c *Cluster) error {
		countAfterTry := func() int {
			_, err := commitOnce(c.Storage, "payment-17", addOne("counter"))
			c.check(err)
			count, err := countIn(c.Storage, "counter", 1)
			c.check(err)
			return count
		}
		countAfterTry()
		time.Sleep(9 * time.Minute)
		if count := countAfterTry(); count != 1 {
			c.Fatalf("a retry after nine minutes left the count at %d", count)
		}
		for range 2 { // a range forgets outcomes as it takes later writes
			time.Sleep(13 * time.Minute)
			_, err := commitOnce(c.Storage, time.Now().Format("other-150405"), putCount("counter", 2, 0))
			c.check(err)
		}
		if count := countAfterTry(); count != 1 {
			return known.Broken("one transaction was applied %d times", count)
		}
		return nil
	}))
}

func TestPointReadsShowNoPartOfASourcesTransaction(t *testing.T) {
	tellOfSource(t, func(s *sourceStory) {
		f := s.copied()
		s.check(s.write(s.split(f, at(2)), "left", 2))
		known.Bug(t, "source-half-seen", func() error {
			var counts []int64
			for _, table := range sourceTables {
				read, err := s.hasty.Get(s.ctx, table, []byte(`{"id":1}`))
				if client.CodeOf(err) == client.Unavailable {
					return nil
				} else if err != nil {
					return err
				}
				counts = append(counts, gjson.GetBytes(read.Row, "n").Int())
			}
			if counts[0] > counts[1] {
				return known.Broken("one read has transaction %d, and a later one only transaction %d", counts[0], counts[1])
			}
			return nil
		})
		s.apply(f, at(2))
	})
}
