// Package raftnet carries the traffic of a node's replicas over its transport, and paces their snapshots by its governor.
package raftnet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/governor"
	"github.com/quarrytide/tidemark/internal/cluster/route"
	"github.com/quarrytide/tidemark/internal/storage/replica"
	"github.com/quarrytide/tidemark/internal/system/transport"
)

const (
	snapshotPath = "/snapshot"
	// repairCost is what a byte of a snapshot costs either end. A repair has a rate of its own, so the pace charges it in full.
	repairCost = 4 * time.Nanosecond
	// copyCost is the charge for other snapshots. It is less than they cost, since they have only the pace.
	copyCost = time.Nanosecond
)

var errNoAddress = errors.New("the node has no address")

// Network is a node's [replica.Network].
type Network struct {
	book      *route.Book
	governor  *governor.Governor
	bigFrames bigFrames
}

// New returns a network that reaches the nodes in a book.
func New(book *route.Book, g *governor.Governor) *Network { return &Network{book: book, governor: g} }

// ServeBulk passes to a host what its peers send over bulk connections.
func (n *Network) ServeBulk(host *replica.Host) {
	n.book.Transport.BulkMux().HandleFunc("POST "+snapshotPath, host.ServeSnapshot)
	n.book.Transport.BulkMux().Handle("POST "+bigFramePath, serveBigFrames(host.Receive))
}

// Send implements [replica.Network].
func (n *Network) Send(to base.NodeID, lane transport.Lane, frame []byte) bool {
	addr := n.book.Addr(to)
	if addr != "" && len(frame) > transport.MaxBody {
		n.bigFrames.send(addr, frame, n.postBulk)
		return true
	}
	return addr != "" && n.book.Transport.SendOn(lane, addr, route.MethodRaft, frame)
}

// Alive implements [replica.Network].
func (n *Network) Alive(id base.NodeID) bool { return n.book.Alive(id) }

// Pace implements [replica.Network].
func (n *Network) Pace(ctx context.Context, bytes int) error {
	return n.governor.Wait(ctx, governor.Everyone, time.Duration(bytes)*copyCost)
}

// PaceCopy is [replica.Config.PaceCopy].
func (n *Network) PaceCopy(ctx context.Context, c replica.Copy, bytes int) error {
	if c.Repairs {
		return n.governor.Repair(ctx, c.Sending, bytes, time.Duration(bytes)*repairCost)
	}
	return n.governor.Wait(ctx, governor.Balancing, time.Duration(bytes)*copyCost)
}

// Ask implements [replica.Network].
func (n *Network) Ask(ctx context.Context, to base.NodeID, frame []byte) ([]byte, error) {
	addr := n.book.Addr(to)
	if addr == "" {
		return nil, errNoAddress
	}
	return n.book.Transport.Call(ctx, addr, route.MethodObserve, frame)
}

// Post implements [replica.Network].
func (n *Network) Post(ctx context.Context, to base.NodeID, body io.Reader) error {
	addr := n.book.Addr(to)
	if addr == "" {
		return errNoAddress
	}
	return n.postBulk(ctx, addr+snapshotPath, body)
}

// postBulk posts to a peer's address and path.
func (n *Network) postBulk(ctx context.Context, to string, body io.Reader) error {
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+to, body)
	if err != nil {
		return err
	}
	resp, err := n.book.Transport.BulkClient().Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		why, _ := io.ReadAll(io.LimitReader(resp.Body, 1024))
		return fmt.Errorf("refused: %s", why)
	}
	return nil
}
