package heartbeat

import (
	"fmt"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

func TestRangesWithLongKeysMakeNoLargeHeartbeatOrBriefing(t *testing.T) {
	const count = 2000
	key := func(i int) base.Key { return base.RowKey(1, fmt.Appendf(nil, "%04d%4000s", i, "")) }
	survey := new(control.Survey)
	for i := range count {
		d := base.Descriptor{ID: base.RangeID(i + 2), Span: base.Span{Start: key(i), End: key(i + 1)}, Generation: 1}
		survey.Ranges, survey.Led = append(survey.Ranges, meta.Range{Descriptor: d, Leader: 1, Term: 1}), append(survey.Led, control.Led{Range: d.ID})
	}
	var news mapNews
	var leaders meta.RangeMap
	var version, seen meta.MapVersion
	exchange := func(s *control.Survey, answer bool) (more bool) {
		hb, b := &control.Heartbeat{Survey: s, News: news.page(s)}, new(control.Briefing)
		version++
		for _, r := range leaders.NewsIn(hb.News) {
			r.Version = version
			leaders.Update(r)
		}
		if answer {
			b.Ranges, seen = leaders.Since(seen, version, control.MapPage)
		}
		if sent, got := len(statemachine.Encode(nil, hb)), len(statemachine.Encode(nil, b)); max(sent, got) > 2*meta.PageBytes {
			t.Fatalf("a heartbeat of %d bytes got a briefing of %d", sent, got)
		}
		return news.answered(hb, b) || answer && seen < version-1 && len(b.Ranges) > 0
	}
	for more := exchange(survey, false); more; {
		more = exchange(nil, false)
	}
	must.Equal(t, "ranges that the leader knows", len(leaders), count)
	for exchange(nil, true) {
	}
	must.Equal(t, "news once the node has been briefed", len(news.page(survey)), 0)
	survey.Ranges[7].Term++
	must.Equal(t, "news after an election", news.page(survey), survey.Ranges[7:8])
}
