package meta

import (
	"fmt"
	"math"
	"regexp"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// A recovery may keep a change without its outcome, or an outcome without its change. A retry of such a request is neither carried out nor called a success.

// recentChanges is how many ids the catalog has, for a recovery from a replica that lags behind it.
const recentChanges = 256

// deletionPlace matches the end of a [deletionKey].
var deletionPlace = regexp.MustCompile(`^\d+ [a-z]+ "`)

// noteRecent lists a change of some name whose retry, judged afresh, could act on a later state of that name. One that gives a tag cannot.
func (m *Machine) noteRecent(o *Origin, s Subject) {
	if m.Format >= 5 && s != "" && o.Doubted && o.IfMatch == nil {
		m.Catalog.Recent = base.KeepLast(m.Catalog.Recent, recentChanges, o.ID)
	}
}

// DoubtOutcomes doubts those that are not known to have committed, since the recovery may leave their changes out.
func (m *Machine) DoubtOutcomes(committed func(key string) bool) {
	for _, place := range m.places(doneSpace, "", math.MaxInt) {
		switch {
		case committed(doneSpace + place):
		case deletionPlace.MatchString(place):
			m.store.Delete(doneSpace + place)
		default:
			m.doubtOutcome(place)
		}
	}
}

// takeRecent doubts the requests whose changes have come only with a catalog.
func (m *Machine) takeRecent() {
	for _, id := range m.Catalog.Recent {
		if !m.hasOutcome(&Origin{ID: id}) {
			m.doubtOutcome(string(id))
		}
	}
}

func (m *Machine) doubtOutcome(id string) {
	m.store.Set(doneSpace+id, statemachine.Encode(nil, &Done{Result: failure(base.ConditionFailed,
		"this request came before the meta group was recovered, and its answer is lost, so it is not carried out again: see whether its change is there, and if not, send it with a new id")}))
}

// unseenLossKey names a table's column, or the table itself if the column is empty.
func unseenLossKey(table, column string) string {
	return fmt.Sprintf("%sunseen %q %q", historySpace, table, column)
}

// noteUnseenLoss records a deletion or a drop that only replicas show. They do not know its request, so any that has an id may be a retry of it.
func (m *Machine) noteUnseenLoss(table, column string) {
	m.store.Set(unseenLossKey(table, column), []byte{1})
}

// mayRepeatUnseenLoss refuses a command that may be such a retry, and would take a later holder of the name.
func (m *Machine) mayRepeatUnseenLoss(c *Command) *Result {
	table, columns := c.DeleteTable, []string{""}
	if c.AlterTable != nil {
		table, columns = c.AlterTable.Name, c.AlterTable.Change.Drop
	}
	t := m.table(table)
	if m.Format < 5 || t == nil || !c.Origin.Doubted || c.Origin.IfMatch != nil || !slices.ContainsFunc(columns, func(column string) bool {
		exists := column == "" || slices.ContainsFunc(t.Definition.Columns, func(c schema.Column) bool { return c.Name == column })
		return exists && m.store.Get(unseenLossKey(table, column)) != nil
	}) {
		return nil
	}
	return new(failure(base.ConditionFailed, "this may be the retry of a request from before the meta group was recovered, which took an earlier holder of the name, "+
		"so nothing was done: if you mean table %q as it is now, send the request with its etag in If-Match", table))
}
