package replica

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/storage/replica/observer"
	"github.com/quarrytide/tidemark/internal/storage/replica/wire"
)

// The voters are on nodes 1 to 3, and their observers on this one.
const exportNode base.NodeID = 4

// rigDirectory is a [Directory] that is always up to date.
type rigDirectory struct {
	*rig
	room atomic.Int32
}

func (d *rigDirectory) leaders() (leaders []*Replica) {
	for id := range exportNode {
		if h := d.host(id); h != nil {
			leaders = append(leaders, slices.DeleteFunc(h.Replicas(), func(r *Replica) bool { return !r.Leads() })...)
		}
	}
	return leaders
}

func (d *rigDirectory) Voters(key base.Key) []base.NodeID {
	for _, r := range d.leaders() {
		if n := r.host.Node; r.Descriptor().Span.Contains(key) {
			return []base.NodeID{n, n%3 + 1, (n+1)%3 + 1}
		}
	}
	return []base.NodeID{1, 2, 3}
}

func (d *rigDirectory) Assigned() (assigned []base.Descriptor) {
	for _, r := range d.leaders() {
		if r.Descriptor().Observer == exportNode {
			assigned = append(assigned, r.Descriptor())
		}
	}
	return assigned
}

func (d *rigDirectory) Room() observer.Room { return observer.Room(d.room.Load()) }

func (d *rigDirectory) PartnersWait() bool { return false }

type rigFeed struct {
	*observer.Feed
	directory *rigDirectory
}

func setRoom(f rigFeed, room observer.Room) { f.directory.room.Store(int32(room)) }

func (r *rig) startFeed() rigFeed {
	directory := &rigDirectory{rig: r}
	feed := rigFeed{r.host(exportNode).StartFeed(directory), directory}
	setRoom(feed, observer.RoomForSeeds)
	return feed
}

// withObserver is [withRig] with an observer of firstRange, in which the key b is "0".
func withObserver(t *testing.T, test func(t *testing.T, r *rig, leader *Replica, feed rigFeed)) {
	withRig(t, exportNode, 3, func(t *testing.T, r *rig) {
		leader, feed := r.leader("b", 1), r.startFeed()
		r.check(errors.Join(propose(leader, "b 0"), leader.SetObservers(t.Context(), base.Observers{First: exportNode})))
		r.awaitValue(exportNode, "b", "0")
		test(t, r, leader, feed)
	})
}

func (r *rig) wantSnapshots(want int) {
	r.t.Helper()
	time.Sleep(2 * observer.LookEvery)
	synctest.Wait()
	must.Equal(r.t, "snapshots installed", r.installed, want)
}

func TestAnObserverFollowsSplitsAndChangesOfLeaderWithoutAnotherSnapshot(t *testing.T) {
	withObserver(t, func(t *testing.T, r *rig, left *Replica, _ rigFeed) {
		r.check(errors.Join(propose(left, "x 1"), propose(left, "split m"), propose(left, "b 1")))
		r.check(propose(r.leader("x", 1), "x 2"))
		r.crash(1)
		r.check(errors.Join(propose(r.leader("b", 2, 3), "b 2"), propose(r.leader("x", 2, 3), "x 3")))
		r.awaitValue(exportNode, "b", "012")
		r.awaitValue(exportNode, "x", "123")
		r.wantSnapshots(1)
		must.Equal(t, "the new range's observer", r.leader("x", 2, 3).Descriptor().Observer, exportNode)
		must.Equal(t, "logs on the export node", len(r.host(exportNode).Log.Groups()), 0)
	})
}

func TestAnObserverNeitherVotesNorLeadsNorAppliesWhatIsNotCommitted(t *testing.T) {
	withObserver(t, func(t *testing.T, r *rig, leader *Replica, _ rigFeed) {
		own := r.host(exportNode).Replica(firstRange)
		must.Equal(t, "members", len(leader.CaughtUp()), 3)
		must.Equal(t, "a command", propose(own, "b 1"), ErrNotLeader)
		must.Equal(t, "a read", confirm(own), ErrNotLeader)

		r.lose(func(from, to base.NodeID, _ *wire.Message) bool { return from != exportNode && (from == 1 || to == 1) })
		answer := submit(leader, "b lost")
		time.Sleep(observer.IdleFetchEvery + observer.FetchEvery)
		must.Equal(t, "with only the leader and the observer", <-answer, ErrUnknown)
		must.Equal(t, "the observer's value", value(own, "b"), "0")
		r.check(propose(r.leader("b", 2, 3), "b kept"))
		r.awaitValue(exportNode, "b", "0kept")
	})
}

