package api

import (
	"encoding/hex"
	"net/url"
	"slices"
	"strconv"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

const (
	// deliveriesAtOnce is the most in one answer. It has room for a night of 600 partners with three tables each.
	deliveriesAtOnce = 2000
	// deliveryBytesAtOnce ends an answer sooner if its conditions are long.
	deliveryBytesAtOnce = 4 << 20
	// listedEnded is how far back a partner's list of exports goes.
	listedEnded = 64
)

func (s *server) listDeliveries(c *call) error {
	q, err := deliveryQuery(c)
	if err != nil {
		return err
	}
	answer := client.DeliveryPage{Deliveries: []client.Delivery{}}
	for bytes, more := 0, true; more; more = q.After != "" && q.Limit > 0 && bytes < deliveryBytesAtOnce {
		page, err := s.Cluster.Deliveries(c.ctx(), q)
		if err != nil {
			return err
		}
		for i := range page.Exports {
			answer.Deliveries = append(answer.Deliveries, describeDelivery(c, &page.Exports[i]))
		}
		q.After, q.Limit, bytes = page.Next, q.Limit-len(page.Exports), bytes+page.Msgsize()
	}
	answer.Next = hex.EncodeToString([]byte(q.After))
	return s.replyLong(c, len(answer.Deliveries), func() any { return answer })
}

func deliveryQuery(c *call) (q meta.DeliveryQuery, _ error) {
	query, err := c.query("owner", "table", "snapshot", "latest", "after", "limit")
	if err != nil {
		return q, err
	}
	after, err := hex.DecodeString(query.Get("after"))
	if err != nil {
		return q, base.Errorf(base.BadRequest, `after must be the "next" of an earlier answer, not %.100q`, query.Get("after"))
	}
	q = meta.DeliveryQuery{OwnerName: query.Get("owner"), Table: query.Get("table"), Snapshot: query.Get("snapshot"), After: string(after), Limit: deliveriesAtOnce}
	if query.Has("limit") {
		limit, err := strconv.Atoi(query.Get("limit"))
		if err != nil || limit < 1 {
			return q, base.Errorf(base.BadRequest, "limit must be a whole number from 1, not %.100q", query.Get("limit"))
		}
		q.Limit = min(q.Limit, limit)
	}
	if c.byPartner() {
		if q.OwnerName != "" && q.OwnerName != c.key.Name {
			return q, base.Errorf(base.Forbidden, "the key %q may see only its own deliveries", c.key.Name)
		}
		q.OwnerName, q.Owner = c.key.Name, c.key.ID
	}
	q.Latest, err = flagIn(query, "latest")
	return q, err
}

// flagIn reads a parameter that is false unless it is given.
func flagIn(query url.Values, name string) (bool, error) {
	if value := query.Get(name); query.Has(name) && value != "true" && value != "false" {
		return false, base.Errorf(base.BadRequest, "%s must be true or false, not %.100q", name, value)
	}
	return query.Get(name) == "true", nil
}

func describeDelivery(c *call, e *meta.Export) client.Delivery {
	d := client.Delivery{
		Export: string(e.ID), Owner: e.OwnerName, Table: e.TableName, Format: e.FormatName(),
		SnapshotTS: e.TS, SnapshotTime: snapshotTime(e.TakenAt), Snapshot: e.Snapshot, LateSeconds: lateSeconds(e.Late), Since: e.Since.Snapshot,
		State: stateOf(e), Reason: string(e.Ended), CreatedAt: snapshotTime(e.CreatedAt), EndedAt: snapshotTime(e.EndedAt),
		SentBytes: e.SentBytes(meta.ExportUsage{}), Verified: e.Verified, SHA256: e.SHA256,
	}
	if e.Sized() {
		d.Rows, d.Bytes, d.Checksum = &e.Rows, &e.Size.Bytes, checksumText(e.Size)
	}
	if e.Recipe != nil {
		asked := askedShown(c, e)
		d.Columns, d.Where, d.Grant = asked.Columns, asked.Where, grantShown(c, e)
	}
	return d
}

// askedShown returns what an export's request asked for, without the columns that are now hidden from the caller, or the conditions on those.
func askedShown(c *call, e *meta.Export) schema.Slice {
	asked := e.Recipe.Asked
	if !c.byPartner() {
		return asked
	}
	shown := c.key.Granted(e.TableName).Columns
	hidden := func(column string) bool {
		return !c.key.MayUse(e.TableName) || len(shown) > 0 && !slices.Contains(shown, column)
	}
	asked.Columns = slices.DeleteFunc(slices.Clone(asked.Columns), hidden)
	asked.Where = slices.DeleteFunc(slices.Clone(asked.Where), func(w schema.Condition) bool { return hidden(w.Column) })
	return asked
}

// grantShown returns the grant that narrows an export, if it has one and the caller is not its owner.
func grantShown(c *call, e *meta.Export) *client.Grant {
	if e.Owner == c.key.ID || e.Recipe.Granted.IsZero() {
		return nil
	}
	return new(describeGrant(meta.Grant{Table: e.TableName, Slice: e.Recipe.Granted}))
}

// exportsToList returns the view's exports that the caller may see. For a partner, those of its last few that the catalog has dropped come first.
func (s *server) exportsToList(c *call) (exports []meta.Export, _ error) {
	if c.byPartner() {
		page, err := s.Cluster.Deliveries(c.ctx(), meta.DeliveryQuery{OwnerName: c.key.Name, Owner: c.key.ID, Limit: listedEnded})
		if err != nil {
			return nil, err
		}
		exports = slices.DeleteFunc(page.Exports, func(e meta.Export) bool { return e.Ended == "" || c.view.Export(e.ID) != nil })
		slices.Reverse(exports)
	}
	for i := range c.view.Exports {
		if e := &c.view.Exports[i]; maySee(c.key, e) {
			exports = append(exports, *e)
		}
	}
	return exports, nil
}
