package admission

import "time"

// maxRetryAfter bounds how long a refused client stays away after an overload has ended.
const maxRetryAfter = 3 * time.Second

// returns tells refused clients when to come back, so that they return no faster than the node commits.
// Refusing a plain request costs CPU too, so clients that all came back each second would leave no time for commits.
type returns struct {
	last time.Duration // when the last that was refused is due

	second        time.Duration // when the present one began
	ended, lately int           // transactions in the present second, and in the best of those before, which fades slowly so that a stall sends nobody far away
}

func (r *returns) roll(now time.Duration) {
	if now-r.second >= time.Second {
		r.second, r.ended, r.lately = now, 0, max(r.ended, r.lately*7/8)
	}
}

// noteEnd counts a transaction that has had its turn.
func (r *returns) noteEnd(now time.Duration) {
	r.roll(now)
	r.ended++
}

// next returns the Retry-After for one more refusal.
func (r *returns) next(now time.Duration) time.Duration {
	r.roll(now)
	r.last = min(max(r.last, now)+time.Second/time.Duration(max(r.ended, r.lately, minWindow)), now+maxRetryAfter)
	return r.last - now
}
