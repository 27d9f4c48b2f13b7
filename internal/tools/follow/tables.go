package follow

// This file gives the cluster the publication's tables and columns, before the stream is applied to them.

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/tools/follow/changes"
	"github.com/quarrytide/tidemark/internal/tools/follow/upstream"
)

// prepareTables returns once no table needs anything but the stream.
func (s *session) prepareTables(ctx context.Context) error {
	if err := s.ownTables(ctx); err != nil {
		return err
	}
	existing, err := s.clusterTables(ctx)
	if err != nil {
		return err
	}
	for _, t := range s.publication.Tables {
		name := t.Definition.Name
		_, exists := existing[name]
		if n := s.note.Tables[name]; n == nil || !exists && !n.needsCopy() {
			s.note.Tables[name] = &tableNote{Stale: "is new"}
		}
		s.note.Tables[name].forgetUpTo(changes.LSN(s.follower.Source().LSN))
	}
	if err = s.noteShapes(ctx); err != nil {
		return err
	}
	if slices.ContainsFunc(s.publication.Tables, func(t *upstream.Table) bool { return s.note.Tables[t.Definition.Name].needsCopy() }) {
		if err = s.copyTables(ctx, existing); err != nil {
			return err
		}
		return errReshaped // only a new description shows that the copies are good
	}
	for _, t := range s.publication.Tables {
		if err = s.alterInPlace(ctx, t, existing[t.Definition.Name]); err != nil {
			return err
		}
		if err = s.readAttached(ctx, t); err != nil {
			return err
		}
	}
	return nil
}

// noteShapes brings the note up to the publication's description.
func (s *session) noteShapes(ctx context.Context) (err error) {
	var at changes.LSN
	for _, t := range s.publication.Tables {
		n := s.note.Tables[t.Definition.Name]
		if at == 0 && !n.Shape.Equal(t.Shape) {
			at, _, err = s.mark(ctx)
		}
		if err != nil {
			return err
		}
		n.reshape(t, at)
	}
	return s.save(ctx)
}

func (s *session) clusterTables(ctx context.Context) (map[string]client.Table, error) {
	tables, err := s.client.Tables(ctx)
	byName := map[string]client.Table{}
	for _, t := range tables {
		byName[t.Name] = t
	}
	return byName, err
}

// tablesToDrop returns those of the source's tables that cannot go on, or fails unless the options allow deleting them.
func (s *session) tablesToDrop(ctx context.Context, owned []string) (drop []string, _ error) {
	existing, err := s.clusterTables(ctx)
	if err != nil {
		return nil, err
	}
	var faults []string
	for _, name := range owned {
		there, exists := existing[name]
		var fault string
		switch t := s.publication.Table(name); {
		case t == nil:
			fault = "is no longer in the publication, so its rows would go stale: add it again, or pass --drop %[1]s to delete it from the cluster"
		case exists && !sameKey(there, t.Definition):
			fault = "has another primary key than in the cluster: change that back, or pass --drop %[1]s to delete the table from the cluster and copy it again"
		default:
			continue
		}
		drop = append(drop, name)
		if exists && !slices.Contains(s.Drop, name) {
			faults = append(faults, fmt.Sprintf("table %[1]q "+fault, name))
		}
	}
	if len(faults) > 0 {
		return nil, upstream.Unfit("%s", strings.Join(faults, "\n"))
	}
	return drop, nil
}

func sameKey(a, b client.Table) bool {
	return slices.Equal(a.PrimaryKey, b.PrimaryKey) && !slices.ContainsFunc(a.Columns, func(c client.Column) bool {
		return slices.Contains(a.PrimaryKey, c.Name) && !hasColumn(b, c)
	})
}

func hasColumn(t client.Table, c client.Column) bool {
	return slices.ContainsFunc(t.Columns, func(own client.Column) bool {
		return own.Name == c.Name && own.Type == c.Type && (c.Scale == nil || *own.Scale == *c.Scale)
	})
}

// ownTables makes the source's tables just the publication's.
func (s *session) ownTables(ctx context.Context) error {
	drop, err := s.tablesToDrop(ctx, s.follower.Source().Tables)
	if err == nil && len(drop) > 0 {
		err = s.dropTables(ctx, drop)
	}
	if err != nil {
		return err
	}
	maps.DeleteFunc(s.note.Tables, func(name string, _ *tableNote) bool { return s.publication.Table(name) == nil })
	wanted := s.withPublished(nil)
	if slices.Equal(wanted, slices.Sorted(slices.Values(s.follower.Source().Tables))) {
		return nil
	}
	if err = s.follower.SetTables(ctx, wanted, s.Adopt); err != nil {
		return explainClaim(err)
	}
	return errReshaped // an adoption erases the note
}

