// Package idle runs jobs in a child process that gets only the CPU time that nothing else wants.
//
// Go has no priorities, and a thread at idle priority inside the node would hold the runtime's locks
// while the kernel kept it waiting. A process of its own shares none.
//
// Beside a CPU hog such a process gets next to nothing. So the parent pings it, and
// callers do the work themselves while it is slow to answer.
//
// Only Linux has this priority. Elsewhere the child is never fit for work.
package idle

import "io"

// Handler does one job in the child. socket is nil unless the parent passed one.
// Both are closed when it returns.
type Handler func(job io.ReadWriter, socket io.Writer)
