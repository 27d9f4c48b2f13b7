package localcluster

import "syscall"

// dieWithParent makes sure that no node outlives a test or demo that was itself killed.
func dieWithParent() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
}

// Sheltered describes a child that dies with its parent, but gets no signal that is sent to the parent's process group, as Ctrl-C is.
func Sheltered() *syscall.SysProcAttr {
	attr := dieWithParent()
	attr.Setpgid = true
	return attr
}
