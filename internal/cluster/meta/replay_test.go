package meta

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
)

// These are the answers that the commands of disk format 3 got, and must get again when their log is replayed.

func (r *rig) bare(id string, c Command) Command {
	c = r.from(id, c)
	c.Origin.Bare = true
	return c
}

func TestABareDeletionThatWasNeverAnsweredIsNotMadeAgain(t *testing.T) {
	forEachKind(t, func(r *rig, k named, want func(bool)) {
		r.expect("", r.bare("1", k.create))
		first := r.expect("", r.bare("2", k.remove)).Answering
		r.expect("", Command{Answering: first})

		r.expect("", r.bare("4", k.create))
		r.expect("", r.bare("5", k.remove))
		r.expect("", r.bare("6", k.create))
		r.expect("", Command{Answering: first})
		for range 2 { // the second is the node's own repeat
			r.expect(base.OutcomeUnknown, r.bare("7", k.remove))
		}
		want(true)
		r.expect("", r.bare("8", k.remove)) // the client insists
		want(false)

		r.expect("", r.bare("9", k.create))
		r.pass(unansweredTime)
		r.expect("", r.bare("10", k.remove))
		want(false)
	})
}

func TestOnlyOneOfTwoBareDeletionsSucceeds(t *testing.T) {
	forEachKind(t, func(r *rig, k named, want func(bool)) {
		notFound := base.NotFound
		if k.remove.DeleteTable != "" {
			notFound = base.TableNotFound
		}
		proxied := func(id string) Command {
			c := r.bare(id, k.remove)
			c.Origin.Proxied = true
			return c
		}
		r.expect("", r.bare("1", k.create))
		r.expect("", r.bare("2", k.remove))
		r.expect(notFound, r.bare("3", k.remove))
		r.expect(base.OutcomeUnknown, proxied("4")) // it may be the proxy's repeat of the first
		r.expect(notFound, proxied("5"))
		want(false)
	})
}

func TestABareDeletionThatAProxyMayHaveHeldMustBeSentAgain(t *testing.T) {
	forEachKind(t, func(r *rig, k named, want func(bool)) {
		requests := 0
		send := func(code base.Code, route string, c Command) {
			r.t.Helper()
			requests++
			c = r.bare(fmt.Sprint(requests), c)
			c.Origin.Undated, c.Origin.Proxied, c.Origin.Route = true, route != "direct", route
			if a := r.expect(code, c).Answering; a != nil {
				r.expect("", Command{Answering: a})
			}
		}
		r.pass(time.Hour)
		for _, route := range []string{"proxy", "proxy", "direct", "direct"} { // none of these can have been held
			send("", route, k.create)
			send("", route, k.remove)
		}
		send("", "direct", k.create)
		for range 2 { // the proxy stalls twice, and has held three copies each time
			for range 3 {
				send(base.OutcomeUnknown, "proxy", k.remove)
				r.pass(leastRepeatPause / 4)
			}
			r.restart()
			r.pass(unansweredTime)
		}
		want(true)
		send(base.OutcomeUnknown, "proxy", k.remove)
		r.pass(leastRepeatPause)
		send("", "proxy", k.remove)
		want(false)

		send("", "proxy", k.create)
		send(base.OutcomeUnknown, "another proxy", k.remove)
		r.pass(successorTime)
		send("", "another proxy", k.remove)
		want(false)
	})
}

func TestAnIDDoesNotShowThatADeletionWasNotHeld(t *testing.T) {
	forEachKind(t, func(r *rig, k named, want func(bool)) {
		held := func() Command {
			c := r.from("held", k.remove)
			c.Origin.Undated, c.Origin.Proxied, c.Origin.Route = true, true, "proxy"
			return c
		}
		r.pass(time.Hour)
		for i, c := range []Command{k.create, k.remove, k.create} {
			r.expect("", r.from(fmt.Sprint(i), c))
		}
		r.expect(base.OutcomeUnknown, held())
		r.pass(leastRepeatPause)
		byItsNode := held()
		byItsNode.Origin.Doubted = true
		r.expect(base.OutcomeUnknown, byItsNode)
		want(true)
		r.expect("", held())
		want(false)
	})
}
