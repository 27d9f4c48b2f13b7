package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/export/piece"
	"github.com/quarrytide/tidemark/internal/system/contain"
)

// On a long link that loses packets, one connection takes many seconds over a piece. That does not matter while there are pieces
// for enough connections, but it does in a small export, and at the end of any. Spare connections then take stripes off the ends of pieces.
const (
	// leastStripeBytes is what a new connection brings in its first two round trips.
	leastStripeBytes = 40 << 10
	// A stripe is at least one part in stripeShare of what is left.
	stripeShare = 8
	// Stripes are taken only from a piece that would otherwise need longer than this, by the pace of its first round trips.
	leastStripedTime, stripedRoundTrips = 500 * time.Millisecond, 2
	// A download's first pieces do not wait for that pace to show. They take a connection to bring firstFlightBytes in each round trip.
	firstFlightBytes = 2 * flightBytes
)

var errStripeCut = errors.New("a stripe of the piece was cut short")

// stripe is the bytes of a piece's frames that one more connection brings.
type stripe struct {
	into []byte
	got  int // may be read once done is closed
	done chan struct{}
}

// receiveStriped is [packed.receive] with the help of any spare connections. It keeps the bytes up to the first gap.
func (f *fetch) receiveStriped(tag piece.Tag, body *watchedBody) error {
	p := &f.packed
	p.expect(tag)
	ctx, cancel := context.WithCancel(body.ctx)
	var helpers sync.WaitGroup
	defer helpers.Wait()
	defer cancel()

	var stripes []*stripe // from the end of the piece
	frames, had, end, began := (*p.frames)[:tag.Bytes], len(*p.frames), int(tag.Bytes), time.Now()
	for at := had; at < end; {
		n, err := body.Read(frames[at:end])
		at += n
		*p.frames = frames[:at]
		if err == io.EOF { //nolint:errorlint // a wrapped one is a dropped link
			return nil // if that is too soon, it is a bad answer
		} else if err != nil && at < end {
			return err
		}
		for f.limiter == nil && f.worthStriping(at-had, end-at, time.Since(began)) && f.window.lend() {
			start := end - max((end-at)/stripeShare, leastStripeBytes)
			s := &stripe{into: frames[start:end], done: make(chan struct{})}
			req := f.requestColumns(ctx, body.node, f.query(0), piece.Progress{Bytes: int64(start), Of: tag})
			req.Header.Set(piece.ColumnsEndHeader, strconv.Itoa(end))
			helpers.Go(func() {
				defer close(s.done)
				defer f.window.takeBack()
				_ = contain.Call(func() error { s.got = f.fetchStripe(req, tag, body, s.into); return nil }) // any failure leaves a gap
			})
			stripes, end = append(stripes, s), start
		}
	}
	if len(stripes) > 0 {
		_ = body.Close() // or its node would go on sending
	}
	for _, s := range slices.Backward(stripes) {
		<-s.done
		*p.frames = frames[:len(*p.frames)+s.got]
		if s.got < len(s.into) {
			return errors.Join(errStripeCut, context.Cause(ctx))
		}
	}
	return nil
}

// worthStriping reports whether a connection that has brought some bytes in some time needs help with those that are left.
func (d *download) worthStriping(got, left int, took time.Duration) bool {
	roundTrip := d.client.nodes.leastRoundTrip()
	if took <= sampleRoundTrips*roundTrip {
		if d.fetched.Load() > 0 {
			return false
		}
		got, took = firstFlightBytes, roundTrip
	}
	return left >= 3*leastStripeBytes/2 && took.Seconds()*float64(left) > (leastStripedTime+stripedRoundTrips*roundTrip).Seconds()*float64(got)
}

// fetchStripe returns how many bytes it got. They count as those of the piece's own answer, whose watchdog thus watches them too.
func (f *fetch) fetchStripe(req *http.Request, tag piece.Tag, own *watchedBody, into []byte) int {
	resp, fail := f.client.roundTrip(own.node, req)
	if fail != nil {
		return 0
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK || resp.Header.Get(piece.ColumnsHeader) != tag.String() {
		return 0
	}
	got, _ := io.ReadFull(&watchedBody{resp.Body, own.watched}, into)
	return got
}
