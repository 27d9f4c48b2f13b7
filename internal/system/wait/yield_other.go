//go:build !linux

package wait

// yieldThread does nothing on this system.
func yieldThread() {}
