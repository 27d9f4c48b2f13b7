package export_test

import (
	"bytes"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/format/delta"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// holdNight keeps the instant of the partner's copy in a named snapshot, and then changes the balance of most rows.
func (n *secondNight) holdNight() (held, tonight pinned) {
	held = n.pin(nil)
	n.change(func(c *meta.Catalog) {
		c.Snapshots = []meta.Snapshot{{Name: "monday", TS: held.ts, Tables: []base.TableID{liveTableID}}}
	})
	n.churnShare(0.02)
	for id, row := range n.rows {
		row.Balance += id % 97
		if id%10 > 0 {
			n.put(row)
		}
	}
	return held, n.pin(nil)
}

func (n *secondNight) since(held pinned, old []byte) client.DownloadOptions {
	return client.DownloadOptions{Base: bytes.NewReader(old), BaseTS: held.ts}
}

func TestHistorySparesTheComparing(t *testing.T) {
	t.Parallel()
	for _, format := range []base.Format{base.NDJSON, base.CSV} {
		o := narrowRows(6000)
		o.segmentBytes = 300 << 10
		n := newSecondNight(t, format, o)
		held, tonight := n.holdNight()
		compared, told := n.wireBytes(tonight, n.withBase()), n.wireBytes(tonight, n.since(held, n.old))
		if told > compared*9/10 {
			t.Errorf("%v: history took %d bytes, and comparing %d", format, told, compared)
		}

		n.partner.wrongWay, n.partner.drops = true, rand.New(rand.NewPCG(1, 2))
		n.dropCaches()
		if got := n.wireBytes(tonight, n.since(held, n.old)); got > compared {
			t.Errorf("%v: from the wrong node over a link that drops, history took %d bytes, and comparing %d", format, got, compared)
		}

		n.partner.drops = nil
		if got := n.wireBytes(tonight, n.since(held, bytes.ReplaceAll(n.old, []byte("1234"), []byte("1235")))); got > 2*compared+told {
			t.Errorf("%v: with a base that is not that instant's it took %d bytes, and comparing %d", format, got, compared)
		}
	}
}

func TestHistoryIsToldOnlyToAKeyThatCouldExportIt(t *testing.T) {
	t.Parallel()
	n := newSecondNight(t, base.NDJSON, narrowRows(500))
	held, tonight := n.holdNight()
	e, owner := n.partner.export(tonight, n.format), n.partner.key
	_, outline := n.post(e, delta.OutlineQuestion())
	want := func(what string, ts base.Timestamp, told bool) {
		t.Helper()
		status, reply := n.post(e, delta.HistoryQuestion(ts))
		must.Equal(t, what+": the status", status, http.StatusOK)
		must.Equal(t, what+": whether the reply is more than the outline", !bytes.Equal(reply, outline), told)
	}
	want("the owner", held.ts, true)
	want("an instant that was never pinned", held.ts-1, false)
	want("a later instant", n.pin(nil).ts, false)

	n.partner.key = meta.Key{Name: "no key"}
	want("the URL alone", held.ts, false)
	n.partner.key = n.newKey(meta.Partner, "ledger")
	want("another partner with the URL", held.ts, false)
	n.partner.key = owner

	setOwner := func(to meta.Key) {
		n.change(func(c *meta.Catalog) {
			c.Keys = slices.Clone(c.Keys)
			c.Keys[slices.IndexFunc(c.Keys, func(k meta.Key) bool { return k.ID == owner.ID })] = to
		})
	}
	narrowed := owner
	narrowed.Tables, narrowed.Grants = nil, []meta.Grant{{Table: "ledger", Slice: schema.Slice{Columns: []string{"id"}}}}
	setOwner(narrowed)
	want("the owner under a narrower grant", held.ts, false)
	setOwner(owner)
	want("the owner again", held.ts, true)

	setUnconverted := func(bytes int64) {
		n.change(func(c *meta.Catalog) {
			c.Pins = slices.Clone(c.Pins)
			pin := &c.Pins[slices.IndexFunc(c.Pins, func(p meta.Pin) bool { return p.TS == held.ts })]
			pin.Tables = slices.Clone(pin.Tables)
			c.Pinned(held.ts, liveTableID).Unconverted = bytes
		})
	}
	setUnconverted(1)
	want("an instant whose totals are of earlier columns", held.ts, false)
	setUnconverted(0)

	n.change(func(c *meta.Catalog) { c.Snapshots = nil })
	want("an instant that is pinned, but by no snapshot", held.ts, false)
}
