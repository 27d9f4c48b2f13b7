package follow

// A copy fills a hidden table, in parts of consecutive keys. Each part's bounds are noted before it is sent, so a later session can
// send the rest, from a snapshot of its own. The stream is then applied from the first snapshot on, and has evened them out by the last.

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/tools/follow/changes"
	"github.com/quarrytide/tidemark/internal/tools/follow/upstream"
)

const (
	// copyMemory bounds the parts that are being read or sent, of which each reader has two.
	copyMemory = 1 << 30
	// leastSpanBytes is the least that is worth a reader of its own.
	leastSpanBytes = 4 << 20
	// loadLeaseSeconds is how long a copy can be resumed after its follower has died.
	loadLeaseSeconds = 24 * 3600.0
)

// readers returns how many connections read tables at once.
func readers() int { return min(max(runtime.GOMAXPROCS(0), 4), 8) }

// divide returns a table's size, and a span for each of its readers.
func divide(ctx context.Context, conn *upstream.Conn, t *upstream.Table) (int64, []upstream.Span, error) {
	size, err := conn.Size(ctx, t)
	if err != nil {
		return 0, nil, err
	}
	spans, err := conn.Divide(ctx, t, size, int(min(size/leastSpanBytes, int64(readers()))))
	return size, spans, err
}

// leapToSnapshot returns a new snapshot, and the context in which its rows may be written.
func (s *session) leapToSnapshot(ctx context.Context) (*upstream.Snapshot, context.Context, error) {
	done := s.sayIfSlow("PostgreSQL gives a snapshot once its open transactions that have written have ended")
	snapshot, err := s.server.Snapshot(ctx)
	done()
	if err != nil {
		return nil, nil, err
	}
	writing, err := s.leap(ctx)
	if err != nil {
		snapshot.Close()
		return nil, nil, err
	}
	return snapshot, writing, nil
}

// copier copies tables from one snapshot.
type copier struct {
	*session
	snapshot *upstream.Snapshot
	memory   *semaphore.Weighted
}

func (s *session) copyTables(ctx context.Context, existing map[string]client.Table) error {
	snapshot, writing, err := s.leapToSnapshot(ctx)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	if err = s.sortOutLoads(writing); err != nil {
		return err
	}
	c := &copier{s, snapshot, semaphore.NewWeighted(copyMemory)}
	tables := slices.DeleteFunc(slices.Clone(s.publication.Tables), func(t *upstream.Table) bool { return !s.note.Tables[t.Definition.Name].needsCopy() })
	s.Progress.tablesToCopy.Store(int64(len(tables)))
	group, writing := errgroup.WithContext(writing)
	group.SetLimit(readers())
	for _, t := range tables {
		group.Go(func() error {
			there, exists := existing[t.Definition.Name]
			if err := c.copyTable(writing, t, there, exists); err != nil {
				return fmt.Errorf("copying table %q: %w", t.Definition.Name, err)
			}
			s.Progress.tablesToCopy.Add(-1)
			return nil
		})
	}
	err = group.Wait()
	return cmp.Or(err, s.save(ctx)) // the tables that are done stay so
}

// sortOutLoads abandons the loads of the source's tables that cannot be resumed, and forgets those that have ended.
func (s *session) sortOutLoads(writing context.Context) error {
	loads, err := s.client.Loads(writing)
	if err != nil {
		return err
	}
	resumed := map[string]bool{}
	for _, n := range s.note.Tables {
		if n.Stale != "" || !n.needsCopy() {
			continue
		}
		resumed[n.Copy.Load.ID] = true
		if len(n.Copy.Left) > 0 && !slices.ContainsFunc(loads, func(l client.Load) bool { return l.ID == n.Copy.Load.ID }) {
			n.Stale = "has lost its unfinished copy"
		}
	}
	for _, load := range loads {
		if s.note.Tables[load.Table] != nil && !resumed[load.ID] {
			_ = s.client.AbandonLoad(writing, load.ID) // otherwise its lease runs out
		}
	}
	return nil
}

func (c *copier) change(do func()) {
	c.noteMu.Lock()
	defer c.noteMu.Unlock()
	do()
}

func (c *copier) copyTable(ctx context.Context, t *upstream.Table, there client.Table, exists bool) error {
	name := t.Definition.Name
	n := c.note.Tables[name]
	size, spans, err := c.survey(ctx, t)
	if err != nil {
		return err
	}
	if n.Stale == "" {
		c.Notify(fmt.Sprintf("resuming the copy of table %q", name))
	} else if err = c.beginCopy(ctx, t, there, exists, spans); err != nil {
		return err
	}
	load := n.Copy.Load
	load.DiscardWrites = true
	group, sending := errgroup.WithContext(ctx)
	go c.client.KeepLoad(sending, load)
	for _, span := range slices.Clone(n.Copy.Left) {
		s := &spanCopier{copier: c, table: t, progress: n.Copy, span: span, partBytes: int(client.LoadPartBytes(size))}
		group.Go(func() error { return s.run(sending) })
	}
	if err = group.Wait(); err == nil && size >= leastSpanBytes { // a load that has finished looks like one that is lost
		err = c.save(ctx)
	}
	if err == nil {
		err = c.client.FinishLoad(ctx, load)
	}
	switch client.CodeOf(err) {
	case "":
		c.change(func() { n.Copy = &copyNote{} })
		c.Notify(fmt.Sprintf("copied table %q", name))
	case client.NotFound, client.ConditionFailed, client.AlreadyExists:
		c.change(func() { n.Stale = "has lost its unfinished copy" })
		return fmt.Errorf("its load has failed: %s", err.Error())
	}
	return err
}

