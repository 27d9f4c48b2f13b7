package client

import (
	"context"
	"encoding/json"
	"net/http"
	"strconv"
	"time"

	"github.com/tidwall/gjson"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/stream"
)

// Put returns an operation that writes a whole row, given as a JSON object.
func Put(table string, row json.RawMessage) Op { return Op{Op: "put", Table: table, Row: row} }

// Update returns an operation that sets some columns of a row, and keeps the others. The key and the columns are JSON objects.
// It fails with [ConditionFailed] if there is no such row.
func Update(table string, key, set json.RawMessage) Op {
	return Op{Op: "update", Table: table, Key: key, Set: set}
}

// Delete returns an operation that removes the row with a key, given as a JSON object.
func Delete(table string, key json.RawMessage) Op { return Op{Op: "delete", Table: table, Key: key} }

// Add returns an operation that adds to an int64 column.
func Add(table string, key json.RawMessage, column string, delta int64) Op {
	return Op{Op: "add", Table: table, Key: key, Column: column, Delta: strconv.AppendInt(nil, delta, 10)}
}

// AddDecimal returns an operation that adds a number such as "-2.50" to a decimal column.
func AddDecimal(table string, key json.RawMessage, column, delta string) Op {
	return Op{Op: "add", Table: table, Key: key, Column: column, Delta: gjson.AppendJSONString(nil, delta)}
}

// If returns the operation on the condition that its row has the given version. Zero means absent.
func (op Op) If(version Timestamp) Op {
	op.IfVersion = &version
	return op
}

// AtLeast returns an [Add] on the condition that its sum is not below least.
func (op Op) AtLeast(least int64) Op {
	op.Min = strconv.AppendInt(nil, least, 10)
	return op
}

// AtLeastDecimal is [Op.AtLeast] for an [AddDecimal].
func (op Op) AtLeastDecimal(least string) Op {
	op.Min = gjson.AppendJSONString(nil, least)
	return op
}

// Get reads the row with a key, given as a JSON object. The read is linearizable.
// An absent row is an error with the code [RowNotFound].
func (c *Client) Get(ctx context.Context, table string, key json.RawMessage) (Row, error) {
	return onCurrentKey(c, table, func() (Row, error) { return c.get(ctx, table, key) })
}

// onCurrentKey repeats a read that is refused, since its table may have been created anew with another key.
func onCurrentKey[T any](c *Client, table string, read func() (T, error)) (T, error) {
	answer, err := read()
	if CodeOf(err) == BadRequest {
		c.routes.Delete(table)
		return read()
	}
	return answer, err
}

func (c *Client) get(ctx context.Context, table string, key json.RawMessage) (Row, error) {
	routes, err := c.routesOf(ctx, table)
	if err != nil {
		return Row{}, err
	}
	query, err := routes.schema.KeyQuery(key)
	if err != nil {
		return Row{}, err
	}
	read := call{method: http.MethodGet, path: routes.rowPath, query: query.Encode(), effect: pointRead, table: routes}
	read.frame = stream.Frame{Kind: stream.Read, Head: []byte(table), Body: []byte(read.query)}
	if read.key, err = routes.schema.RoutingKey(key); err != nil {
		return Row{}, err
	}
	var row Row
	read.accept = func(body []byte) bool {
		object := gjson.GetBytes(body, "row")
		version, ok := timestampIn(body, "version")
		if ok = ok && object.IsObject(); ok {
			row = Row{Row: body[object.Index : object.Index+len(object.Raw)], Version: version}
		}
		return ok
	}
	return routes.share(ctx, &read, func(ctx context.Context) (Row, error) {
		_, err := c.do(ctx, &read)
		return row, err
	})
}

// Commit applies the operations atomically, at most once, and returns their timestamp.
// After an error nothing was written, unless it is an [UnknownOutcomeError].
func (c *Client) Commit(ctx context.Context, ops ...Op) (Timestamp, error) {
	return c.commit(ctx, NewIdempotencyKey(), time.Time{}, ops) // no other process can have sent it
}

// CommitWithKey is [Client.Commit] with the caller's idempotency key. Repeated with the same key and operations, it applies them at most once.
// An earlier unknown outcome is settled only by success, [ConditionFailed] or [Overflow].
//
// The cluster remembers an outcome for ten minutes. A key from [NewIdempotencyKey] that is older than that, by this machine's clock, is not sent,
// and gives [ErrTooLate]. A key of the caller's own making tells no age, so only the Client that left it in doubt can refuse its late repeat.
//
// While another call of this Client is committing the transaction, or has left it in doubt, every error that settles nothing is an [UnknownOutcomeError].
func (c *Client) CommitWithKey(ctx context.Context, idempotencyKey string, ops ...Op) (Timestamp, error) {
	if err := checkIdempotencyKey(idempotencyKey); err != nil {
		return 0, err
	}
	return c.commit(ctx, idempotencyKey, madeAt(idempotencyKey), ops)
}

