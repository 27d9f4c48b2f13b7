package route

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/txn"
	"github.com/quarrytide/tidemark/internal/rigs/memnet"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/replica"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/system/transport"
)

// member is a node with a transport and a book, and no replicas.
type member struct {
	*Book
	meta.Node
}

func startMember(t *testing.T, id base.NodeID, run uint64) member {
	l := memnet.Of(t).Listen()
	m := member{Node: meta.Node{ID: id, Addr: l.Addr().String()}}
	m.Book = NewBook(must.Get(transport.New(transport.Config{Addr: m.Node.Addr, Secret: []byte("a secret for the tests"), Dial: memnet.Of(t).Dial})))
	t.Cleanup(func() { m.Transport.Close() })
	m.Transport.Handle(MethodPoke, func(_ []byte, reply func([]byte, error)) { reply(nil, nil) })
	m.Transport.Identify(transport.Identity{Cluster: "test", Node: id, Run: run}, nil)
	m.Transport.Listen(l)
	return m
}

func (m member) call(to member) error {
	_, err := m.Transport.Call(context.Background(), to.Node.Addr, MethodPoke, nil)
	return err
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("waited in vain until %s", what)
		}
	}
}

func TestABookFollowsAMemberOnlyOnceItHasLeftAndNeverBack(t *testing.T) {
	one, original, copied := startMember(t, 1, 0), startMember(t, 2, 0), startMember(t, 2, 1)
	one.Learn([]meta.Node{original.Node})
	must.Do(original.call(one))
	if err := copied.call(one); err == nil || !strings.Contains(err.Error(), "may still be running as node 2, at "+original.Node.Addr) {
		t.Fatalf("beside its original, a copy's call gave %v", err)
	}
	original.Transport.Close()
	eventually(t, "the copy is admitted", func() bool { return copied.call(one) == nil })
	eventually(t, "the book has followed it", func() bool { return one.Book.Addr(2) == copied.Node.Addr })
	one.Learn([]meta.Node{original.Node}) // from a catalog that has yet to catch up
	must.Equal(t, "the address", one.Book.Addr(2), copied.Node.Addr)
	must.Equal(t, "the members to save", one.Latest([]meta.Node{original.Node}), []meta.Node{copied.Node})

	if err := startMember(t, 2, 0).call(one); err == nil || !strings.Contains(err.Error(), "a later run of node 2 has begun, at "+copied.Node.Addr) {
		t.Fatalf("the original's call gave %v", err)
	}
}

func TestABookDoesNotFollowAMemberThatRefusesIt(t *testing.T) {
	one, copyOfTwo := startMember(t, 1, 0), startMember(t, 2, 1)
	two := startMember(t, 2, 0)
	two.Transport.Close()
	one.Learn([]meta.Node{two.Node})
	copyOfTwo.Transport.Learn(map[base.NodeID]base.Run{1: {Number: 1, Addr: "the copy of node 1"}})
	eventually(t, "only the copy objects", func() bool {
		err := copyOfTwo.call(one)
		return err != nil && strings.Contains(err.Error(), "a later run of node 1")
	})
	must.Equal(t, "the address of node 2", one.Book.Addr(2), two.Node.Addr)
}

func TestAMemberHasNoAddressAtWhichAnotherAnswers(t *testing.T) {
	one, three := startMember(t, 1, 0), startMember(t, 3, 0)
	one.Learn([]meta.Node{{ID: 2, Addr: three.Node.Addr}})
	must.Do(one.call(three))
	must.Equal(t, "node 2 is alive", one.Alive(2), false)
}

func TestAWatchEndsWhenItsNodeDoesNotAnswer(t *testing.T) {
	one, two := startMember(t, 1, 0), startMember(t, 2, 0)
	deaf := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer deaf.Close()
	one.Learn([]meta.Node{two.Node, {ID: 3, Addr: deaf.Addr().String()}})
	live, cancel := one.WhileAlive(t.Context(), 2)
	defer cancel()
	silent, cancel := one.WhileAlive(t.Context(), 3)
	defer cancel()
	eventually(t, "the watch of a silent node ends", func() bool { return silent.Err() != nil })
	must.Do(live.Err())
}

