package faults

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

// role is a way in which a node matters more than the others.
type role string

const (
	server    role = "serving a download"
	hotLeader role = "leading the hottest range"
	oracle    role = "the oracle"
	padded    role = "leading the range that takes padding"
)

var roles = []role{server, hotLeader, oracle}

// aim picks the node that has a role. If that node will not do, it picks another and says what that is.
func (n *nemesis) aim(ctx context.Context, b *injection, k kind, target role) (role, error) {
	ctx, cancel := context.WithTimeout(ctx, healLimit)
	defer cancel()
	led := n.tables[0]
	if k.name == longReboot {
		n.calm.Store(true)  // so that the passing table is not replaced meanwhile
		sleep(ctx, buildUp) // by when a replacement that is under way has ended
		target, led = padded, n.passing
	}
	for b.node == nil {
		s, ok := n.status(ctx)
		var table struct{ Ranges []tableRange }
		if !ok || !n.insist(ctx, request{path: "/v1/tables/" + led + "/ranges", into: &table}).OK() {
			return "", errors.New("no member is " + string(target))
		}
		b.node = n.member(n.holder(target, s, table.Ranges))
		switch {
		case k.name == fullDisk:
			target, b.node = "the one with a small disk", n.smallDisk
		case k.removes && b.node == n.smallDisk:
			target, b.node = "any", n.members[1+b.IntN(len(n.members)-1)]
		case b.node == nil || b.node.Export: // between two leaders, or no storage node has served since
			b.node = nil
			sleep(ctx, retryPause)
			continue
		}
		b.stores = n.storesOf(s, b.node)
	}
	return target, nil
}

// storesOf returns the ids under which the cluster knows some members' data.
func (n *nemesis) storesOf(s status, members ...*localcluster.Node) (ids []int) {
	for _, node := range s.Nodes {
		if slices.Contains(members, n.member(node.URL)) {
			ids = append(ids, node.ID)
		}
	}
	return ids
}

type tableRange struct {
	Start  []byte
	Leader string
}

// holder returns the URL of the node that has a role, or "".
func (n *nemesis) holder(target role, s status, ranges []tableRange) (url string) {
	switch target {
	case server:
		if serving := n.serving.Load(); serving != nil {
			url = *serving
		}
	case padded:
		url = ranges[0].Leader
	case hotLeader:
		// An int64 key is encoded big-endian with its sign flipped.
		hot := binary.BigEndian.AppendUint64(nil, uint64(account(0, hotSlot).ID)^1<<63)
		for _, r := range ranges {
			if bytes.Compare(r.Start, hot) <= 0 {
				url = r.Leader
			}
		}
	case oracle:
		for _, node := range s.Nodes {
			if node.Oracle {
				url = node.URL
			}
		}
	}
	return url
}
