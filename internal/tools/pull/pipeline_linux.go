package pull

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// lastWords is how long a reader has to pass on, or to complain of, the last bytes of a pipe.
const lastWords = 400 * time.Millisecond

// failureNotice is how long after a filter's death the guard may hear that the pull has failed too.
const failureNotice = time.Second

// closureNotice is that time for a filter that closes its output and lives on, as one may that handles a Ctrl-C.
// It is short because such a program may close many pipes, and wait for the reader of each.
const closureNotice = lookEvery

// ownProgram names this program even if its file has been replaced.
func ownProgram() string { return "/proc/self/exe" }

// process names one process, although its id may be used again.
type process struct {
	ID      int
	Started uint64
}

func processOf(id int) process { return process{id, statOf(id).Starttime} }

// statOf returns zeros for a process that has gone.
func statOf(id int) procfs.ProcStat {
	p, _ := procfs.NewProc(id)
	stat, _ := p.Stat()
	return stat
}

func hasExited(id int) bool { state := statOf(id).State; return state == "" || state == "Z" }

// descends is also true of the ancestor itself.
func descends(id, ancestor int) bool {
	for id != ancestor && id != 0 {
		id = statOf(id).PPID
	}
	return id == ancestor
}

// pipeline is the processes of a command, and the pipes that they read.
type pipeline struct {
	members []process // parents come before their children
	tag     string    // in the environment of the members, by which orphans are found
	held    map[pipeID]*heldPipe
}

type pipeID struct{ device, inode uint64 }

type heldPipe struct {
	fd      int       // a writing end, which keeps the pipe from ending
	ended   time.Time // since when it has been empty and without another writer, or zero
	writers []int     // the last that it was seen to have
}

// notice is how long the pipe's end may yet turn out to come from a failure of the pull.
func (h *heldPipe) notice() time.Duration {
	if len(h.writers) == 0 || slices.ContainsFunc(h.writers, hasExited) {
		return failureNotice
	}
	return closureNotice
}

func newPipeline(shell process, tag string) *pipeline {
	return &pipeline{members: []process{shell}, tag: tag, held: map[pipeID]*heldPipe{}}
}

// findOrphans adds the processes that have the command's tag, whoever their parents are now.
func (p *pipeline) findOrphans() {
	all, _ := procfs.AllProcs()
	for _, proc := range all {
		if env, _ := proc.Environ(); slices.Contains(env, p.tag) && !slices.Contains(p.members, processOf(proc.PID)) {
			p.members = append(p.members, processOf(proc.PID))
		}
	}
	slices.SortStableFunc(p.members, func(a, b process) int { return cmp.Or(cmp.Compare(a.Started, b.Started), a.ID-b.ID) })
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
	fd     string
	writes bool
}

func (e pipeEnd) path() string { return fmt.Sprintf("/proc/%d/fd/%s", e.owner, e.fd) }

func (e pipeEnd) isNamed() bool {
	target, _ := os.Readlink(e.path())
	return !strings.HasPrefix(target, "pipe:")
}

// isInput reports whether a process was given a pipe to read. By any other it captures the output of a child, whose exit code it gets.
func (e pipeEnd) isInput(all []pipeEnd) bool {
	if e.writes || e.fd == "0" || e.isNamed() {
		return !e.writes
	}
	if args, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", e.owner)); bytes.Contains(args, []byte("/fd/"+e.fd)) {
		return true
	}
	var readers, writers []int
	for _, other := range all {
		switch {
		case other.pipe != e.pipe:
		case other.writes:
			writers = append(writers, other.owner)
		case other.owner == e.owner && other.fd != e.fd:
			return true // 3< <(filter) makes the filter a child, but leaves a second descriptor open
		default:
			readers = append(readers, other.owner)
		}
	}
	captures := func(reader int) bool {
		return slices.ContainsFunc(writers, func(writer int) bool { return descends(writer, reader) })
	}
	// Forked workers keep copies of their parent's captures, which nobody gave them.
	return len(writers) > 0 && !captures(e.owner) && (e.survivesExec() || !slices.ContainsFunc(readers, captures))
}

// survivesExec is true of most descriptors that a program was started with, and of few that it opens.
func (e pipeEnd) survivesExec() bool {
	p, _ := procfs.NewProc(e.owner)
	info, err := p.FDInfo(e.fd)
	if err != nil {
		return false
	}
	flags, err := strconv.ParseUint(info.Flags, 8, 64)
	return err == nil && flags&unix.O_CLOEXEC == 0
}