// routerTo returns a router for one range, whose leader and other replica answer with functions.
func routerTo(t *testing.T, answers ...func(respond func(response))) *Router {
	self := startMember(t, 9, 0)
	entry := meta.Range{Descriptor: base.Descriptor{ID: 7, Span: base.TableSpan(1), Generation: 1}, Leader: 1, Term: 1}
	for i, answer := range answers {
		m := startMember(t, base.NodeID(i+1), 0)
		for _, method := range []transport.Method{MethodRead, MethodRange} {
			m.Transport.Handle(method, func(_ []byte, reply func([]byte, error)) {
				answer(func(resp response) { reply(statemachine.Encode(nil, &resp), nil) })
			})
		}
		self.Learn([]meta.Node{m.Node})
		entry.Descriptor.Replicas = append(entry.Descriptor.Replicas, base.Replica{ID: base.NewReplicaID(1, m.ID)})
	}
	r := New(&Map{}, &replica.Host{Config: replica.Config{Node: self.ID}}, self.Book)
	r.Map.Update(entry)
	return r
}

var (
	someKey = base.RowKey(1, []byte("k"))
	someRow = response{Body: Reading{Version: ranges.Version{TS: 5, Row: []byte("row")}}.encode()}
)

func TestAReadTakesAnAnswerThatComesAfterOthersWereAsked(t *testing.T) {
	asked := make(chan func(response), 100)
	r := routerTo(t, func(respond func(response)) { asked <- respond }, func(respond func(response)) {
		respond(response{Status: elsewhere})
		if len(asked) > 0 {
			(<-asked)(someRow)
		}
	})
	got, err := r.fetch(someKey)
	if string(got.Row) != "row" || got.Leader != 1 || err != nil {
		t.Errorf("the read gave %+v and %v", got, err)
	}
}

func TestAReadLooksBeyondALeaderThatHasHung(t *testing.T) {
	var asked atomic.Int32
	got, err := routerTo(t, func(func(response)) { asked.Add(1) }, func(respond func(response)) { respond(someRow) }).fetch(someKey)
	if string(got.Row) != "row" || got.Leader != 2 || err != nil || asked.Load() > 1 {
		t.Errorf("the read gave %+v and %v, after asking the leader %d times", got, err, asked.Load())
	}
}

func TestALateReadSeldomAsksAroundALeaderThatServesOthers(t *testing.T) {
	const late = 4 * readTime
	var asked atomic.Int32
	r := routerTo(t, func(respond func(response)) { time.AfterFunc(late, func() { respond(someRow) }) }, func(respond func(response)) {
		asked.Add(1)
		respond(response{Status: elsewhere})
	})
	r.serving.of(1).Store(new(time.Now().Add(time.Hour)))
	began := time.Now()
	got, err := r.fetch(someKey)
	if most := int32(time.Since(began) / readTime); string(got.Row) != "row" || err != nil || asked.Load() > most {
		t.Errorf("the read gave %+v and %v, after asking the follower %d times", got, err, asked.Load())
	}
	if noted := *r.serving.of(1).Load(); noted.Before(began) || noted.After(time.Now()) {
		t.Errorf("the leader's answer was noted at %v", noted)
	}
}

func TestACommandThatIsTooLargeIsNotTriedAgain(t *testing.T) {
	r := routerTo(t, func(respond func(response)) { respond(response{Status: tooLarge}) })
	for _, size := range []int{1, transport.MaxBody} { // refused by the leader, and by the transport
		_, err := r.do(t.Context(), &call{request: request{Key: someKey, Body: make([]byte, size)}}, time.Hour)
		if !errors.Is(err, txn.ErrNotApplied) || base.CodeOf(err) != base.TooLarge {
			t.Errorf("a command of %d bytes gave %v", size, err)
		}
	}
}
