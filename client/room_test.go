package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// queueingNodes commit one transaction after another, on a simulated clock.
type queueingNodes struct {
	each time.Duration
	hung string // the host that answers nothing

	mu             sync.Mutex
	busyUntil      time.Time
	underWay, most int
}

func (q *queueingNodes) RoundTrip(r *http.Request) (*http.Response, error) {
	body, took := `{"status":"ok"}`, time.Duration(0)
	if r.URL.Host == q.hung {
		<-r.Context().Done()
		return nil, context.Cause(r.Context())
	}
	if r.URL.Path == txnPath {
		q.mu.Lock()
		q.busyUntil = time.Now().Add(max(time.Until(q.busyUntil), 0) + q.each)
		q.underWay++
		body, took, q.most = `{"ts":"1"}`, time.Until(q.busyUntil), max(q.most, q.underWay)
		q.mu.Unlock()
		defer func() {
			q.mu.Lock()
			defer q.mu.Unlock()
			q.underWay--
		}()
	}
	select {
	case <-time.After(took):
		return &http.Response{StatusCode: http.StatusOK, ContentLength: int64(len(body)), Body: io.NopCloser(strings.NewReader(body))}, nil
	case <-r.Context().Done():
		return nil, context.Cause(r.Context())
	}
}

// offer starts a commit at every interval, and counts the outcomes by their code.
func (q *queueingNodes) offer(t *testing.T, urls []string, count int, interval, limit time.Duration) map[Code]int {
	// With -race, Go 1.26 crashes in its own runtime when several threads fire one bubble's timers.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	outcomes := map[Code]int{}
	synctest.Test(t, func(t *testing.T) {
		c := must.Get(New(Config{URLs: urls, Transport: q}))
		var all sync.WaitGroup
		for range count {
			time.Sleep(interval)
			all.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), limit)
				defer cancel()
				_, err := c.Commit(ctx)
				code := CodeOf(err)
				if code != OutcomeUnknown && errors.Is(err, context.DeadlineExceeded) {
					code = Busy
				}
				q.mu.Lock()
				defer q.mu.Unlock()
				outcomes[code]++
			})
		}
		all.Wait()
		c.Close()
		time.Sleep(time.Minute)
	})
	return outcomes
}

func TestAnOverloadWaitsInTheClientAndWhatIsSentCommitsInTime(t *testing.T) {
	const capacity, seconds = 2000, 10
	q := &queueingNodes{each: time.Second / capacity}
	outcomes := q.offer(t, []string{"http://one"}, 3*capacity*seconds, q.each/3, 2*time.Second)
	if q.most != idleConnsPerNode || outcomes[""] < capacity*seconds || outcomes[Busy] == 0 || len(outcomes) != 2 {
		t.Errorf("%d were under way at once, and the outcomes were %v", q.most, outcomes)
	}
}

// If they were sent to it, each roomful would have to find out by itself, one after another.
func TestCommitsThatWaitedForAHungNodeGoToAnother(t *testing.T) {
	const count = 12 * idleConnsPerNode
	q := &queueingNodes{each: time.Microsecond, hung: "one"}
	must.Equal(t, "outcomes", q.offer(t, []string{"http://one", "http://two"}, count, 0, 2*time.Second), map[Code]int{"": count})
}

func TestRangesThatAreStuckLeavePlacesForOthers(t *testing.T) {
	in := func(starts ...string) func() []rangeName {
		return func() (names []rangeName) {
			for _, start := range starts {
				names = append(names, rangeName{"t", start})
			}
			return names
		}
	}
	p := &newCommitRoom().streamed
	var stuck []*ticket
	for _, start := range []string{"x", "y"} {
		for i := range 1000 {
			stuck = append(stuck, p.ask(time.Unix(int64(len(stuck)), 0), in(string(rune('a'+i%10)), start)))
		}
		other := p.ask(time.Now(), in("a", "b"))
		must.Equal(t, "a commit of other ranges has to wait", other.given != nil, false)
		other.leave()
	}
	stuck[len(stuck)-1].leave() // it gives up
	for _, each := range stuck[:len(stuck)-1] {
		must.Equal(t, "the oldest still waits", each.queued != nil, false)
		each.leave()
	}
	must.Equal(t, "what is left", p.used+len(p.wanted)+len(p.held)+len(p.waiting), 0)
}

func TestAStallSaysNothingOfHowLongCommitsTake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const each = 100 * time.Millisecond
		room, before := newCommitRoom(), time.Now()
		time.Sleep(5 * time.Second)
		for range 100 {
			room.noteCommit(before)
		}
		must.Equal(t, "the usual time after a stall", room.usual.Load(), 0)
		for range 100 {
			time.Sleep(each)
			room.noteCommit(time.Now().Add(-each))
		}
		must.Equal(t, "the usual time later", time.Duration(room.usual.Load()).Round(time.Millisecond), each)
	})
}

func TestAStallsBacklogIsSentWhileItHasASecondLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		room, before := newCommitRoom(), time.Now()
		time.Sleep(5 * time.Second)
		for range 300 {
			time.Sleep(20 * time.Millisecond)
			room.noteCommit(time.Now().Add(-2 * time.Second))
		}
		must.Equal(t, "the time that one from the stall needs", room.timeNeeded(before), time.Second)
		must.Equal(t, "the time that a later one needs", room.timeNeeded(time.Now()).Round(time.Second), 4*time.Second)
	})
}

func TestARepeatKeepsItsAgeInTheQueue(t *testing.T) {
	p, tickets := &places{size: 1}, map[int64]*ticket{}
	for _, began := range []int64{0, 5, 6, 8, 1, 3, 7, 2, 4} {
		tickets[began] = p.ask(time.Unix(began, 0), func() []rangeName { return nil })
	}
	for began := range int64(len(tickets)) {
		must.Equal(t, "the oldest still waits", tickets[began].queued != nil, false)
		tickets[began].leave()
	}
}
