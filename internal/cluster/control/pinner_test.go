package control

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
)

func pinRequestFor(tables ...base.TableID) *pinRequest {
	return &pinRequest{tables: tables, came: time.Now()}
}

func TestRequestsGatherForABoundedTime(t *testing.T) {
	const ms = time.Millisecond
	for gap, want := range map[time.Duration]time.Duration{gatherQuiet + ms: gatherQuiet, gatherQuiet - ms: gatherMost} {
		synctest.Test(t, func(t *testing.T) {
			var p pinner
			began := time.Now()
			for {
				p.add(pinRequestFor(1))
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
	pinRequests := []*pinRequest{pinRequestFor(1, 2), pinRequestFor(2, 3), pinRequestFor(2), pinRequestFor(3)}
	for _, w := range pinRequests {
		p.add(w)
	}
	for _, want := range [][]*pinRequest{{pinRequests[0], pinRequests[2]}, {pinRequests[1], pinRequests[3]}, nil} {
		tables, _ := p.due()
		if got := p.take(tables); !slices.Equal(got, want) {
			t.Fatalf("a pin of %v takes %v, want %v", tables, got, want)
		}
	}
}
