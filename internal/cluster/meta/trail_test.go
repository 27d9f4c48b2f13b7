package meta

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func (r *rig) traced(of Bounds) (all []base.Timestamp) {
	for page := uint64(0); ; {
		commits, next := r.ReadTrail(of, page)
		for _, c := range commits {
			all = append(all, c.TS)
		}
		page = next
		if page == 0 {
			return all
		}
	}
}

func TestTheTrailKeepsTheCommitsOfARangeThatIsDownAndOwnsUpToThoseThatItDrops(t *testing.T) {
	r := newRig(t)
	var spans []base.Span
	for i, s := range sections() {
		spans = append(spans, s.Span)
		r.expect("", Command{Ranges: []Range{{Descriptor: base.Descriptor{ID: base.RangeID(10 + i), Span: s.Span, Generation: 5}}}})
	}
	r.askVerdict(7, requestFor(7))
	down, sound, idle := BoundsOf(spans[0]), BoundsOf(spans[1]), BoundsOf(spans[3])
	must.Equal(t, "what is lacking before any commit names its ranges", r.TrailLacks(down), 7)
	var want []base.Timestamp
	for ts := base.Timestamp(10); ts < 3010; ts++ {
		request := requestFor(uint64(ts))
		request.Ranges = AppendMark(AppendMark(nil, spans[ts%2]), spans[2])
		r.askVerdict(ts, request)
		if ts%2 == 0 {
			want = append(want, ts)
		}
	}
	r.expect("", Command{SiftTrail: &SiftTrail{Before: 4, Keep: []base.RangeID{10}}})
	r.restart()
	must.Equal(t, "the commits of the range that is down", r.traced(down), want)
	must.Equal(t, "what it and an idle range lack", []base.Timestamp{r.TrailLacks(down), r.TrailLacks(idle)}, []base.Timestamp{7, 7})
	must.Equal(t, "another range's first commit after those that it lacks", r.traced(sound)[0], r.TrailLacks(sound)+2)

	r.expect("", Command{SiftTrail: &SiftTrail{Before: 5}})
	must.Equal(t, "the same for the first range, once it serves", r.traced(down)[0], r.TrailLacks(down)+2)
	must.Equal(t, "the first page", r.store.Get(trailKey(0)), nil)
}
