// Package boottime is the clock that exports' leases and the nodes' views of the catalog use. Like Go's monotonic clock it never goes back and nobody
// can set it, but it also counts the time during which the machine is suspended.
//
// It cannot count a pause that a hypervisor hides from its guest. So no read or timestamp depends on it.
package boottime

import "time"

var processStart = read()

// Now returns the time since the process started.
func Now() time.Duration { return read() - processStart }
