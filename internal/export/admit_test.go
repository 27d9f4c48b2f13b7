package export

import (
	"context"
	"errors"
	"testing"

	"github.com/quarrytide/tidemark/internal/must"
)

type slowDisk struct{ Governor }

func (slowDisk) Share() float64 { return 1 }
func (slowDisk) SlowDisk() bool { return true }

func TestASlowDiskFinishesAFewPiecesAndBeginsNoMore(t *testing.T) {
	d := newDisk(slowDisk{}, nil, nil)
	caller, giveUp := context.WithCancel(t.Context())
	var ends []func()
	var fills []context.Context
	for range slowFills {
		fill, done, err := d.admit(caller)
		must.Do(err)
		fills, ends = append(fills, fill), append(ends, done)
	}
	must.Equal(t, "room for another", d.fills.TryAcquire(1), false)

	giveUp()
	_, _, err := d.admit(caller)
	must.Equal(t, "one that has not begun ends with its caller", errors.Is(err, context.Canceled), true)
	for i, fill := range fills {
		must.Equal(t, "the end of one that has", fill.Err(), nil)
		ends[i]()
	}
	must.Equal(t, "room afterwards", d.fills.TryAcquire(slowFills), true)
}
