//go:build !linux && !darwin

package boottime

import "time"

var origin = time.Now()

// read falls back on Go's monotonic clock, so that the client builds on systems where nodes do not run.
func read() time.Duration { return time.Since(origin) }

func bootID() string { return "" }
