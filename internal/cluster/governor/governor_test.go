package governor

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestSendingWaitsForTheLink(t *testing.T) {
	g := new(Governor) // nothing runs its queues, so a limited one never grants
	g.queue.init()
	g.link.init()
	g.partners.init()
	g.writeBytes.Store(minWrite)
	g.link.setShare(minPace, minBurst)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	err := g.Send(ctx, "partner", 1, func(_, _ int64) error { return errors.New("it was sent") })
	must.Equal(t, "the error", errors.Is(err, context.Canceled), true)
}

func TestSendingGoesOnBesideLiveTraffic(t *testing.T) {
	g := Start(t.Context(), Config{})
	for !g.Limited() {
		g.NoteTraffic()
		time.Sleep(period / 10)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var sent int64
	err := g.Send(ctx, "partner", 3*MaxWrite, func(from, to int64) error {
		must.Equal(t, "the next byte", from, sent)
		sent = to
		return nil
	})
	must.Equal(t, "the error", err, nil)
	must.Equal(t, "the bytes sent", sent, 3*MaxWrite)
}

func TestMeasuringStallsHoldsNoWorkBack(t *testing.T) {
	g := Start(t.Context(), Config{})
	for g.Report().Stall == 0 {
		g.KeepMeasuring()
		time.Sleep(period)
	}
	must.Equal(t, "the share of background work", g.Report().Share, unlimited)
}
