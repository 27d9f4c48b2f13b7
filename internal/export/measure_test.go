package export

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/export/supply"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// followPlan answers a plan's requests in a random order, each for as many sections as answerFor says. Three homes take turns.
func followPlan(t *testing.T, sections int, bytesEach int64, answerFor func(asked int) int) (requests, mostAtOnce int) {
	t.Helper()
	plan := measuringPlan{sections: sections, homeOf: func(section int) base.NodeID { return base.NodeID(1 + section%3) }}
	random, taken := rand.New(rand.NewPCG(1, 2)), int64(0)
	var pending [][]int
	for ; plan.done < sections; requests++ {
		pending = append(pending, plan.requests()...)
		mostAtOnce = max(mostAtOnce, len(pending))
		i := random.IntN(len(pending))
		asked := pending[i]
		pending = slices.Delete(pending, i, i+1)
		var runs [][]piece.Run
		for _, section := range asked[:answerFor(len(asked))] {
			must.Equal(t, "a section's home", plan.homeOf(section), plan.homeOf(asked[0]))
			totals := base.Totals{Rows: int64(section)}
			totals.In[base.NDJSON].Bytes = bytesEach
			runs = append(runs, []piece.Run{{Totals: totals}})
		}
		plan.note(asked, runs, func(runs []piece.Run) {
			must.Equal(t, "the next section", runs[0].Totals.Rows, taken)
			taken++
		})
	}
	must.Equal(t, "sections handed on", taken, int64(sections))
	return requests, mostAtOnce
}

func TestAMeasurementAsksAboutEachSectionOnce(t *testing.T) {
	t.Parallel()
	all := func(asked int) int { return asked }
	must.Equal(t, "a small slice's requests, and the most at once", fmt.Sprint(followPlan(t, 300, 1000, all)), "3 3")
	must.Equal(t, "those of a large one", fmt.Sprint(followPlan(t, 300, 2*supply.FurtherBytes, func(int) int { return 1 })), fmt.Sprint(300, measuringCalls))
	if requests, _ := followPlan(t, 64_000, 1000, all); requests > 2*64_000/supply.SectionsAtOnce {
		t.Errorf("a small slice of 64,000 sections took %d requests", requests)
	}
}

func TestAMeasurementAsksAgainForTheSectionsThatAnAnswerLeftOut(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(3, 4))
	followPlan(t, 3*measuredAhead, 1000, func(asked int) int { return 1 + random.IntN(asked) })
}

// A home that has yet to sort its sections answers for only the first of a request.
func TestAMeasurementLooksHomesUpAgainOnlyIfTheyMove(t *testing.T) {
	lookups, homes := 0, 24
	plan := measuringPlan{sections: 6400, homeOf: func(section int) base.NodeID {
		lookups++
		return base.NodeID(1 + section%homes)
	}}
	for pending := plan.requests(); len(pending) > 0; pending = append(pending[1:], plan.requests()...) {
		asked := pending[0]
		if plan.answered == 1000 {
			homes--
		}
		if plan.answered > 1100 && slices.ContainsFunc(asked, func(section int) bool { return section%homes != asked[0]%homes }) {
			t.Fatalf("after %d answers, a request is still for the sections of a former home", plan.answered)
		}
		plan.note(asked, make([][]piece.Run, 1), func([]piece.Run) {})
	}
	must.Equal(t, "sections handed on", plan.done, plan.sections)
	if lookups > 3*plan.sections {
		t.Errorf("%d sections took %d lookups", plan.sections, lookups)
	}
}
