//go:build !linux

package governor

func yield() {}
