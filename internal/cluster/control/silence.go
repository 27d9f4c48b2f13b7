package control

import (
	"time"

	"github.com/quarrytide/tidemark/internal/base"
)

// Briefings say how long each node that is down has been silent, so that a new leader does not put its repair off.
// Only placement counts on that. Whatever gives a node's data up goes by [Leader.silence], which is what this leader has itself failed to hear.

// silencesLast is how long a briefing's silences are good for. It covers a failover. After longer, those nodes may well have come and gone.
const silencesLast = 10 * time.Second

// toldSilences are those of a node's last briefing.
type toldSilences struct {
	silences []Silence
	asked    time.Duration // when the node asked for that, by [boottime.Now]
}

// inherit returns the silences with which a term begins. The time since the briefing is not added, since nobody may have been listening.
func (t *toldSilences) inherit(now time.Duration) map[base.NodeID]time.Duration {
	if t == nil || now-t.asked > silencesLast {
		return nil
	}
	inherited := map[base.NodeID]time.Duration{}
	for _, s := range t.silences {
		inherited[s.Node] = s.For
	}
	return inherited
}

// wholeSilence returns for how long this leader and those before it have listened, and not heard from a node. The caller holds l.mu.
func (l *Leader) wholeSilence(id base.NodeID) time.Duration {
	if n := l.nodes[id]; n != nil && !n.heard.IsZero() {
		return l.silence(id)
	}
	return max(l.silence(id), l.inherited[id]+l.presence.now().Sub(l.began))
}
