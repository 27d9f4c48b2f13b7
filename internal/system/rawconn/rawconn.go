// Package rawconn makes small reads and writes of a TCP connection cheaper.
//
// Go treats every system call as one that may block. The first after an idle moment wakes the runtime's monitor
// thread, which then polls every 20 µs, and hands the caller's processor to another thread if the call lasts that long.
// A node is idle thousands of times a second, and sending a packet often does last that long. A socket never blocks,
// so this package makes the same calls without telling the scheduler. Waiting is still the network poller's job.
package rawconn
