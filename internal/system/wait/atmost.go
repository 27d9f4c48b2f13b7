package wait

import "time"

// AtMost runs f, and leaves it running if it takes longer than limit. It reports whether f finished.
func AtMost(limit time.Duration, f func()) bool {
	done := make(chan struct{})
	go func() { f(); close(done) }()
	select {
	case <-done:
		return true
	case <-time.After(limit):
		return false
	}
}
