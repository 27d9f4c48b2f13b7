package standing

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/system/timetable"
)

const (
	// A table has copies in the orders that most of its grants test, each measured by the projections that most of those show.
	mostOrders, mostProjections = 2, 4
	// lead is how long before a scheduled snapshot its tables' copies are built, and how long after it they are kept.
	lead = 3 * time.Hour
)

// Plan is a copy that a table's grants call for.
type Plan struct {
	Kind        Kind
	Table       *schema.Table
	Projections []schema.Projection
	// Dormant says that the table has schedules, and that none is due soon. Nothing is built then.
	Dormant bool
	// Over says that none was due lately either, and that the table has no measured export. A file is then kept only for as long as its rows do not change.
	Over bool

	order      schema.Order
	selections []*schema.Selection // one with each projection
}

// Plans returns the copies that a view calls for.
func Plans(v *meta.View, now time.Time) (plans []*Plan) {
	granted := map[*meta.OpenTable][]*schema.Selection{}
	for i := range v.Keys {
		for _, grant := range v.Keys[i].Grants {
			table := v.Table(grant.Table)
			if table == nil || v.Keys[i].Expired {
				continue
			}
			if s, err := table.Schema.Select(grant.Slice); err == nil && orderOf(s) != nil {
				granted[table] = append(granted[table], s)
			}
		}
	}
	for table, selections := range granted {
		for _, alike := range commonest(selections, mostOrders, func(s *schema.Selection) string { return OrderName(orderOf(s)) }) {
			plan := NewPlan(table.ID, alike)
			var last time.Time
			plan.Dormant, last = isDormant(v.Schedules, table.Schema.Definition().Name, now)
			plan.Over = plan.Dormant && now.Sub(last) > lead && !IsSliced(v, table.ID)
			plans = append(plans, plan)
		}
	}
	return plans
}

// IsSliced reports whether a table has a measured export.
func IsSliced(v *meta.View, table base.TableID) bool {
	return v.FindServed(func(e *meta.Export) bool { return e.Table == table && e.Recipe != nil }) != nil
}

// NewPlan returns the plan for some selections of a table, which have one order.
func NewPlan(table base.TableID, selections []*schema.Selection) *Plan {
	p := &Plan{Table: selections[0].Source(), order: orderOf(selections[0])}
	p.Kind = Kind{table, p.Table.Revision(), OrderName(p.order)}
	for _, alike := range commonest(selections, mostProjections, (*schema.Selection).Projection) {
		p.Projections, p.selections = append(p.Projections, alike[0].Projection()), append(p.selections, alike[0])
	}
	return p
}

func orderOf(s *schema.Selection) schema.Order {
	order, _ := s.Order()
	return order
}

// commonest groups selections by a name, and returns the largest groups.
func commonest[Name ~string](selections []*schema.Selection, most int, name func(*schema.Selection) Name) (largest [][]*schema.Selection) {
	groups := map[Name][]*schema.Selection{}
	for _, s := range selections {
		groups[name(s)] = append(groups[name(s)], s)
	}
	names := slices.SortedFunc(maps.Keys(groups), func(a, b Name) int { return cmp.Or(len(groups[b])-len(groups[a]), cmp.Compare(a, b)) })
	for _, name := range names[:min(most, len(names))] {
		largest = append(largest, groups[name])
	}
	return largest
}

// isDormant also returns when the last of a dormant table's schedules was due.
func isDormant(schedules []meta.Schedule, table string, now time.Time) (dormant bool, last time.Time) {
	for _, s := range schedules {
		if !slices.Contains(s.Tables, table) {
			continue
		}
		times, err := timetable.Parse(s.Cron, s.TimeZone)
		if err != nil || times.Upcoming(s.Last, now).Before(now.Add(lead)) {
			return false, last
		}
		dormant = true
		if s.Last.After(last) {
			last = s.Last
		}
	}
	return dormant, last
}