// commit makes a call for a transaction. shared is as in [openCommit].
func (c *Client) commit(ctx context.Context, idempotencyKey string, shared time.Time, ops []Op) (Timestamp, error) {
	body, err := encodeTransaction(ops)
	if err != nil {
		return 0, err
	}
	commit := call{method: http.MethodPost, path: txnPath, body: body, ops: ops, effect: idempotent, idempotencyKey: idempotencyKey, repeatFor: commitRepeatLimit}
	if !isFollowers(ctx) { // a frame has no place for its turn
		commit.frame = stream.Frame{Kind: stream.Commit, Head: []byte(idempotencyKey), Body: body}
	}
	leave := c.openCommits.join(&commit, shared)
	leader, err := c.coordinate(ctx, &commit, ops)
	if err != nil {
		return 0, leave(err)
	}
	if leader != nil {
		leader.commits.Add(1)
		defer leader.commits.Add(-1)
	}
	var ts Timestamp
	commit.accept = func(answer []byte) (ok bool) {
		ts, ok = timestampIn(answer, "ts")
		return ok
	}
	if err = c.doCommit(ctx, &commit); err != nil {
		return 0, leave(err)
	}
	return ts, leave(nil)
}

// fewCommits is how many commits may be under way at a node before it counts as busy.
const fewCommits = 4

// coordinate routes a commit by one of its keys, and returns that key's leader, if it is known.
// The first key saves a hop, since it is prepared there.
// But a hot key's leader has more work than any other node, so it is spared the coordinating.
func (c *Client) coordinate(ctx context.Context, commit *call, ops []Op) (*node, error) {
	if len(ops) == 0 {
		return nil, nil
	}
	table, err := c.routesOf(ctx, ops[0].Table)
	if err != nil {
		return nil, err
	}
	key, err := ops[0].routingKey(table)
	if err != nil {
		return nil, nil //nolint:nilerr // any node can say what is wrong with it
	}
	leader := table.leader(key)
	if last := ops[len(ops)-1]; leader != nil && leader.commits.Load() > fewCommits && last.Table == ops[0].Table {
		other, err := last.routingKey(table)
		if n := table.leader(other); err == nil && n != nil && n.up.Load() && 2*n.commits.Load() < leader.commits.Load() {
			key, leader = other, n
		}
	}
	commit.table, commit.key = table, key
	return leader, nil
}

func (op Op) routingKey(table *routes) ([]byte, error) {
	if op.Key == nil {
		return table.schema.RoutingKey(op.Row)
	}
	return table.schema.RoutingKey(op.Key)
}

func timestampIn(object []byte, member string) (Timestamp, bool) {
	ts, err := strconv.ParseUint(gjson.GetBytes(object, member).Str, 10, 64)
	return Timestamp(ts), err == nil
}

func encodeTransaction(ops []Op) ([]byte, error) {
	const overheadPerOp = 96
	size := overheadPerOp
	for _, op := range ops {
		size += overheadPerOp + len(op.Table) + len(op.Row) + len(op.Key) + len(op.Set) + len(op.Column) + len(op.Delta) + len(op.Min)
	}
	b := append(make([]byte, 0, size), `{"ops":[`...)
	for i, op := range ops {
		if i > 0 {
			b = append(b, ',')
		}
		b = gjson.AppendJSONString(append(b, `{"op":`...), op.Op)
		b = gjson.AppendJSONString(append(b, `,"table":`...), op.Table)
		if op.Column != "" {
			b = gjson.AppendJSONString(append(b, `,"column":`...), op.Column)
		}
		for _, member := range [...]struct {
			name  string
			value json.RawMessage
		}{{"row", op.Row}, {"key", op.Key}, {"set", op.Set}, {"delta", op.Delta}, {"min", op.Min}} {
			if member.value == nil {
				continue
			}
			// Text that is not one JSON value could close this operation and open another.
			if !gjson.ValidBytes(member.value) {
				return nil, base.Errorf(BadRequest, "operation %d: its %s is not valid JSON", i+1, member.name)
			}
			b = append(append(append(append(b, `,"`...), member.name...), `":`...), member.value...)
		}
		if op.AllowYearZero {
			b = append(b, `,"allow_year_zero":true`...)
		}
		if op.IfVersion != nil {
			b = append(strconv.AppendUint(append(b, `,"if_version":"`...), uint64(*op.IfVersion), 10), '"')
		}
		b = append(b, '}')
	}
	return append(b, "]}"...), nil
}