func TestAnObserverAsksInBatchesAndWakesNoRange(t *testing.T) {
	withObserver(t, func(t *testing.T, r *rig, leader *Replica, feed rigFeed) {
		var questions, others int
		count := func(during func()) {
			r.lose(func(from, to base.NodeID, _ *wire.Message) bool {
				if from == exportNode || to == exportNode {
					questions++
				} else {
					others++
				}
				return false
			})
			during()
			r.heal()
		}
		count(func() {
			for range 1000 {
				r.check(propose(leader, "c ."))
				time.Sleep(time.Millisecond)
			}
		})
		if most := int(time.Second/observer.FetchEvery) + 1; questions > most || feed.Lag() > 2*observer.FetchEvery {
			t.Fatalf("in a second of writes it asked %d times, and is %v behind", questions, feed.Lag())
		}
		time.Sleep(2 * idleTicks * tick)
		others = 0
		count(func() {
			time.Sleep(10 * time.Second)
			r.crash(exportNode)
			time.Sleep(10 * time.Second)
			r.start(exportNode)
			r.startFeed()
			r.awaitValue(exportNode, "c", strings.Repeat(".", 1000))
		})
		must.Equal(t, "messages between the voters of a sleeping range", others, 0)
	})
}

func TestCatchUpWaitsForNoTimer(t *testing.T) {
	withObserver(t, func(t *testing.T, r *rig, left *Replica, feed rigFeed) {
		time.Sleep(time.Second + observer.FetchEvery/2)
		r.check(propose(left, "split m"))
		synctest.Wait()
		r.check(propose(r.host(1).Holding("x"), "x 1"))
		synctest.Wait()
		began := time.Now()
		must.Equal(t, "caught up", feed.CatchUp(t.Context(), "x"), true)
		must.Equal(t, "the value", value(r.host(exportNode).Holding("x"), "x"), "1")
		must.Equal(t, "the time that took", time.Since(began), 0)
		must.Equal(t, "a key that it does not hold", feed.CatchUp(t.Context(), "~"), false)
	})
}

func TestAnObserverCarriesOnFromWhatItsDiskKept(t *testing.T) {
	withObserver(t, func(_ *testing.T, r *rig, leader *Replica, _ rigFeed) {
		r.check(propose(leader, "b 1"))
		r.awaitValue(exportNode, "b", "01")
		r.host(exportNode).Checkpoint()
		r.check(errors.Join(propose(leader, "b 2"), propose(leader, "x 1"), propose(leader, "split m")))
		r.await("the split", func() bool { return r.host(exportNode).Replica(secondRange) != nil })
		r.crash(exportNode)
		r.check(propose(leader, "b 3"))
		r.start(exportNode)
		r.awaitValue(exportNode, "b", "01")
		r.startFeed()
		r.awaitValue(exportNode, "b", "0123")
		r.awaitValue(exportNode, "x", "1")
		r.wantSnapshots(1)
	})
}

func TestTheLogDoesNotWaitForAnObserver(t *testing.T) {
	withObserver(t, func(t *testing.T, r *rig, left *Replica, _ rigFeed) {
		r.isolate(exportNode)
		behind := r.host(exportNode).Replica(firstRange).Progress()
		r.check(errors.Join(propose(left, "x 1"), propose(left, "split m"), propose(left, "b 1")))
		r.outrun(left, "c")
		if first, _ := left.log.FirstIndex(); first <= behind+1 {
			t.Fatalf("the log still starts at %d", first)
		}
		r.heal()
		r.awaitValue(exportNode, "b", "01")
		r.awaitValue(exportNode, "x", "1")
		r.wantSnapshots(3)
	})
}

