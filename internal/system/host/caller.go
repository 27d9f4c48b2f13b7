package host

// Socket is one end of a TCP connection on this machine.
type Socket struct {
	Inode uint32 // zero if no process has it open
}