func (c *copier) survey(ctx context.Context, t *upstream.Table) (int64, []upstream.Span, error) {
	conn, err := c.snapshot.Connect(ctx)
	if err != nil {
		return 0, nil, err
	}
	defer conn.Close()
	return divide(ctx, conn, t)
}

func (c *copier) beginCopy(ctx context.Context, t *upstream.Table, there client.Table, exists bool, spans []upstream.Span) (err error) {
	name, n := t.Definition.Name, c.note.Tables[t.Definition.Name]
	request := client.LoadRequest{Table: name, Replace: exists, DiscardWrites: exists, LeaseSeconds: new(loadLeaseSeconds)}
	if exists {
		c.Notify(fmt.Sprintf("copying table %q afresh, as it %s", name, n.Stale))
	} else {
		c.Notify(fmt.Sprintf("copying table %q", name))
		request.Definition = &t.Definition
	}
	if change, needed := columnChange(there, t.Definition, n.Dropped...); exists && needed {
		err = c.alter(ctx, name, change)
	}
	if err != nil {
		return err
	}
	progress := new(copyNote)
	if progress.Load, err = c.client.BeginLoad(ctx, request); err != nil {
		return err
	}
	for _, span := range spans {
		progress.Left = append(progress.Left, &spanNote{Span: span})
	}
	c.change(func() {
		*n = tableNote{Shape: t.Shape, History: changes.History{Copied: c.snapshot.Position, Described: c.publication.Probe.OldestUnseen()}, Copy: progress}
	})
	return nil
}

// spanCopier reads one part of a span while it sends the one before.
type spanCopier struct {
	*copier
	table     *upstream.Table
	progress  *copyNote
	span      *spanNote // what has yet to be cut into parts
	partBytes int
}

func (s *spanCopier) run(ctx context.Context) error {
	weight := int64(max(copyMemory/readers(), 2*s.partBytes))
	if err := s.memory.Acquire(ctx, weight); err != nil {
		return err
	}
	defer s.memory.Release(weight)
	conn, err := s.snapshot.Connect(ctx)
	if err != nil {
		return err
	}
	defer conn.Close()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(2) // this reader, and one sender
	group.Go(func() error {
		table, rows := s.table.Compile(changes.History{}), 0
		var lines []byte
		send := func(part *spanNote) {
			whole, count := lines, rows
			group.Go(func() error { return s.send(ctx, part, whole, count) })
			lines, rows = nil, 0
		}
		err := conn.ReadSpan(ctx, s.table, s.span.Span, true, func(row schema.Row) error {
			if len(lines) >= s.partBytes && !s.span.Cut {
				send(s.cutAt(table.KeyJSON(table.KeyOf(row))))
				lines = make([]byte, 0, s.partBytes+s.partBytes/16)
			}
			lines, rows = table.Schema.AppendLine(lines, base.NDJSON, row), rows+1
			return nil
		})
		if err == nil {
			s.change(func() { s.span.Cut = true })
			send(s.span)
		}
		return err
	})
	return group.Wait()
}

// cutAt makes a part of the span's keys before one.
func (s *spanCopier) cutAt(key []byte) *spanNote {
	part := &spanNote{upstream.Span{From: s.span.From, To: key}, true}
	s.change(func() { s.progress.Left, s.span.From = append(s.progress.Left, part), key })
	return part
}

func (s *spanCopier) send(ctx context.Context, part *spanNote, lines []byte, rows int) (err error) {
	if part.From != nil || part.To != nil { // no other part can be in the way of a table's only one
		err = s.save(ctx)
	}
	if err == nil {
		err = s.sendPart(ctx, s.progress.Load, part.Span, lines)
	}
	if err != nil {
		return err
	}
	s.change(func() {
		s.progress.Left = slices.DeleteFunc(s.progress.Left, func(left *spanNote) bool { return left == part })
	})
	s.Progress.copiedRows.Add(int64(rows))
	s.Progress.copiedBytes.Add(int64(len(lines)))
	return nil
}

func (s *session) sendPart(ctx context.Context, load client.Load, span upstream.Span, lines []byte) error {
	write := func(w io.Writer) error {
		_, err := w.Write(lines)
		return err
	}
	return s.client.SendParts(ctx, load, []client.LoadPart{{From: span.From, To: span.To, Write: write}}, nil)
}

// truncate replaces a table with an empty one, which takes the same time at any size.
func (s *session) truncate(writing context.Context, table string) error {
	load, err := s.client.BeginLoad(writing, client.LoadRequest{Table: table, Replace: true, DiscardWrites: true})
	if err == nil {
		err = s.sendPart(writing, load, upstream.Span{}, nil)
	}
	if err != nil {
		return err
	}
	return s.client.FinishLoad(writing, load)
}
