package memory

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"weak"
)

func TestAShelfHoldsNoMoreThanWereInUseAtOnce(t *testing.T) {
	const atOnce = 2
	var shelf Shelf[bool]
	var made atomic.Int32
	var users sync.WaitGroup
	slots := make(chan struct{}, atOnce)
	for range 64 {
		users.Go(func() {
			for range 200 {
				slots <- struct{}{}
				used := shelf.Get()
				if !*used {
					*used = true
					made.Add(1)
				}
				runtime.Gosched()
				shelf.Put(used)
				<-slots
			}
		})
	}
	users.Wait()
	if len(shelf.items) > atOnce || made.Load() == 0 {
		t.Errorf("it holds %d of the %d that were made", len(shelf.items), made.Load())
	}
}

func TestAShelfLetsGoOfWhatLiesUnused(t *testing.T) {
	var shelf Shelf[[64]byte]
	item := shelf.Get()
	kept := weak.Make(item)
	shelf.Put(item)
	for range 10_000 {
		runtime.GC()
		if kept.Value() == nil {
			runtime.KeepAlive(&shelf)
			return
		}
	}
	t.Error("it still holds the thing")
}
