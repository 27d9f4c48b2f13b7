package boottime

import (
	"sync"
	"time"
)

// Boot names the machine's present run, or is empty if that is not known. Readings of [Uptime]
// that go with the same name can be compared, also between processes.
var Boot = sync.OnceValue(bootID)

// Uptime returns the time since the machine started.
func Uptime() time.Duration { return read() }
