package whole

import (
	"fmt"
	"net/http"
	"testing"
	"time"
)

// tryPut reports whether a row is written through a machine within a limit. If not, it may be written later.
func (q *queue) tryPut(id int, through *Machine, limit time.Duration) bool {
	q.step++
	body := fmt.Sprintf(`{"ops":[{"op":"put","table":%q,"row":%s}]}`, mixedTable, queueLine(id, q.step))
	written := Await(limit, func() bool { return through.Call(http.MethodPost, "/v1/txn", body, nil) == nil })
	if written {
		q.rows[id] = q.step
	}
	return written
}

// A node's image is taken, and a third node is cut off, at any step of a retirement. The other two write to the successor.
// One of them then dies, and the image is put back, with whatever marker or farewell there is.
func TestAnOldDiskAndAnAbsentNodeUndoNoRetirement(t *testing.T) {
	needLongStories(t)
	eachSeed(t, Options{Storage: 3, Export: 1, DeadAfter: time.Hour}, func(c *Cluster) {
		q := newQueue(c)
		defer q.close()
		for range 2 {
			all := c.Shuffled(c.Storage)
			dying, old, third := all[0], all[1], all[2]
			var image Image
			imageAt, cutAt := c.Rand.IntN(6), 1+c.Rand.IntN(5)
			reach := func(step int) {
				if step == cutAt {
					c.Isolate(third)
				}
				if step == imageAt {
					oneOf(c, func() {}, func() {}, old.Kill, old.Stop)
					image = old.Image()
					old.Start()
				}
			}
			reach(0)
			q.grow(5)
			q.keepInstants(0)
			q.purge(0, q.end-rowsInRange)
			q.pin()
			reach(1)
			frozen := c.Logged("freezing empty ranges")
			for began := time.Now(); c.Logged("freezing empty ranges") == frozen && time.Since(began) < time.Minute; {
				time.Sleep(time.Millisecond)
			}
			for step, limit := range []time.Duration{10 * time.Millisecond, 100 * time.Millisecond, time.Second, 5 * time.Second} {
				reach(2 + step)
				c.Linger(limit)
			}
			id := c.Rand.IntN(q.end - rowsInRange)
			written := q.tryPut(id, dying, 5*time.Second)
			oneOf(c, dying.Kill, dying.PowerOff)
			oneOf(c, func() {}, c.Export[0].PowerOff)
			oneOf(c, func() { old.PutBack(image) }, func() { old.PutFolderBack(image) })
			c.Heal()
			oneOf(c, func() {}, func() {}, third.Restart)
			old.Start()
			for i := 0; written && i < 6; i++ {
				c.Linger(5 * time.Second)
				q.probe(id)
			}
			c.Mend()
			c.AwaitWhole()
			if !written {
				time.Sleep(15 * time.Second) // for the attempts in doubt to end
				q.put(id)
			}
			q.probe(id)
			q.compareAll()
		}
		q.keepInstants(0)
		q.purge(0, q.end)
		q.wantRanges(2)
	})
}

// The old disk's replica of a retired range covers later ranges. Those need that node to elect a leader, and the other that lags has yet to make the last of them.
func TestARetiredRangeOnAnOldDiskIsNotInTheWayOfThoseThatNeedIt(t *testing.T) {
	eachSeed(t, Options{Storage: 3}, func(c *Cluster) {
		c.Clients.Rest(true)
		q := newQueue(c)
		defer q.close()
		q.grow(2)
		c.AwaitWhole()
		all := c.Shuffled(c.Storage)
		old, lagging := all[0], all[1]
		image := old.Image()
		q.grow(2)
		q.purge(0, 3*rowsInRange)
		q.wantRanges(3)
		lagging.PowerOff()
		q.grow(2)
		old.PutBack(image)
		c.Mend()
		c.AwaitWhole()
		q.compareAll()
	})
}
