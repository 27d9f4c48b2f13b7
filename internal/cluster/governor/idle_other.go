//go:build !linux

package governor

import "time"

// machineIdleTime is not known on other systems, where the process counts only its own use of the CPU.
func machineIdleTime() (idle time.Duration, known bool) { return 0, false }
