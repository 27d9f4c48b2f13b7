package store

import (
	"math"
	"time"
)

const (
	// mostLeeway bounds the further filters that a read has to look at.
	mostLeeway = 2 * dueSublevels
	// leewayFade is how long the leeway takes to fall by one sublevel. If it ended with the instant,
	// the store would find itself behind, and hurry, just as it has the history to give back.
	leewayFade = 5 * time.Second
)

// leeway is how many sublevels deeper than usual level 0 may grow, because of history.
//
// History shares the memtables with the rows. If it makes them fill n times as fast, level 0 is due n times as often, and each
// time there are n times as many bytes below it to rewrite. On a table larger than memory those come from the disk, and reads queue
// behind them. So level 0 is due at n² times the depth, which keeps that work as it was. See journal/bugs/larger-than-memory.md.
type leeway float64

// intake is how many bytes the store has been given.
type intake struct{ all, history int64 }

func (s *Store) intake() intake { return intake{s.Written(), s.overshoot.kept.Load()} }

func (i intake) since(earlier intake) intake {
	return intake{i.all - earlier.all, i.history - earlier.history}
}

// next returns the leeway after another paceEvery. Unless the memtables fill fast, compactions take rests, which bound their work.
func (l leeway) next(lately intake, filling bool) leeway {
	faded := max(l-leeway(paceEvery)/leeway(leewayFade), 0)
	if !filling {
		return faded
	}
	n := leeway(lately.all) / leeway(max(lately.all-lately.history, 1))
	return max(faded, min(dueSublevels*(n*n-1), mostLeeway))
}

func (l leeway) sublevels() int { return int(math.Ceil(float64(l))) }
