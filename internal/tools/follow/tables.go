package follow

// This file gives the cluster the publication's tables and columns, before the stream is applied to them.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/quarrytide/tidemark/client"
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
		if err = s.addColumns(ctx, t, existing[t.Definition.Name]); err != nil {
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
		if err == nil && !n.needsCopy() {
			err = s.conn.FindBlank(ctx, t, n.Shape)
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
func (s *session) tablesToDrop(existing map[string]client.Table, owned []string) (drop []string, _ error) {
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
	existing, err := s.clusterTables(ctx)
	if err != nil {
		return err
	}
	drop, err := s.tablesToDrop(existing, s.follower.Source().Tables)
	drop = slices.DeleteFunc(drop, func(name string) bool { return existing[name].Name == "" })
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

// dropTables deletes tables while they are still the source's, so that none is ever an ordinary one with stale rows.
// That needs a split. A source that was whole is so again afterwards, even if a table cannot be deleted.
func (s *session) dropTables(ctx context.Context, names []string) error {
	before := s.follower.Source()
	deleting, err := s.splitToDelete(ctx)
	if err != nil {
		return err
	}
	for _, name := range names {
		err = cmp.Or(err, s.dropTable(deleting, name))
	}
	if before.Split {
		return err
	}
	return errors.Join(err, s.follower.Commit(ctx, client.LogPosition{LSN: before.LSN, Time: before.Time}))
}

// splitToDelete keeps the last whole instant for exports, except in a cluster whose pin of that would forbid the deletion.
func (s *session) splitToDelete(ctx context.Context) (context.Context, error) {
	const yieldingPinsSince = 7
	status, err := s.client.Status(ctx)
	if err != nil {
		return nil, err
	}
	source := s.follower.Source()
	if source.LSN == 0 || status.ClusterVersion < yieldingPinsSince {
		return s.giveUpPosition(ctx)
	}
	return s.follower.Leap(ctx, client.LogPosition{LSN: source.LSN, Time: source.Time})
}

func (s *session) dropTable(deleting context.Context, name string) error {
	err := s.client.DeleteTable(deleting, name)
	switch client.CodeOf(err) {
	case "", client.TableNotFound:
		s.Notify(fmt.Sprintf("deleted table %q from the cluster", name))
		return nil
	case client.InUse:
		return upstream.Unfit("table %q cannot be deleted (%s): end that use, and follow again", name, err.Error())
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

// addColumns gives the cluster a table's new columns. It is not known where in the stream they came, so the source is next whole at the present.
func (s *session) addColumns(ctx context.Context, t *upstream.Table, there client.Table) error {
	change, needed := columnChange(there, t.Definition)
	if !needed {
		return nil
	}
	writing, err := s.leap(ctx)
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
