package retention

import (
	"sync/atomic"
	"time"

	"github.com/quarrytide/tidemark/internal/storage/replica/record"
)

// wipeEvery is how long a wipe waits to begin, so that it serves all the ranges that are erased meanwhile.
const wipeEvery = 2 * time.Minute

// wiper takes old entries off the disk, although the log is within its budget. Only [Keeper.Wipe] may use it outside [Keeper.Run].
type wiper struct {
	wanted  atomic.Bool
	due     time.Duration  // zero unless a wipe waits to begin
	through record.Indexes // what was durable when the present one began, or nil
}

// Wipe has every entry that is applied by now leave the log's files within a few minutes. So does the store's shredding of any records.
// What a live member lacks stays until it has that, and what an absent one lacks is spilled. The rows in earlier saved states go too.
func (k *Keeper) Wipe() { k.wiper.wanted.Store(true) }

// tendWipe takes the next step of a wipe.
func (k *Keeper) tendWipe() {
	switch w := &k.wiper; {
	case w.through != nil:
		if len(k.holds(w.through)) > 0 {
			k.Wipe() // since a trim may copy those entries on meanwhile
			return
		}
		k.spillBefore(k.log.BytesToWipe(), w.through)
		k.host.Cut(func() error { return k.log.Wipe(w.through.Of) })
		if k.log.BytesToWipe() == 0 {
			w.through = nil
		}
	case w.due == 0:
		if k.takeWishes() {
			w.due = k.host.Now() + wipeEvery
		}
	case k.host.Now() >= w.due && !k.store.Full():
		k.takeWishes()
		var begun atomic.Bool
		through := k.host.SaveDue() // a checkpoint would also save history that has no room
		k.store.Flush()
		k.store.ShredStates()
		k.host.Cut(func() error {
			err := k.log.BeginWipe()
			begun.Store(err == nil)
			return err
		})
		w.due = k.host.Now() + wipeEvery
		if begun.Load() { // or else the disk is full
			w.due, w.through = 0, through
		}
	}
}

func (k *Keeper) takeWishes() bool {
	shredded := k.store.TakeShredded()
	return k.wiper.wanted.Swap(false) || shredded
}
