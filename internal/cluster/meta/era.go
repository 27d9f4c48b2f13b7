package meta

import (
	"time"

	"github.com/quarrytide/tidemark/internal/base"
)

//msgp:tuple Era

// Era is a stretch of the cluster's time in which no gap is [Uncounted].
//
// Whoever counted on through such a gap is ahead of the cluster's time by its length. A node's count from an earlier era is therefore void.
// So is a client's, or a duplicate that it dated then would seem fresh when the cluster's time had caught up, long after its outcome was dropped.
// The dates that clients see skip ahead at each era for that reason.
type Era struct {
	Number uint32
	Began  base.Time
}

// Each era's dates are eraSkip later than the last one's. They start over after skippedEras, since they would not fit in a [base.Time].
const eraSkip, skippedEras = 90 * 24 * time.Hour, 512

func skipOf(era uint32) time.Duration { return time.Duration(era%skippedEras) * eraSkip }

// Date returns a time of this era as clients see it.
func (e Era) Date(t base.Time) base.Time { return t.Add(skipOf(e.Number)) }

// TimeOf is the inverse of [Era.Date]. It also takes a date from just before the gap. One that was counted on into the gap gives a time long past.
func (e Era) TimeOf(date base.Time) base.Time {
	if e.Number > 0 {
		if t := date.Add(-skipOf(e.Number - 1)); t.Sub(e.Began).Abs() <= base.RequestLifetime && t.Sub(e.Began) <= base.DateTolerance {
			return min(t, e.Began)
		}
	}
	return date.Add(-skipOf(e.Number))
}
