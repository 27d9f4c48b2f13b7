//go:build !linux

package localcluster

import "syscall"

// dieWithParent asks for nothing: only Linux can tie a child's life to its parent's.
func dieWithParent() *syscall.SysProcAttr { return nil }

// Sheltered asks for nothing either, since a child outside its parent's process group would outlive it.
func Sheltered() *syscall.SysProcAttr { return nil }
