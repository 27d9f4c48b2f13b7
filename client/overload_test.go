package client_test

import (
	"context"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/stream"
	fake "github.com/quarrytide/tidemark/internal/rigs/fakecluster"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

const outage = 5 * time.Second

// offerReads makes so many reads of a row in the course of an outage, whatever becomes of the earlier ones, and waits for all to succeed.
func offerReads(t *testing.T, c *client.Client, reads, id int) {
	c.ShareNoReads("ledger")
	var all sync.WaitGroup
	for range reads {
		all.Go(func() { readFrom(t, c, id) })
		time.Sleep(outage / time.Duration(reads))
	}
	all.Wait()
}

func refuseReads(code base.Code, until time.Time, count *atomic.Int64) fake.Fault {
	return func(_ int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
		if strings.HasSuffix(r.URL.Path, "/row") && time.Now().Before(until) {
			count.Add(1)
			fake.Refuse(w, base.Errorf(code, "not now"))
		} else {
			serve(w, r)
		}
	}
}

func TestAnOutageMultipliesNoLoadAndLeavesNoCallWaiting(t *testing.T) {
	fake.Simulate(t, func(t *testing.T) {
		const reads, id = 3000, 3 * fake.RowsPerRange
		cluster := fake.New(t, 4)
		c := cluster.Client(t, client.Config{URLs: []string{cluster.Nodes[0].URL}, RetryFor: time.Minute})
		offerReads(t, c, 10, id)
		var refused atomic.Int64
		end := time.Now().Add(outage)
		cluster.SetFault(refuseReads(base.Unavailable, end, &refused))
		offerReads(t, c, reads, id)
		if refused.Load() > 4*reads || time.Since(end) > 1500*time.Millisecond {
			t.Errorf("%d reads were refused %d times, and the last was served %v after the outage", reads, refused.Load(), time.Since(end))
		}
	})
}

func TestABacklogIsNotRefusedAgainAndAgain(t *testing.T) {
	fake.Simulate(t, func(t *testing.T) {
		const reads = 3000
		cluster := fake.New(t, 1)
		c := cluster.Client(t, client.Config{RetryFor: time.Minute})
		offerReads(t, c, 10, 1)
		var refused atomic.Int64
		end := time.Now().Add(2 * outage)
		cluster.SetFault(refuseReads(base.Busy, end, &refused))
		offerReads(t, c, reads, 1)
		if refused.Load() > 2*reads || time.Since(end) > 2*time.Second {
			t.Errorf("%d reads were refused %d times, and the last was served %v after the overload", reads, refused.Load(), time.Since(end))
		}
	})
}

func TestTheGivenNodeIsNotSentAllCallsWhenNoNodeIsUp(t *testing.T) {
	fake.Simulate(t, func(t *testing.T) {
		const id = 2 * fake.RowsPerRange
		cluster := fake.New(t, 3)
		c := cluster.Client(t, client.Config{URLs: []string{cluster.Nodes[0].URL}})
		offerReads(t, c, 10, id)
		var asked atomic.Int64
		cluster.SetFault(func(node int, _ http.ResponseWriter, r *http.Request, _ http.HandlerFunc) {
			if strings.HasSuffix(r.URL.Path, "/row") {
				asked.Store(int64(node))
			}
			fake.Hang(r)
		})
		for _, patience := range []time.Duration{outage, 100 * time.Millisecond} {
			time.Sleep(outage)
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			_, _ = c.Get(ctx, "ledger", key(id))
			cancel()
		}
		must.Equal(t, "the node that is asked first once all have failed", asked.Load(), 2)
	})
}

func TestSlowReadsAreNotAllRepeated(t *testing.T) {
	fake.Simulate(t, func(t *testing.T) {
		const reads = 5000
		s := startStreaming(t)
		s.set(func(_ net.Conn, f stream.Frame, run func() stream.Frame, reply func(stream.Frame)) {
			answer := run()
			time.Sleep(time.Duration(f.ID%2) * 400 * time.Millisecond)
			reply(answer)
		})
		offerReads(t, s.client, reads, 1)
		if s.calls.Load() > reads*13/10 {
			t.Errorf("%d reads were sent %d times", reads, s.calls.Load())
		}
		time.Sleep(time.Second)
	})
}

func TestANodeThatHasStalledIsNotFloodedWithConnections(t *testing.T) {
	fake.Simulate(t, func(t *testing.T) {
		s := startStreaming(t)
		var plain atomic.Int64
		end := time.Now().Add(outage)
		s.set(func(_ net.Conn, _ stream.Frame, run func() stream.Frame, reply func(stream.Frame)) {
			time.Sleep(time.Until(end))
			reply(run())
		})
		s.SetFault(func(_ int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
			if time.Now().Before(end) {
				plain.Add(1)
				time.Sleep(time.Until(end))
			}
			serve(w, r)
		})
		offerReads(t, s.client, 1000, 1)
		if plain.Load() > 10 {
			t.Errorf("it was sent %d plain requests, each on a connection of its own", plain.Load())
		}
	})
}

func TestANodeThatCouldNotServeIsSoonUsedAgain(t *testing.T) {
	fake.Simulate(t, func(t *testing.T) {
		const leader, id = 3, 3 * fake.RowsPerRange
		cluster := fake.New(t, 4)
		c := cluster.Client(t, client.Config{})
		awaitRoutes(t, c, 4)
		end := time.Now().Add(3300 * time.Millisecond)
		cluster.SetFault(func(node int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
			if node == leader && time.Now().Before(end) {
				fake.Refuse(w, base.Errorf(base.Unavailable, "no heartbeat"))
			} else {
				serve(w, r)
			}
		})
		c.Suspect(cluster.Nodes[leader].URL)
		for time.Since(end) < 500*time.Millisecond {
			readFrom(t, c, id)
			time.Sleep(10 * time.Millisecond)
		}
		must.Equal(t, "the node that serves", readFrom(t, c, id), leader)
	})
}

// The leader serves one call at a time, also those that other nodes pass on, and is offered twice as many as it can. Its stream is soon full, and each call on it is late.
func TestABusyLeadersCallsDoNotGoThroughOtherNodes(t *testing.T) {
	const calls, serviceTime = 4000, 2 * outage / 4000
	for name, offer := range map[string]func(*testing.T, *streaming){
		"reads": func(t *testing.T, s *streaming) { offerReads(t, s.client, calls, 1) },
		"commits among reads": func(t *testing.T, s *streaming) {
			var all sync.WaitGroup
			all.Go(func() { offerReads(t, s.client, calls*3/4, 1) })
			for range calls / 4 {
				all.Go(func() { must.Equal(t, "the commit's error", s.commit(t.Context()), nil) })
				time.Sleep(outage / (calls / 4))
			}
			all.Wait()
		},
	} {
		t.Run(name, func(t *testing.T) {
			fake.Simulate(t, func(t *testing.T) {
				s := &streaming{Cluster: fake.New(t, 3)}
				var busy atomic.Bool
				var sent, atOthers atomic.Int64
				turn := make(chan struct{}, 1)
				s.SetFault(func(node int, w http.ResponseWriter, r *http.Request, serve http.HandlerFunc) {
					inTurn := func(w http.ResponseWriter, r *http.Request) {
						if busy.Load() && (r.Method == http.MethodPost || strings.HasSuffix(r.URL.Path, "/row")) {
							sent.Add(1)
							if node != 0 {
								atOthers.Add(1)
							}
							turn <- struct{}{}
							time.Sleep(serviceTime)
							<-turn
						}
						serve(w, r)
					}
					if r.URL.Path == stream.Path {
						s.serveStream(w, r, inTurn)
					} else {
						inTurn(w, r)
					}
				})
				s.set(func(_ net.Conn, _ stream.Frame, run func() stream.Frame, reply func(stream.Frame)) { reply(run()) })
				s.client = s.Client(t, client.Config{})
				awaitRoutes(t, s.client, 3)
				s.awaitStream(t)
				busy.Store(true)
				offer(t, s)
				if atOthers.Load() > calls/10 || sent.Load() > calls*12/10 {
					t.Errorf("%d calls were sent %d times, of which %d were to other nodes", calls, sent.Load(), atOthers.Load())
				}
				time.Sleep(outage)
			})
		})
	}
}