// dropTables never leaves a table that is not whole as an ordinary one.
func (s *session) dropTables(ctx context.Context, names []string) (err error) {
	source, deleting := s.follower.Source(), ctx
	if source.Split {
		// Only a restart ends the pin that holds them. The note keeps the position.
		s.note.Start, s.note.Reach = max(s.note.Start, changes.LSN(source.LSN)), max(s.note.Reach, changes.LSN(source.Reach))
		if err = s.save(ctx); err == nil {
			deleting, err = s.follower.Restart(ctx)
		}
	} else {
		kept := slices.DeleteFunc(s.withPublished(source.Tables), func(name string) bool { return slices.Contains(names, name) })
		err = explainClaim(s.follower.SetTables(ctx, kept, s.Adopt))
	}
	for _, name := range names {
		if err != nil {
			break
		}
		switch err = s.client.DeleteTable(deleting, name); client.CodeOf(err) {
		case "", client.TableNotFound:
			err = nil
			s.Notify(fmt.Sprintf("deleted table %q from the cluster", name))
		case client.InUse:
			err = upstream.Unfit("table %q is no longer followed, but cannot be deleted (%s): end that use, delete the table, and follow again", name, err.Error())
		}
	}
	return err
}

// columnChange returns what gives a table of the cluster the columns of another. Outside the key, some names may stand for other columns than they did.
func columnChange(there, wanted client.Table, others ...string) (change client.TableChange, needed bool) {
	isOther := func(c client.Column) bool {
		return slices.Contains(others, c.Name) && !slices.Contains(wanted.PrimaryKey, c.Name)
	}
	for _, c := range there.Columns {
		if !hasColumn(wanted, c) || isOther(c) {
			change.Drop = append(change.Drop, c.Name)
		}
	}
	for _, c := range wanted.Columns {
		if !hasColumn(there, c) || isOther(c) {
			change.Add = append(change.Add, c)
		}
	}
	return change, len(change.Drop)+len(change.Add) > 0
}

// alterInPlace adds columns that are null and drops others. It is not known where in the stream that happened, so the source is next whole at the present.
// But a scheduled snapshot that is overdue would be lost by that, and is taken with the new columns.
func (s *session) alterInPlace(ctx context.Context, t *upstream.Table, there client.Table) error {
	change, needed := columnChange(there, t.Definition)
	if !needed {
		return nil
	}
	at, now, err := s.mark(ctx)
	if err != nil {
		return err
	}
	var writing context.Context
	if source := s.follower.Source(); !source.Due.IsZero() && source.Due.Before(now) {
		writing, err = s.follower.Split(ctx, client.LogPosition{LSN: source.LSN, Time: source.Time})
	} else {
		writing, err = s.leap(ctx, at, now)
	}
	if err != nil {
		return err
	}
	return s.alter(writing, there.Name, change)
}

func (s *session) alter(writing context.Context, table string, change client.TableChange) error {
	if _, err := s.client.AlterTable(writing, table, change); client.CodeOf(err) == client.InUse {
		return upstream.Unfit("the columns of table %q cannot change as they have in PostgreSQL: %s, and then follow again", table, err.Error())
	} else if err != nil {
		return fmt.Errorf("changing the columns of table %q: %w", table, err)
	}
	for _, name := range change.Drop {
		s.Notify(fmt.Sprintf("dropped column %q of table %q", name, table))
	}
	for _, c := range change.Add {
		s.Notify(fmt.Sprintf("added column %q to table %q", c.Name, table))
	}
	return nil
}

// readAttached puts the rows that new partitions have brought with them.
func (s *session) readAttached(ctx context.Context, t *upstream.Table) error {
	n := s.note.Tables[t.Definition.Name]
	for _, partition := range n.Attached {
		blank, err := s.conn.IsBlank(ctx, partition)
		if err == nil && !blank {
			s.Notify(fmt.Sprintf("table %q has got a partition that may have rows, which are being copied", t.Definition.Name))
			arrival := n.Arrivals[partition]
			arrival.Filled = true
			n.Arrivals[partition] = arrival
			err = s.readPartition(ctx, t, partition)
		}
		if err != nil {
			return err
		}
	}
	n.Attached = nil
	return s.save(ctx)
}

func (s *session) readPartition(ctx context.Context, t *upstream.Table, partition uint32) error {
	snapshot, writing, err := s.leapToSnapshot(ctx)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	reader, err := snapshot.Connect(ctx)
	if err != nil {
		return err
	}
	defer reader.Close()
	table, bytes := t.Compile(changes.History{}), 0
	var writes []changes.Write
	err = reader.ReadPartition(ctx, t, partition, func(row schema.Row) error {
		writes, bytes = append(writes, changes.Write{Table: table, Kind: changes.Put, Row: slices.Clone(row)}), bytes+len(row)
		if len(writes) < parallel.rows && bytes < parallel.bytes {
			return nil
		}
		err := s.writeInParallel(writing, writes, true)
		writes, bytes = writes[:0], 0
		return err
	})
	if err != nil {
		return err
	}
	return s.writeInParallel(writing, writes, true)
}
