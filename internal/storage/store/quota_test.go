package store

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/internal/rigs/known"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

const historyLimit = 1 << 20

func TestHistoryStaysWithinItsLimitAndFillsItHoweverWellItCompresses(t *testing.T) {
	t.Parallel()
	for _, randomBytes := range []int{100, 500, recordBytes} {
		s, random := open(t, vfs.NewMem()), rand.NewChaCha8([32]byte{})
		s.cfg.CacheBytes = 1 << 30
		s.SetHistoryLimit(historyLimit)
		buffers := []*Buffer{s.NewBuffer(), s.NewBuffer(), s.NewBuffer()}
		for i := 0; s.WaitingHistoryBytes() < historyLimit/2; i++ {
			value, b := make([]byte, recordBytes), buffers[i%len(buffers)]
			must.Get(random.Read(value[:randomBytes]))
			b.Set(recordKey(i), value)
			if b.Bytes() > 50_000 && b.Admit() {
				b.Commit()
			}
			if i%200 == 0 {
				s.Flush()
			}
		}
		s.Flush()
		if files := s.HistoryFileBytes(); files > historyLimit*41/40 || files < historyLimit*9/10 {
			t.Errorf("with %d random bytes in a record, the files have %d bytes of %d", randomBytes, files, historyLimit)
		}
	}
}

func TestTheLimitOnHistoryGivesWayBeforeMemoryRunsOut(t *testing.T) {
	t.Parallel()
	for cacheBytes, mostWaiting := range map[int64]int{1 << 20: 32 << 20, 160 << 20: 40 << 20} {
		s := open(t, vfs.NewMem())
		s.cfg.CacheBytes = cacheBytes
		s.SetHistoryLimit(1)
		b := s.NewBuffer()
		for i := 0; i == 0 || !b.Admit(); i++ {
			b.Set(recordKey(i), make([]byte, recordBytes))
		}
		each := len(recordKey(0)) + recordBytes
		must.Equal(t, "records that waited", b.Bytes()/each-1, mostWaiting/each)
		b.Commit()
		s.Flush()
		must.Equal(t, "waiting, unflushed and admitted", []int64{s.WaitingHistoryBytes(), s.UnflushedHistoryBytes(), s.unflushed.admitted.Load()}, []int64{0, 0, 0})
	}
}

func TestCommittingReleasesAloneChangesNothingThatTheBufferShows(t *testing.T) {
	t.Parallel()
	s, rng := open(t, vfs.NewMem()), rand.New(rand.NewPCG(1, 2))
	b, want := s.NewBuffer(), model{}
	for step := range 3000 {
		space, n := "chi"[rng.IntN(3)], rng.IntN(20)
		key := fmt.Sprintf("%c%02d", space, n)
		switch roll := rng.IntN(20); roll {
		case 0:
			b.Commit()
		case 1, 2:
			b.CommitReleases("s", nil)
		case 3, 4, 5:
			end := fmt.Sprintf("%c%02d", space, n+1+rng.IntN(5))
			b.DeleteRange(key, end)
			maps.DeleteFunc(want, func(k, _ string) bool { return key <= k && k < end })
		default:
			want[key] = fmt.Sprint(step)
			b.Set(key, []byte(want[key]))
		}
		var got []string
		b.Scan("a", "j", func(key, value []byte) bool {
			got = append(got, string(key)+"="+string(value))
			return true
		})
		must.Equal(t, "a scan", got, want.scan("a", "j", len(want)))
		must.Equal(t, "a record", string(b.Get(key)), want[key])
	}
	b.Commit()
	s.Flush()
	must.Equal(t, "unflushed history", s.UnflushedHistoryBytes(), 0)
}

func TestAnImportWaitsUntilDeletedHistoryHasMadeRoomForIt(t *testing.T) {
	t.Parallel()
	const limit = records * recordBytes * 5 / 4
	s, random := open(t, vfs.NewMem()), rand.NewChaCha8([32]byte{1})
	storeRecords(t, s)
	s.SetHistoryLimit(limit)
	im := s.NewImport()
	defer im.Discard()
	for i := range records / 2 {
		value := make([]byte, recordBytes)
		must.Get(random.Read(value))
		must.Do(im.Set([]byte(recordKey(records+i)), value))
	}
	must.Do(im.Finish())
	must.Equal(t, "admitted at once", im.Admit(), false)

	var waiting sync.WaitGroup
	waiting.Go(func() { im.AwaitRoom(t.Context()) })
	eventually(t, "it to count as waiting", func() bool { return s.WaitingHistoryBytes() >= records/2*recordBytes })
	s.SetTight(true)
	deleteMost(s)
	waiting.Wait()
	im.Commit()
	if files := s.HistoryFileBytes(); files > limit {
		t.Errorf("the files have %d bytes of %d", files, limit)
	}
	must.Equal(t, "waiting, unflushed and admitted", []int64{s.WaitingHistoryBytes(), s.UnflushedHistoryBytes(), s.unflushed.admitted.Load()}, []int64{0, 0, 0})
}

func TestTheStoreReachesItsSoftLimitWellBeforeTheLimitGivesWay(t *testing.T) {
	t.Parallel()
	s := open(t, vfs.NewMem())
	s.SetHistoryLimit(1)
	b := s.NewBuffer()
	for i := 0; s.Backpressure() == NoBackpressure; i++ {
		b.Set(recordKey(i), make([]byte, recordBytes))
		must.Equal(t, "the limit gives way", b.Admit(), false)
	}
	must.Equal(t, "records that wait", b.Bytes()/recordBytes > 1, true)
	s.SetHistoryLimit(1)
	must.Equal(t, "backpressure while there is no room", s.Backpressure(), SoftLimit)
	s.SetHistoryLimit(1 << 30)
	must.Equal(t, "backpressure once there is", s.Backpressure(), NoBackpressure)
}

func TestSmallWritesKeepHistoryWithinItsLimit(t *testing.T) {
	t.Parallel()
	const limit = 1 << 20
	s := open(t, vfs.NewMem())
	s.SetHistoryLimit(limit)
	b, random := s.NewBuffer(), rand.NewChaCha8([32]byte{})
	// Small commands wait while the store is choked. Some are on their way by then.
	for i, choked, onTheirWay := 0, false, 8<<20; onTheirWay > 0; i++ {
		value := make([]byte, recordBytes)
		must.Get(random.Read(value)) // zeros would fit, once compressed
		b.Set(recordKey(i), value)
		if b.Bytes() > 2*limit && b.Admit() {
			t.Fatalf("%d bytes of history are admitted to a disk that has room for %d", b.Bytes(), limit)
		}
		choked = choked || s.Backpressure() == HardLimit
		if choked {
			onTheirWay -= recordBytes
		}
	}
}

// Writes go on after a while even if no instant ends, as when the meta leader does not hear the node.
func TestHistoryKeepsToItsLimitThoughNoInstantEnds(t *testing.T) {
	t.Parallel()
	const limit = 1 << 20
	s := open(t, vfs.NewMem())
	s.SetHistoryLimit(limit)
	b, random := s.NewBuffer(), rand.NewChaCha8([32]byte{})
	for i := 0; int64(b.Bytes()) <= s.mostWaitingBytes(); i++ {
		value := make([]byte, recordBytes)
		must.Get(random.Read(value))
		b.Set(recordKey(i), value)
	}
	known.Bug(t, "disk-limit-gives-way", func() error {
		if b.Admit() {
			return known.Broken("%d bytes of history are admitted to a disk that has room for %d", b.Bytes(), limit)
		}
		return nil
	})
}
