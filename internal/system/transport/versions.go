package transport

import (
	"context"
	"errors"
	"fmt"
	"net"

	"github.com/quarrytide/tidemark/internal/base"
)

// A member tells each peer its version ahead of anything else that it sends at that version, and the peer takes the version durably, or
// hangs up, before it reads on. So nothing in a new format reaches a release that does not know it, or a folder that such a release would open.

// versions are those at which a process can run: from the one that it has, to the last that its release knows.
type versions struct{ has, latest base.Version }

// Version returns the version at which this node runs.
func (t *Transport) Version() base.Version { return base.Version(t.version.Load()) }

// Raise has this node run at a version, unless it has a later one.
func (t *Transport) Raise(to base.Version) error {
	if to <= t.Version() {
		return nil
	}
	if to > t.latest {
		return tooOld(t.addr, t.latest, to)
	}
	t.raisingMu.Lock()
	defer t.raisingMu.Unlock()
	if t.raising != nil {
		if err := t.raising(to); err != nil {
			return err
		}
	}
	t.version.Store(uint32(max(to, t.Version())))
	return nil
}

func tooOld(addr string, latest, needed base.Version) error {
	return fmt.Errorf("the cluster is at version %d, and the release at %s knows only versions up to %d, so upgrade that node", needed, addr, latest)
}

// objectToVersions refuses two ends that have no version in common.
func objectToVersions(a, b hello) error {
	if a.latest > b.latest {
		a, b = b, a
	}
	if b.has > a.latest {
		return tooOld(a.from, a.latest, b.has)
	}
	return nil
}

// appendVersion appends a frame with this node's version, unless the link's peer has been sent it. The caller holds l.mu.
func (l *link) appendVersion(batch []byte) []byte {
	version := l.t.Version()
	if l.open || version <= max(l.toldVersion, base.OldestVersion) {
		return batch
	}
	l.toldVersion = version
	return appendFrame(batch, header{kind: kindVersion}, []byte{byte(version)})
}

// onVersion takes in the body of such a frame.
func (l *link) onVersion(body []byte) error {
	if l.open || len(body) != 1 {
		return errors.New("a malformed version, or one from a node that is not known to be a member")
	}
	return l.t.Raise(base.Version(body[0]))
}

// versionedConn is either end of a bulk connection. That has no frames, so a version that has risen since its handshake goes ahead by a call.
type versionedConn struct {
	net.Conn
	t    *Transport
	peer string
	told base.Version
}

func (c *versionedConn) Write(p []byte) (int, error) {
	if version := c.t.Version(); version > c.told {
		ctx, cancel := context.WithTimeout(c.t.ctx, patientTimeout)
		defer cancel()
		if _, err := c.t.Call(ctx, c.peer, relayMethod, nil); err != nil {
			return 0, fmt.Errorf("tell the peer of version %d: %w", version, err)
		}
		c.told = version
	}
	return c.Conn.Write(p)
}

// Release returns the latest version that this node's release knows.
func (t *Transport) Release() base.Version { return t.latest }
