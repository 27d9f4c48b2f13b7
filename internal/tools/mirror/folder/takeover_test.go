package folder

import (
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// This is a model of runs on a file system without locks, in which each may stop for ever at any step. Run i makes copy i.

const modelRuns = 3

// set has a bit for each copy.
type set uint8

func only(i int) set { return 1 << i }

type modelRun struct {
	next           int // of its steps
	links, folders set // that it has listed
}

type model struct {
	owner, current int
	links, drafts  set
	copies         set
	harmed         set // some of their files have been removed
	runs           [modelRuns]modelRun
}

// step reports whether the run goes on.
type step func(m *model, r *modelRun, me int) bool

func always(do func(m *model, r *modelRun, me int)) step {
	return func(m *model, r *modelRun, me int) bool {
		do(m, r, me)
		return true
	}
}

var (
	takeClaim  = always(func(m *model, _ *modelRun, me int) { m.owner = me })
	checkClaim = step(func(m *model, _ *modelRun, me int) bool { return m.owner == me })

	listDrafts  = always(func(m *model, r *modelRun, _ int) { r.links, r.folders = m.links, m.drafts })
	removeLinks = always(func(m *model, r *modelRun, _ int) { m.links &^= r.links })
	emptyDrafts = always(func(m *model, r *modelRun, _ int) { m.harmed |= r.folders & m.drafts })

	makeDraft = always(func(m *model, _ *modelRun, me int) { m.drafts |= only(me) })
	makeLink  = always(func(m *model, _ *modelRun, me int) { m.links |= only(me) })
	moveDraft = always(func(m *model, _ *modelRun, me int) { m.drafts, m.copies = m.drafts&^only(me), m.copies|only(me) })
	moveLink  = step(func(m *model, _ *modelRun, me int) bool {
		if m.links&only(me) == 0 {
			return false
		}
		m.links, m.current = m.links&^only(me), me
		return true
	})

	listCopies  = always(func(m *model, r *modelRun, me int) { r.folders = m.copies &^ only(me) }) // with --keep 1
	emptyCopies = always(func(m *model, r *modelRun, _ int) { m.harmed |= r.folders })
)

// explore returns how many states the runs can reach, and whether current leads to a whole copy in each.
func explore(steps ...step) (states int, sound bool) {
	start := model{owner: modelRuns, current: modelRuns, copies: only(modelRuns)}
	seen, queue := map[model]bool{start: true}, []model{start}
	for ; len(queue) > 0; queue = queue[1:] {
		if m := queue[0]; m.copies&^m.harmed&only(m.current) == 0 {
			return len(seen), false
		}
		for me := range modelRuns {
			m := queue[0]
			if r := &m.runs[me]; r.next < len(steps) && steps[r.next](&m, r, me) {
				r.next++
			}
			if !seen[m] {
				seen[m], queue = true, append(queue, m)
			}
		}
	}
	return len(seen), true
}

func TestCurrentIsWholeInEveryOrderOfRunsWithoutLocks(t *testing.T) {
	states, sound := explore(takeClaim, listDrafts, checkClaim, removeLinks, emptyDrafts, makeDraft, makeLink, checkClaim, moveDraft, moveLink, listCopies, checkClaim, emptyCopies)
	t.Log(states, "states")
	must.Equal(t, "sound", sound, true)
}

func TestTheModelNeedsEachRule(t *testing.T) {
	for mistake, steps := range map[string][]step{
		"drafts go before links":   {takeClaim, listDrafts, checkClaim, emptyDrafts, removeLinks, makeDraft, makeLink, checkClaim, moveDraft, moveLink, listCopies, checkClaim, emptyCopies},
		"links stay":               {takeClaim, makeDraft, makeLink, checkClaim, moveDraft, moveLink, listCopies, checkClaim, emptyCopies},
		"the link follows a check": {takeClaim, listDrafts, checkClaim, removeLinks, emptyDrafts, makeDraft, checkClaim, makeLink, moveDraft, moveLink, listCopies, checkClaim, emptyCopies},
		"drafts are listed late":   {takeClaim, checkClaim, listDrafts, removeLinks, emptyDrafts, makeDraft, makeLink, checkClaim, moveDraft, moveLink, listCopies, checkClaim, emptyCopies},
		"copies are listed late":   {takeClaim, listDrafts, checkClaim, removeLinks, emptyDrafts, makeDraft, makeLink, checkClaim, moveDraft, moveLink, checkClaim, listCopies, emptyCopies},
	} {
		_, sound := explore(steps...)
		must.Equal(t, "sound if "+mistake, sound, false)
	}
}