// isComplete reports whether a pipe can get no more bytes, as one that a shell has made of a here-document.
// It asks Linux, since the writers of another user cannot be seen.
func (e pipeEnd) isComplete() bool {
	if e.isNamed() {
		return false // another writer may come
	}
	fd, err := unix.Open(e.path(), unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(fd) //nolint:errcheck // nothing was written
	events := []unix.PollFd{{Fd: int32(fd)}}
	_, _ = unix.Poll(events, 0)
	return events[0].Revents&unix.POLLHUP != 0
}

// pipeEndsOf finds none in a process of another user.
func pipeEndsOf(owner int) (ends []pipeEnd) {
	dir := fmt.Sprintf("/proc/%d/fd/", owner)
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		path := dir + entry.Name()
		var file, link unix.Stat_t
		if unix.Stat(path, &file) == nil && file.Mode&unix.S_IFMT == unix.S_IFIFO && unix.Lstat(path, &link) == nil {
			ends = append(ends, pipeEnd{pipeID{file.Dev, file.Ino}, owner, entry.Name(), link.Mode&unix.S_IWUSR != 0})
		}
	}
	return ends
}

func (p *pipeline) ends() (ends []pipeEnd) {
	for _, member := range p.members {
		ends = append(ends, pipeEndsOf(member.ID)...)
	}
	return ends
}

// hold keeps the chosen inputs from ending, except those that the command was given by the pull's caller.
func (p *pipeline) hold(ends []pipeEnd, chosen func(pipeEnd) bool) {
	inherited := pipeEndsOf(os.Getpid())
	for _, end := range ends {
		if p.held[end.pipe] != nil || !end.isInput(ends) || !chosen(end) || end.isComplete() || slices.ContainsFunc(inherited, func(e pipeEnd) bool { return e.pipe == end.pipe }) {
			continue
		}
		if fd, err := unix.Open(end.path(), unix.O_WRONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0); err == nil {
			p.held[end.pipe] = &heldPipe{fd: fd}
		}
	}
}

// holdPipes holds every input of the members.
func (p *pipeline) holdPipes() { p.hold(p.ends(), func(pipeEnd) bool { return true }) }

// holdUnnamedPipes leaves out named pipes, where the end of one writer's bytes may have to be seen before the next writer comes.
func (p *pipeline) holdUnnamedPipes() { p.hold(p.ends(), func(e pipeEnd) bool { return !e.isNamed() }) }

// releaseAtTheEnd lets the members see the end of the held pipes that have come to it.
func (p *pipeline) releaseAtTheEnd() {
	if len(p.held) > 0 {
		p.atTheEnd(p.ends(), (*heldPipe).notice, func([]int) bool { return false })
	}
}

// killReadersAtTheEnd kills the members that would by now have seen the end of a held pipe, and reports whether any is still held.
// It first holds the new pipes that the readers of held ones write. Other new ones are those of a script that cleans up.
func (p *pipeline) killReadersAtTheEnd() bool {
	p.look()
	ends := p.ends()
	for count := -1; count < len(p.held); {
		count = len(p.held)
		p.hold(ends, func(input pipeEnd) bool {
			return slices.ContainsFunc(ends, func(w pipeEnd) bool {
				return w.writes && w.pipe == input.pipe &&
					slices.ContainsFunc(ends, func(r pipeEnd) bool { return r.owner == w.owner && !r.writes && p.held[r.pipe] != nil })
			})
		})
	}
	p.atTheEnd(ends, func(*heldPipe) time.Duration { return lastWords }, func(readers []int) bool {
		defer p.findOrphans() // one may just have forked
		return killAll(readers)
	})
	return len(p.held) > 0
}

// atTheEnd gives stop the readers of each held pipe that has come to its end, and lets go of the pipe unless it has stopped some.
func (p *pipeline) atTheEnd(ends []pipeEnd, grace func(*heldPipe) time.Duration, stop func(readers []int) bool) {
	for id, held := range p.held {
		var readers, writers []int
		for _, end := range ends {
			if end.pipe == id && end.writes {
				writers = append(writers, end.owner)
			} else if end.pipe == id {
				readers = append(readers, end.owner)
			}
		}
		if len(writers) > 0 {
			held.writers = writers
		}
		switch unread, _ := unix.IoctlGetInt(held.fd, unix.TIOCINQ); {
		case len(readers) > 0 && (len(writers) > 0 || unread > 0):
			held.ended = time.Time{}
		case held.ended.IsZero():
			held.ended = time.Now()
		case time.Since(held.ended) < grace(held): // or a reader may have been missed while it forked
		case !stop(readers):
			_ = unix.Close(held.fd)
			delete(p.held, id)
		}
	}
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