func TestAnObserverThatCannotReachTheLeaderFollowsAnotherVoter(t *testing.T) {
	withObserver(t, func(_ *testing.T, r *rig, leader *Replica, _ rigFeed) {
		r.lose(func(from, to base.NodeID, _ *wire.Message) bool { return from == exportNode && to == 1 })
		r.check(propose(leader, "b 1"))
		r.awaitValue(exportNode, "b", "01")
	})
}

func TestSeedsWaitForRepairsAndForRoom(t *testing.T) {
	withRig(t, exportNode, 3, func(t *testing.T, r *rig) {
		leader := r.leader("b", 1)
		r.check(errors.Join(propose(leader, "b 0"), leader.SetObservers(t.Context(), base.Observers{First: exportNode})))
		var releases []func()
		for id := range base.NodeID(3) {
			_, end := r.host(id+1).paceOf(leader.Descriptor(), leader.id, true) // as for a voter that has fallen behind
			releases = append(releases, end)
		}
		feed := r.startFeed()
		r.wantSnapshots(0)
		setRoom(feed, observer.RoomForEntries)
		time.Sleep(2 * observer.FetchEvery)
		for _, release := range releases {
			release()
		}
		r.wantSnapshots(0)
		must.Equal(t, "missing", feed.Missing(), 1)
		setRoom(feed, observer.RoomForSeeds)
		r.awaitValue(exportNode, "b", "0")
		r.wantSnapshots(1)
		must.Equal(t, "missing afterwards", feed.Missing(), 0)
	})
}

func TestAnObserverStandsStillOnAFullDisk(t *testing.T) {
	withObserver(t, func(t *testing.T, r *rig, leader *Replica, feed rigFeed) {
		setRoom(feed, observer.NoRoom)
		time.Sleep(2 * observer.FetchEvery)
		r.check(propose(leader, "b 1"))
		time.Sleep(time.Second)
		feed.CatchUp(t.Context(), "b")
		must.Equal(t, "its value", value(r.host(exportNode).Holding("b"), "b"), "0")
		setRoom(feed, observer.RoomForEntries)
		r.awaitValue(exportNode, "b", "01")
	})
}

func TestARemovedObserverLeavesNothingAndMayReturn(t *testing.T) {
	withObserver(t, func(t *testing.T, r *rig, leader *Replica, _ rigFeed) {
		h := r.host(exportNode)
		r.check(leader.SetObservers(t.Context(), base.Observers{}))
		time.Sleep(2 * observer.LookEvery)
		h.Remove(h.Replica(firstRange))
		view := h.Store.View()
		view.Scan("a", "z", func(key, _ []byte) bool { t.Errorf("the record %q is left", key); return true })
		view.Close()

		r.check(errors.Join(propose(leader, "b 1"), leader.SetObservers(t.Context(), base.Observers{First: exportNode})))
		r.awaitValue(exportNode, "b", "01")
	})
}

// An observer stops some time before its feed finds it gone.
func TestEntriesThatNoObserverTakesAreNotFetchedInALoop(t *testing.T) {
	withObserver(t, func(t *testing.T, r *rig, leader *Replica, feed rigFeed) {
		const most = 3 * int(time.Second/observer.FetchEvery+2) // from each voter
		var fetches atomic.Int64
		r.lose(func(_, _ base.NodeID, m *wire.Message) bool { return m.Kind == wire.Tail && int(fetches.Add(1)) > most })
		r.check(errors.Join(r.host(exportNode).Replica(firstRange).halt(), propose(leader, "b 1")))
		feed.CatchUp(t.Context(), "b")
		time.Sleep(time.Second)
		if int(fetches.Load()) > most {
			t.Errorf("it fetched over %d times in a second", most)
		}
	})
}

func TestAChangeOfMembersKeepsTheObserver(t *testing.T) {
	withObserver(t, func(t *testing.T, r *rig, leader *Replica, feed rigFeed) {
		r.check(leader.RemoveMember(t.Context(), 3))
		feed.CatchUp(t.Context(), "b")
		must.Equal(t, "the observer", leader.Descriptor().Observer, exportNode)
		must.Equal(t, "its descriptor", r.host(exportNode).Replica(firstRange).Descriptor(), leader.Descriptor())
	})
}
