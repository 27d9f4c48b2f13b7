package control

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
)

func wishFor(tables ...base.TableID) *wish { return &wish{tables: tables, came: time.Now()} }

func TestRequestsGatherForABoundedTime(t *testing.T) {
	const ms = time.Millisecond
	for gap, want := range map[time.Duration]time.Duration{gatherQuiet + ms: gatherQuiet, gatherQuiet - ms: gatherMost} {
		synctest.Test(t, func(t *testing.T) {
			var p pinner
			began := time.Now()
			for {
				p.add(wishFor(1))
				if _, wait := p.due(); wait < gap {
					if got := time.Since(began) + wait; got != want {
						t.Errorf("with requests %v apart, the first waits for %v, want %v", gap, got, want)
					}
					return
				}
				time.Sleep(gap)
			}
		})
	}
}

func TestAPinAnswersOnlyTheRequestsThatItCovers(t *testing.T) {
	var p pinner
	wishes := []*wish{wishFor(1, 2), wishFor(2, 3), wishFor(2), wishFor(3)}
	for _, w := range wishes {
		p.add(w)
	}
	for _, want := range [][]*wish{{wishes[0], wishes[2]}, {wishes[1], wishes[3]}, nil} {
		tables, _ := p.due()
		if got := p.take(tables); !slices.Equal(got, want) {
			t.Fatalf("a pin of %v takes %v, want %v", tables, got, want)
		}
	}
}
