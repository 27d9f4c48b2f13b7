package node

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/control"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/route"
	"github.com/quarrytide/tidemark/internal/server/folder"
	"github.com/quarrytide/tidemark/internal/server/node/peers"
	"github.com/quarrytide/tidemark/internal/storage/raftlog"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	initTime = 20 * time.Second
	// maxSegmentBytes is the size of the largest piece of an export. A resumed
	// download waits for one piece to be rendered before its first byte.
	maxSegmentBytes = 4 << 20
)

// founding asks a node that has no cluster to create one.
type founding struct {
	admin meta.Key
	nodes int
	saved chan error // gets the outcome, once that is durable
}

var errExists = base.Errorf(base.AlreadyExists, "the cluster has already been created")

func (n *Node) self() meta.Node {
	id := n.folder.Identity()
	return meta.Node{ID: id.Node, Addr: n.Addr, URL: n.URL, PublicURL: n.PublicURL.String(), Token: id.Token, Role: n.folder.Role(), Zone: n.Zone}
}

// startAfresh gives a store that has no id a new token. The folder may be an image from before its node joined,
// or one of many clones, and the cluster would give the old token an id that has voted.
func (n *Node) startAfresh(log *raftlog.Log) error {
	if log.Seq() > 0 {
		return fmt.Errorf("%w: its log is a member's, and its identity has no id", folder.ErrDamaged)
	}
	return n.folder.RenewToken()
}

// join gives a new store its id: from the cluster if there is one, or else by being told to found it.
func (n *Node) join(ctx context.Context) error {
	n.Logger.Info("waiting to join a cluster, or for the init command")
	for {
		pause := peers.RetryPause
		if via, err := n.peers.FindSponsor(ctx); err == nil {
			resp, err := n.peers.AskVia(ctx, via, &control.Request{Command: &meta.Command{Join: new(n.self())}})
			if base.CodeOf(err) == base.InUse {
				n.Logger.Error("waiting to be let into the cluster", "error", err)
				pause = peers.RefusalPause
			}
			if err == nil {
				return n.folder.Update(func(id *folder.Identity) {
					id.Cluster, id.Node = via.Cluster, resp.Result.Node
					id.MoveTo(n.Addr, via.Lineage, via.Roster)
				})
			}
		} else if !errors.Is(err, peers.ErrNoSponsor) {
			n.Logger.Error("cannot tell which cluster to join", "error", err)
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case f := <-n.foundings:
			err := n.found(f)
			f.saved <- err
			return err
		case <-time.After(pause):
		}
	}
}

// found makes this store the first member of a new cluster. The meta group's first state goes into
// the identity, so that a crash cannot leave a member of a cluster that does not exist.
func (n *Node) found(f founding) error {
	segmentBytes := min(maxSegmentBytes, n.SplitBytes/4)
	state := meta.Genesis(rand.Text(), n.self(), f.admin, min(f.nodes, meta.MaxReplicas), segmentBytes)
	state.Catalog.Ceiling = meta.FirstCeiling(mathrand.Uint64())
	return n.folder.Update(func(id *folder.Identity) {
		id.Cluster, id.Members, id.Addr, id.LoneVoter = state.Catalog.Cluster, state.Catalog.Nodes, n.Addr, true
		id.Node, id.Genesis = state.Catalog.Nodes[0].ID, statemachine.Encode(nil, &state)
		id.Format = int(n.Release) // a new cluster has nothing to go back to
	})
}

// bootstrapMeta creates the meta group, if this store founded the cluster and has yet to.
func (n *Node) bootstrapMeta(m *member) error {
	genesis := n.folder.Identity().Genesis
	if genesis == nil {
		return nil
	}
	var state meta.State
	if _, err := state.UnmarshalMsg(genesis); err != nil {
		return err
	}
	m.host.Bootstrap(state.Descriptor, genesis)
	return n.folder.Update(func(id *folder.Identity) { id.Genesis = nil })
}

// Init implements [api.Cluster]. Every node that --join leads to must be there and have no cluster, and
// each of them would choose the same founder. So two inits at once cannot make two clusters.
func (n *Node) Init(ctx context.Context, admin meta.Key) error {
	if n.folder.Identity().Cluster != "" {
		return errExists
	}
	ctx, cancel := context.WithTimeout(ctx, initTime)
	defer cancel()
	answers, err := n.survey(ctx)
	if err != nil {
		return err
	}
	tokens, founder := map[string]bool{}, chooseFounder(answers)
	for _, t := range answers {
		if t.Role == meta.StorageNode {
			tokens[t.Token] = true
		}
	}
	if founder == "" {
		return base.Errorf(base.BadRequest, "a cluster needs a storage node, and this node's --join names none")
	}
	body, err := n.transport.Call(ctx, founder, route.MethodInit, append(statemachine.Encode(nil, &admin), byte(min(len(tokens), meta.MaxReplicas))))
	if err != nil {
		return err
	}
	if len(body) == 0 {
		return errExists
	}
	// The key exists now, so it must be handed out even if the cluster is slow to form.
	for wait.For(ctx, peers.RetryPause/4) == nil {
		if u, err := n.catalog.Usage(ctx); err == nil && countStorage(u.Nodes) >= len(tokens) && u.UnderReplicated == 0 {
			break
		}
	}
	return nil
}

func countStorage(nodes []meta.NodeUsage) int {
	return len(slices.DeleteFunc(nodes, func(n meta.NodeUsage) bool { return n.Role != meta.StorageNode }))
}

// serveInit takes an admin key followed by the number of replicas. It
// answers with an empty body if this node has joined a cluster already.
func (n *Node) serveInit(body []byte, reply func([]byte, error)) {
	f := founding{saved: make(chan error, 1)}
	rest, err := f.admin.UnmarshalMsg(body)
	if err != nil || len(rest) != 1 {
		reply(nil, errors.Join(errors.New("malformed request"), err))
		return
	}
	f.nodes = int(rest[0])
	go func() {
		select {
		case n.foundings <- f:
			reply([]byte{1}, <-f.saved)
		case <-n.joined:
			reply(nil, nil)
		case <-n.life.Done():
		}
	}()
}
