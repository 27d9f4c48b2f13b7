package pull

import (
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// lastWords is how long a reader has to pass on, or to complain of, the last bytes of a pipe.
const lastWords = 400 * time.Millisecond

// ownProgram names this program even if its file has been replaced.
func ownProgram() string { return "/proc/self/exe" }

// process names one process, although its id may be used again.
type process struct {
	ID      int
	Started uint64
}

func processOf(id int) process {
	p, _ := procfs.NewProc(id)
	stat, _ := p.Stat() // without /proc no process is found later either
	return process{id, stat.Starttime}
}

// pipeline is the processes of a command, and the pipes that they read.
type pipeline struct {
	members []process // parents come before their children
	held    map[pipeID]*heldPipe
}

type pipeID struct{ device, inode uint64 }

type heldPipe struct {
	fd    int       // a writing end, which keeps the pipe from ending
	ended time.Time // since when it has been empty and without another writer, or zero
}

func newPipeline(shell process) *pipeline {
	return &pipeline{members: []process{shell}, held: map[pipeID]*heldPipe{}}
}

// look adds the members' descendants, and drops those that have gone. A member stays one if its parent dies.
func (p *pipeline) look() {
	all, _ := procfs.AllProcs()
	alive, children := map[process]bool{}, map[int][]process{}
	for _, proc := range all {
		if stat, err := proc.Stat(); err == nil {
			found := process{stat.PID, stat.Starttime}
			alive[found], children[stat.PPID] = true, append(children[stat.PPID], found)
		}
	}
	p.members = slices.DeleteFunc(p.members, func(m process) bool { return !alive[m] })
	for i := 0; i < len(p.members); i++ {
		for _, child := range children[p.members[i].ID] {
			if !slices.Contains(p.members, child) {
				p.members = append(p.members, child)
			}
		}
	}
}

// pipeEnd is a descriptor of a pipe, with or without a name.
type pipeEnd struct {
	pipe   pipeID
	owner  int
	path   string
	writes bool
}

// pipeEndsOf finds none in a process of another user.
func pipeEndsOf(owner int) (ends []pipeEnd) {
	dir := fmt.Sprintf("/proc/%d/fd/", owner)
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		path := dir + entry.Name()
		var file, link unix.Stat_t
		if unix.Stat(path, &file) == nil && file.Mode&unix.S_IFMT == unix.S_IFIFO && unix.Lstat(path, &link) == nil {
			ends = append(ends, pipeEnd{pipeID{file.Dev, file.Ino}, owner, path, link.Mode&unix.S_IWUSR != 0})
		}
	}
	return ends
}

func (p *pipeline) ends() (ends []pipeEnd) {
	p.look()
	for _, member := range p.members {
		ends = append(ends, pipeEndsOf(member.ID)...)
	}
	return ends
}

// holdPipes keeps every pipe that a member reads from ending, except those that the command was given by the pull's caller.
func (p *pipeline) holdPipes() {
	inherited := pipeEndsOf(os.Getpid())
	for _, end := range p.ends() {
		if end.writes || p.held[end.pipe] != nil || slices.ContainsFunc(inherited, func(e pipeEnd) bool { return e.pipe == end.pipe }) {
			continue
		}
		if fd, err := unix.Open(end.path, unix.O_WRONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0); err == nil {
			p.held[end.pipe] = &heldPipe{fd: fd}
		}
	}
}

// killReadersAtTheEnd kills the members that would by now have seen the end of a held pipe, and lets go of
// the pipes that no member reads. It reports whether any is still held.
func (p *pipeline) killReadersAtTheEnd() bool {
	ends := p.ends()
	for id, held := range p.held {
		var readers []int
		written := false
		for _, end := range ends {
			if end.pipe == id && end.writes {
				written = true
			} else if end.pipe == id {
				readers = append(readers, end.owner)
			}
		}
		switch unread, _ := unix.IoctlGetInt(held.fd, unix.TIOCINQ); {
		case len(readers) > 0 && (written || unread > 0):
			held.ended = time.Time{}
		case held.ended.IsZero():
			held.ended = time.Now()
		case time.Since(held.ended) < lastWords: // or a reader may have been missed while it forked
		case !killAll(readers):
			_ = unix.Close(held.fd)
			delete(p.held, id)
		}
	}
	return len(p.held) > 0
}

// killAll reports whether it killed any. Parents come first, so that no shell goes on to its next step.
func killAll(ids []int) (killed bool) {
	for _, id := range ids {
		killed = unix.Kill(id, unix.SIGKILL) == nil || killed
	}
	return killed
}

// hasUnreadOutput reports whether a socket's peer has yet to read some of what was written to it.
func hasUnreadOutput(socket *os.File) bool {
	unread, _ := unix.IoctlGetInt(int(socket.Fd()), unix.SIOCOUTQ)
	return unread > 0
}
