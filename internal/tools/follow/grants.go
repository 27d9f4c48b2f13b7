package follow

// A grant gives names, and in PostgreSQL a name can pass to another table or column. The note says what each name stood for when the cluster got it.
// A column that is another is dropped from the cluster's table and added again, which takes it from the grants. The cluster cannot do that
// to a key or to a table that is in use, and without the note nothing is known. So there the follower stops until an admin has decided.

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/tools/follow/upstream"
)

// checkGrants fails if a key has been granted one of some tables of the cluster, and that is not known to be the table of PostgreSQL which would fill it.
func (s *session) checkGrants(ctx context.Context, origin upstream.Origin, tables []string) error {
	doubted := slices.DeleteFunc(slices.Clone(tables), func(name string) bool {
		n := s.note.Tables[name]
		return n != nil && n.Shape.SameTable(s.publication.Table(name).Shape)
	})
	code := namesCode(origin, s.publication)
	if len(doubted) == 0 || s.KeepGrants == code {
		return nil
	}
	keys, err := s.client.Keys(ctx)
	if err != nil {
		return err
	}
	var faults []string
	for _, name := range doubted {
		granted := keysGranted(keys, name)
		if len(granted) > 0 {
			faults = append(faults, fmt.Sprintf("table %q is granted to the keys %q, and PostgreSQL's table or its columns may be others than those that were granted", name, granted))
		}
	}
	if len(faults) == 0 {
		return nil
	}
	return upstream.Unfit("%s\nEnd those grants, or check that they may cover what now has those names, and pass --keep-grants %s", strings.Join(faults, "\n"), code)
}

// keysGranted returns the names of the keys that name a table.
func keysGranted(keys []client.Key, table string) (names []string) {
	for _, k := range keys {
		if slices.Contains(k.Tables, table) || slices.ContainsFunc(k.Grants, func(g client.Grant) bool { return g.Table == table }) {
			names = append(names, k.Name)
		}
	}
	return names
}

// namesCode changes whenever a published name passes to another table or column. So a confirmation that stays in a service's command confirms nothing later.
func namesCode(origin upstream.Origin, p *upstream.Publication) string {
	text := fmt.Appendf(nil, "%q %q", origin.System, origin.DatabaseOID)
	for _, t := range p.Tables {
		text = fmt.Appendf(text, "\n%q %d", t.Definition.Name, t.OID)
		for _, c := range t.Shape.Columns {
			text = fmt.Appendf(text, " %q %d", c.Name, c.Number)
		}
	}
	return fmt.Sprintf("%.6x", sha256.Sum256(text))
}

// namesOnly returns a note without a slot, which says only what the names in the cluster stand for.
func (n *note) namesOnly(origin upstream.Origin) *note {
	kept := &note{Format: noteFormat, Strict: true, Origin: origin, Publication: n.Publication, Tables: map[string]*tableNote{}}
	for name, t := range n.Tables {
		kept.Tables[name] = &tableNote{Shape: t.Shape, Dropped: t.Dropped, Stale: "has a new slot"}
	}
	return kept
}

// doubtNames is for a log that may not be the one which was followed. A clone or a restored server can give the same numbers to other tables and columns.
func (n *note) doubtNames() {
	for _, t := range n.Tables {
		t.Shape.OID = 0
	}
}

// noteDropped lists the names that no longer stand for the columns that they did.
func (t *tableNote) noteDropped(was upstream.Shape) {
	for _, old := range was.Columns {
		stays := func(c upstream.ColumnShape) bool {
			return c.Name == old.Name && (c.Number == old.Number || was.OID != t.Shape.OID)
		}
		if !slices.ContainsFunc(t.Shape.Columns, stays) && !slices.Contains(t.Dropped, old.Name) {
			t.Dropped = append(t.Dropped, old.Name)
		}
	}
}
