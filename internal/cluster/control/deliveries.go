package control

import (
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// countsSettle is how long after an export's end the nodes' reports of its bytes are still added up.
const countsSettle = ViewTime

// deliveries answers a query, with counts that the log may not have yet.
func (l *Leader) deliveries(q meta.DeliveryQuery) *meta.DeliveryPage {
	var page meta.DeliveryPage
	l.inspect(func(m *meta.Machine) { page = m.Deliveries(q) })
	for i := range page.Exports {
		e := &page.Exports[i]
		e.Sent = max(e.Sent, l.sentOf(e.ID))
	}
	return &page
}

// sentOf returns how many of an export's bytes the nodes have reported so far.
func (l *Leader) sentOf(id meta.ExportID) int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	if r := l.exports[id]; r != nil {
		return r.speed.sent
	}
	return 0
}
