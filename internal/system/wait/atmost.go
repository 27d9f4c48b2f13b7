package wait

import "time"

// AtMost runs f, and leaves it running if it takes longer than limit.
func AtMost(limit time.Duration, f func()) {
	done := make(chan struct{})
	go func() { f(); close(done) }()
	select {
	case <-done:
	case <-time.After(limit):
	}
}
