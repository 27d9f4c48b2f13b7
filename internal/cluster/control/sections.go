package control

import (
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// logSections logs pages of the tables' sections at a pin, until the rest of them make about one page. It returns that rest.
func (l *Leader) logSections(ts base.Timestamp, tables []base.TableID, all [][]base.Extent) (rest []meta.Sections, _ error) {
	room := meta.PageBytes
	for i, table := range tables {
		left := meta.Sections(all[i])
		for page := left.FirstPage(); len(left) > 0 && (len(page) < len(left) || page.Msgsize() > room); page = left.FirstPage() {
			if _, err := l.mustApply(l.ctx, &meta.Command{Sections: &meta.SectionsPage{TS: ts, Table: table, Sections: page}}); err != nil {
				return nil, err
			}
			left = left[len(page):]
		}
		rest, room = append(rest, left), room-left.Msgsize()
	}
	return rest, nil
}

// sections returns a page of sections, or nil if nothing holds them any more.
func (l *Leader) sections(of *SectionsOf) (page meta.Sections) {
	l.inspect(func(m *meta.Machine) {
		all := m.Sections(of.TS, of.Table)
		if of.Recipe != "" {
			all = m.MeasuredSections(of.TS, of.Recipe)
		}
		if of.Skip < len(all) {
			page = all[of.Skip:].FirstPage()
		}
	})
	return page
}
