package join

import (
	"context"
	"crypto/rand"
	"errors"
	mathrand "math/rand/v2"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/route"
	"github.com/quarrytide/tidemark/internal/server/folder"
	"github.com/quarrytide/tidemark/internal/server/node/peers"
	"github.com/quarrytide/tidemark/internal/storage/replica"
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

// found makes this store the first member of a new cluster. The meta group's first state goes into
// the identity, so that a crash cannot leave a member of a cluster that does not exist.
func (j *Joiner) found(f founding) error {
	segmentBytes := min(maxSegmentBytes, j.cfg.SplitBytes/4)
	state := meta.Genesis(rand.Text(), j.cfg.Self(), f.admin, min(f.nodes, meta.MaxReplicas), segmentBytes)
	state.Catalog.Ceiling = meta.FirstCeiling(mathrand.Uint64())
	return j.cfg.Folder.Update(func(id *folder.Identity) {
		id.Cluster, id.Members, id.Addr, id.LoneVoter = state.Catalog.Cluster, state.Catalog.Nodes, j.cfg.Addr, true
		id.Node, id.Genesis = state.Catalog.Nodes[0].ID, statemachine.Encode(nil, &state)
		id.Format = int(j.cfg.Release) // a new cluster has nothing to go back to
	})
}

// BootstrapMeta creates the meta group, if this store founded the cluster and has yet to.
func (j *Joiner) BootstrapMeta(host *replica.Host) error {
	genesis := j.cfg.Folder.Identity().Genesis
	if genesis == nil {
		return nil
	}
	var state meta.State
	if _, err := state.UnmarshalMsg(genesis); err != nil {
		return err
	}
	host.Bootstrap(state.Descriptor, genesis)
	return j.cfg.Folder.Update(func(id *folder.Identity) { id.Genesis = nil })
}

// Init implements [api.Cluster]. Every node that --join leads to must be there and have no cluster, and
// each of them would choose the same founder. So two inits at once cannot make two clusters.
func (j *Joiner) Init(ctx context.Context, admin meta.Key) error {
	if j.cfg.Folder.Identity().Cluster != "" {
		return errExists
	}
	ctx, cancel := context.WithTimeout(ctx, initTime)
	defer cancel()
	answers, err := j.survey(ctx)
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
	body, err := j.cfg.Transport.Call(ctx, founder, route.MethodInit, append(statemachine.Encode(nil, &admin), byte(min(len(tokens), meta.MaxReplicas))))
	if err != nil {
		return err
	}
	if len(body) == 0 {
		return errExists
	}
	// The key exists now, so it must be handed out even if the cluster is slow to form.
	for wait.For(ctx, peers.RetryPause/4) == nil {
		if u, err := j.cfg.Catalog.Usage(ctx); err == nil && countStorage(u.Nodes) >= len(tokens) && u.UnderReplicated == 0 {
			break
		}
	}
	return nil
}

func countStorage(nodes []meta.NodeUsage) int {
	return len(slices.DeleteFunc(nodes, func(n meta.NodeUsage) bool { return n.Role != meta.StorageNode }))
}

// ServeInit takes an admin key followed by the number of replicas. It
// answers with an empty body if this node has joined a cluster already.
func (j *Joiner) ServeInit(body []byte, reply func([]byte, error)) {
	f := founding{saved: make(chan error, 1)}
	rest, err := f.admin.UnmarshalMsg(body)
	if err != nil || len(rest) != 1 {
		reply(nil, errors.Join(errors.New("malformed request"), err))
		return
	}
	f.nodes = int(rest[0])
	go func() {
		select {
		case j.foundings <- f:
			reply([]byte{1}, <-f.saved)
		case <-j.cfg.Joined:
			reply(nil, nil)
		case <-j.life.Done():
		}
	}()
}
