//go:build !linux

package host

// GiveWay does nothing on other systems.
func GiveWay(bool) {}
