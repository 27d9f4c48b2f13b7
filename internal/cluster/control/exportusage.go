package control

import "github.com/quarrytide/tidemark/internal/cluster/meta"

// usageOf returns only the time, and the figures of some exports. Every partner asks for its own, so this looks at no range.
func (l *Leader) usageOf(ids []meta.ExportID) *meta.Usage {
	u, storage := &meta.Usage{Now: l.now(), Walls: l.voterClocks()}, l.storageNodes()
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, id := range ids {
		if r := l.exports[id]; r != nil {
			u.Exports = append(u.Exports, l.describeUse(id, r, r.held, storage))
		}
	}
	return u
}

// describeUse returns an export's figures. The caller holds l.mu.
func (l *Leader) describeUse(id meta.ExportID, r *exportReport, held holding, storage []meta.Node) meta.ExportUsage {
	return meta.ExportUsage{
		ID: id, HeldBytes: held.reported, SentBytes: r.speed.sent, Rate: r.speed.rate, MinuteRate: r.speed.minuteRate(),
		LimitedBy: l.bottleneck(&r.speed, storage), Prepared: r.prepared,
	}
}
