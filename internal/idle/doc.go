// Package idle runs jobs in a child process that gets only the CPU time that nothing else wants.
//
// Go has no priorities, and a thread at idle priority inside the node would hold the runtime's locks
// while the kernel kept it waiting. A process of its own shares none.
//
// Beside a CPU hog such a process gets next to nothing. So the parent pings it, and
// callers do the work themselves while it is slow to answer. It takes back the sockets that it has lent
// without the child's help, unless the child is in the middle of a write. It does the same if a job is overdue,
// and then replaces the child.
//
// Only Linux has this priority. Elsewhere the child is never fit for work.
package idle

import (
	"context"
	"io"
	"net"
)

// NoSpell returns a context that has ended, which is the spell of a child that is not fit for work.
func NoSpell() context.Context { return ended }

var ended = func() context.Context {
	ctx, end := context.WithCancel(context.Background())
	end()
	return ctx
}()

// Handler does one job in the child. loan is nil unless the parent lent a socket.
// Both are closed when it returns.
type Handler func(job io.ReadWriter, loan *Loan)

// Loan is a socket of the parent's. The child may write to it only while it holds the baton.
type Loan struct {
	Socket net.Conn
	Baton
}

// Baton is the right to write to a lent socket. It begins put down, with the mark zero.
type Baton interface {
	// Take fails if the parent has taken it, which is for good.
	Take() bool
	// Put puts it down, with a mark from which the parent could carry on.
	Put(mark int64)
}

// Job is the parent's connection to a [Handler].
// One with a loan closes itself once the child is unfit for work and has put the baton down.
type Job interface {
	io.ReadWriteCloser
	// Recalled reports whether Close got the baton, and with which mark.
	Recalled() (mark int64, ok bool)
}
