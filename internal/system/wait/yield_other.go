//go:build !linux

package wait

// YieldThread does nothing on this system.
func YieldThread() {}
