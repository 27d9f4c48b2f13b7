package localcluster

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	// releaseTime is how long a process that was killed may go on holding a port or a lock.
	releaseTime = 2 * time.Second
	// answerTime is how long each question to a process that someone else started may take.
	answerTime = time.Second
)

// startMissing starts every node whose port and folder are free, and returns once each of the others serves.
//
// A process that holds a node's folder may have been started by hand, but it may also be left from the last run and
// about to end. So it is left alone only once it serves, and the node is started as soon as that process has gone.
// A process can still answer just after it was signalled, so each one is asked again until all of them serve in two passes in a row.
func (c *Cluster) startMissing(ctx context.Context) error {
	began, waiting := time.Now(), c.AllNodes()
	lastLocked := map[*Node]time.Time{}
	for servedBefore := false; ; {
		serving := 0
		for _, n := range slices.Clone(waiting) {
			locked, portErr := isLocked(filepath.Join(n.Dir, "LOCK")), checkFree(n.Addr)
			switch {
			case !locked && portErr == nil:
				if err := n.Start(); err != nil {
					return err
				}
				waiting = slices.DeleteFunc(waiting, func(other *Node) bool { return other == n })
			case !locked: // a node has its port a moment before its lock, and may keep it a moment longer
				if min(time.Since(began), time.Since(lastLocked[n])) > releaseTime {
					return fmt.Errorf("node %d: %w", n.Number, portErr)
				}
			case !n.serves(ctx):
				lastLocked[n] = time.Now()
				if time.Since(began) > readyTimeout {
					return fmt.Errorf("node %d: another process holds %s, and does not serve at %s", n.Number, n.Dir, n.URL)
				}
			default:
				lastLocked[n] = time.Now()
				serving++
			}
		}
		if len(waiting) == 0 || serving == len(waiting) && servedBefore {
			return nil
		}
		servedBefore = serving == len(waiting)
		if err := wait.For(ctx, pollInterval); err != nil {
			return err
		}
	}
}

func (n *Node) serves(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, answerTime)
	defer cancel()
	status, _, err := n.call(ctx, http.MethodGet, "/healthz", "")
	return err == nil && status == http.StatusOK
}

// isLocked tests a folder's lock without taking it, since taking it could make the folder's node fail to start.
func isLocked(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	lock := syscall.Flock_t{Type: syscall.F_WRLCK}
	return syscall.FcntlFlock(file.Fd(), syscall.F_GETLK, &lock) == nil && lock.Type != syscall.F_UNLCK
}
