package supply

import (
	"context"
	"sync"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// A node with few cores may have so many requests of one kind at a peer, and so many at itself.
const leastPeerCalls, leastOwnCalls = 6, 16

// callKind is what some requests have in common that wait for the same things at a section's home.
type callKind struct {
	home    base.NodeID
	ts      base.Timestamp
	table   base.TableID
	order   string
	rank    wait.Rank
	measure bool
}

// callLimits bounds the requests that a node has at the sections' homes. More would not get the rows sooner, and each would need a connection.
// Each kind has a bound of its own, since a request keeps its place while its home puts other work first.
type callLimits struct {
	self  func() base.NodeID
	slots int64 // for work on rows, of which a peer is taken to have as many
	mu    sync.Mutex
	lines map[callKind]*callLine
}

type callLine struct {
	*wait.Line
	users int
}

// enter waits until one more request of a kind may be made.
func (c *callLimits) enter(ctx context.Context, kind callKind) (leave func(), _ error) {
	c.mu.Lock()
	line := c.lines[kind]
	if line == nil {
		most := max(leastPeerCalls, c.slots/2)
		if kind.home == c.self() {
			most = max(leastOwnCalls, c.slots)
		}
		line = &callLine{Line: wait.NewLine(most)}
		c.lines[kind] = line
	}
	line.users++
	c.mu.Unlock()
	var slot place
	leave = func() {
		slot.leave()
		c.mu.Lock()
		defer c.mu.Unlock()
		line.users--
		if line.users == 0 {
			delete(c.lines, kind)
		}
	}
	if err := slot.enter(ctx, line.Line); err != nil {
		leave()
		return nil, err
	}
	return leave, nil
}
