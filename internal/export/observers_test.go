package export_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export/exporttest"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/memnet"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// observedTwice is three storage and three export nodes. The fourth node is the first observer of every range, and the fifth the second.
type observedTwice struct {
	*exporttest.Cluster
	t                    *testing.T
	first, second, third *exporttest.Node
}

func withTwoObservers(t *testing.T, test func(observedTwice)) {
	memnet.Simulate(t, func(t *testing.T) {
		c := exporttest.Start(t, exporttest.Options{Nodes: 3, Replicas: 3, ExportNodes: 3, Rows: 4000, RowsPerPiece: 40, CacheBytes: 1 << 30})
		for i := range c.Ranges() {
			d := &c.Ranges()[i].Descriptor
			d.SetMembers(d.Replicas, base.Observers{First: 4, Second: 5})
		}
		test(observedTwice{c, t, c.Nodes[3], c.Nodes[4], c.Nodes[5]})
	})
}

// download checks a whole copy and a slice, which it takes from the node that observes nothing. It returns how long each took.
func (c observedTwice) download() (whole, sliced time.Duration) {
	began := time.Now()
	f := open(c.t, c.third, c.Export(base.NDJSON, 1))
	if got, err := read(c.t, f, 0, f.Size(), false); err != nil || !bytes.Equal(got, c.File(base.NDJSON)) {
		c.t.Fatal("the whole copy is wrong:", err)
	}
	whole, began = time.Since(began), time.Now()
	slice := schema.Slice{Columns: []string{"id", "balance"}}
	id := c.Slice(base.NDJSON, slice)
	for !c.Prepared(id) && time.Since(began) < time.Hour {
		time.Sleep(50 * time.Millisecond)
	}
	wantSlice(c.t, c.Cluster, open(c.t, c.third, meta.Export{ID: id}), slice)
	return whole, time.Since(began)
}

func (c observedTwice) scannedByVoters() (rows int64) {
	for _, n := range c.Nodes[:3] {
		rows += n.Scanned.Load()
	}
	return rows
}

func TestTheOtherObserverAnswersForOneThatFails(t *testing.T) {
	for name, harm := range map[string]func(*exporttest.Node){
		"behind":    func(n *exporttest.Node) { n.Lagging.Store(true) },
		"panicking": func(n *exporttest.Node) { n.Panics.Store(true) },
		"slow":      func(n *exporttest.Node) { n.ScanDelay.Store(int64(10 * time.Second)) },
	} {
		t.Run(name, func(t *testing.T) {
			withTwoObservers(t, func(c observedTwice) {
				harm(c.first)
				whole, sliced := c.download()
				must.Equal(c.t, "rows that voters scanned", c.scannedByVoters(), 0)
				c.t.Log(whole, sliced)
				if max(whole, sliced) >= 10*time.Second { // in simulated time
					c.t.Errorf("a whole copy took %v, and a slice %v", whole, sliced)
				}
			})
		})
	}
}

func TestASlowObserverComesBeforeTheVoters(t *testing.T) {
	withTwoObservers(t, func(c observedTwice) {
		c.first.ScanDelay.Store(int64(3 * time.Second))
		c.second.Lagging.Store(true)
		c.download()
		must.Equal(c.t, "rows that voters scanned", c.scannedByVoters(), 0)
	})
}

func TestVotersAnswerWhenBothObserversAreWrong(t *testing.T) {
	withTwoObservers(t, func(c observedTwice) {
		c.first.Corrupt.Store(true)
		c.second.Corrupt.Store(true)
		c.download()
	})
}

func TestEitherObserverAnswersWhenTheOtherIsWrongAndNoVoterCan(t *testing.T) {
	for wrong := range 2 {
		withTwoObservers(t, func(c observedTwice) {
			for _, n := range c.Nodes[:3] {
				n.Lagging.Store(true)
			}
			c.Nodes[3+wrong].Corrupt.Store(true)
			f := open(c.t, c.third, c.Export(base.NDJSON, 1))
			if got, err := read(c.t, f, 0, f.Size(), false); err != nil || !bytes.Equal(got, c.File(base.NDJSON)) {
				c.t.Fatal("the copy is wrong:", err)
			}
		})
	}
}

func TestARetryWithoutAMismatchStaysWithTheObservers(t *testing.T) {
	withTwoObservers(t, func(c observedTwice) {
		lag := func(lagging bool, nodes []*exporttest.Node) {
			for _, n := range nodes {
				n.Lagging.Store(lagging)
			}
		}
		lag(true, c.Nodes)
		time.AfterFunc(time.Second, func() { lag(false, c.Nodes[3:]); lag(false, c.Nodes[:3]) })
		c.download()
		must.Equal(c.t, "rows that voters scanned", c.scannedByVoters(), 0)
	})
}
