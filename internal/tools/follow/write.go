package follow

import (
	"context"
	"fmt"
	"math/rand/v2"

	"golang.org/x/sync/errgroup"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/tools/follow/changes"
)

// lanes is how many of the cluster's transactions are under way at once, and readLanes how many of its point reads.
const lanes, readLanes = 16, 128

// chunk is the most that each of those transactions writes. Its keys are consecutive, so most lie in one range, and need one round.
var chunk = size{1000, 512 << 10}

// operations takes writes that are complete.
func operations(writes []changes.Write) []client.Op {
	ops, bytes := make([]client.Op, 0, len(writes)), 0
	for i := range writes {
		bytes += 2*len(writes[i].Row) + 16*len(writes[i].Table.Columns)
	}
	text := make([]byte, 0, bytes)
	for i := range writes {
		w, start := &writes[i], len(text)
		switch w.Kind {
		case changes.Put:
			text = w.Table.Schema.AppendObject(text, w.Row)
			ops = append(ops, client.Put(w.Table.Name, text[start:]))
		case changes.Delete:
			ops = append(ops, client.Delete(w.Table.Name, w.Table.KeyJSON(w.Key)))
		case changes.Patch:
			text = w.AppendSet(text)
			if len(text) > start {
				ops = append(ops, client.Update(w.Table.Name, w.Table.KeyJSON(w.Key), text[start:]))
			}
		default:
			panic("a write is not complete")
		}
	}
	return ops
}

// complete finds the values that the stream has left out. Those of a row that has moved are in the cluster, unless that row may be ahead.
// The rest are read from PostgreSQL as it is now, and it returns those.
func (a *applier) complete(ctx context.Context, writes []changes.Write) (read []*changes.Write, _ error) {
	unknown := map[*changes.Table][]*changes.Write{}
	group, reading := errgroup.WithContext(ctx)
	group.SetLimit(readLanes)
	for i := range writes {
		if w := &writes[i]; a.rowsAhead.MustRead(w, a.position) {
			unknown[w.Table], read = append(unknown[w.Table], w), append(read, w)
		} else if w.Kind == changes.Move {
			group.Go(func() error { return a.completeMove(reading, w) })
		}
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for table, some := range unknown {
		keys := make([]string, len(some))
		for i, w := range some {
			keys[i] = w.Key
		}
		rows, err := a.conn.ReadKeys(ctx, a.publication.Table(table.Name), keys)
		if err != nil {
			return nil, err
		}
		for _, w := range some {
			w.Kind, w.Row = changes.Put, rows[w.Key]
			if w.Row == nil {
				w.Kind = changes.Delete
			}
		}
	}
	return read, nil
}

func (s *session) completeMove(ctx context.Context, w *changes.Write) error {
	found, err := s.client.Get(ctx, w.Table.Name, w.Table.KeyJSON(w.Base))
	if client.CodeOf(err) == client.RowNotFound {
		return lacksRow(w.Table, w.Base)
	} else if err != nil {
		return err
	}
	base, err := w.Table.Schema.ParseRow(nil, found.Row)
	if err == nil {
		w.Complete(base)
	}
	return err
}

func lacksRow(t *changes.Table, key string) error {
	return &changes.Gap{Table: t.Name, Cause: fmt.Sprintf("lacks the row %.200s, which PostgreSQL has updated", t.KeyJSON(key))}
}

// writeInParallel returns once all of the writes have been made, or given up. If rows may be ahead, one that is to be patched may be gone.
func (s *session) writeInParallel(writing context.Context, writes []changes.Write, ahead bool) error {
	var chunks [][]changes.Write
	for len(writes) > 0 {
		sum := size{}
		for sum.rows < len(writes) && sum.rows < chunk.rows && sum.bytes < chunk.bytes && writes[sum.rows].Table == writes[0].Table {
			sum = size{sum.rows + 1, sum.bytes + len(writes[sum.rows].Row)}
		}
		chunks, writes = append(chunks, writes[:sum.rows]), writes[sum.rows:]
	}
	// Neighbours would queue at one range.
	rand.Shuffle(len(chunks), func(i, j int) { chunks[i], chunks[j] = chunks[j], chunks[i] })
	group, writing := errgroup.WithContext(writing)
	group.SetLimit(lanes)
	for _, some := range chunks {
		group.Go(func() error { return s.write(writing, some, ahead) })
	}
	return group.Wait()
}

// write halves a transaction that is refused, until it has found the rows that are the cause.
func (s *session) write(ctx context.Context, writes []changes.Write, ahead bool) error {
	ops := operations(writes)
	if len(ops) == 0 {
		return nil
	}
	_, err := s.client.Commit(ctx, ops...)
	switch code, w := client.CodeOf(err), &writes[0]; {
	case err == nil:
		return nil
	case code != client.TooLarge && code != client.ConditionFailed:
		return fmt.Errorf("writing to table %q: %w", w.Table.Name, err)
	case len(writes) > 1:
		if err = s.write(ctx, writes[:len(writes)/2], ahead); err != nil {
			return err
		}
		return s.write(ctx, writes[len(writes)/2:], ahead)
	case code == client.TooLarge:
		return &changes.Gap{Table: w.Table.Name, Cause: "has had a row that cannot be held (" + err.Error() + ")"}
	case ahead:
		return nil
	default:
		return lacksRow(w.Table, w.Key)
	}
}
