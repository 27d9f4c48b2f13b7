package localcluster

import "syscall"

// dieWithParent makes sure that no node outlives a test or demo that was itself killed.
func dieWithParent() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
}
