//go:build !linux

package coldread

func bypassCache(uintptr, bool) bool { return false }
