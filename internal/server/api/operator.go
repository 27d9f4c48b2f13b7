package api

import (
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// An operator's words need no date and no request id. Each names its processes or its node by what is never used again, so a late duplicate does no harm.

func (s *server) listRuns(c *call) error {
	runs, err := s.Cluster.Runs(c.ctx())
	if err != nil {
		return err
	}
	return c.reply(http.StatusOK, describeRuns(runs))
}

func (s *server) vouch(c *call) error {
	var req client.Runs
	if err := s.decode(c, &req); err != nil {
		return err
	}
	if len(req.Runs) == 0 {
		return base.Errorf(base.BadRequest, "the body must name the processes that you vouch for: send what GET /v1/nodes/vouch gives")
	}
	runs := map[base.NodeID]int64{}
	for _, r := range req.Runs {
		runs[base.NodeID(r.ID)] = r.StartedAt.UnixMicro()
	}
	end := s.beginChange(c, "disks vouched for")
	vouched, err := s.Cluster.Vouch(c.ctx(), runs)
	if end(len(vouched) > 0, err, "nodes", slices.Sorted(maps.Keys(vouched))) != nil {
		return err
	}
	return c.reply(http.StatusOK, describeRuns(vouched))
}

func describeRuns(runs map[base.NodeID]int64) client.Runs {
	described := client.Runs{Runs: []client.Run{}}
	for _, id := range slices.Sorted(maps.Keys(runs)) {
		described.Runs = append(described.Runs, client.Run{ID: uint32(id), StartedAt: time.UnixMicro(runs[id]).UTC()})
	}
	return described
}

func (s *server) giveUpNode(c *call) error {
	id, err := parseNodeID(c.r.PathValue("id"))
	if err != nil {
		return err
	}
	end := s.beginChange(c, "node given up", "target", id)
	recorded, err := s.Cluster.GiveUpNode(c.ctx(), id)
	if end(true, err) != nil {
		return err
	}
	status := http.StatusOK
	if !recorded {
		status = http.StatusAccepted
	}
	return c.reply(status, client.GivenUp{ID: uint32(id), Recorded: recorded})
}

func (s *server) canStop(c *call) error {
	query, err := c.query("ids")
	if err != nil {
		return err
	}
	var ids []base.NodeID
	for text := range strings.SplitSeq(query.Get("ids"), ",") {
		id, err := parseNodeID(text)
		if err != nil {
			return err
		}
		ids = append(ids, id)
	}
	outages, err := s.Cluster.OutagesWithout(c.ctx(), ids)
	if err != nil {
		return err
	}
	return c.reply(http.StatusOK, client.StopCheck{CanStop: len(outages) == 0, Outages: describeOutages(outages)})
}

func parseNodeID(text string) (base.NodeID, error) {
	id, err := strconv.ParseUint(text, 10, 32)
	switch {
	case err != nil:
		return 0, base.Errorf(base.BadRequest, "a node's id is a number, not %.100q", text)
	case id == 0:
		return 0, base.Errorf(base.NotFound, "there is no node 0")
	}
	return base.NodeID(id), nil
}

func describeOutages(outages []meta.Outage) []client.Outage {
	described := []client.Outage{}
	for _, o := range outages {
		outage := client.Outage{Table: o.Table, Ranges: o.Ranges, WaitingFor: []uint32{}, Vouch: o.Vouch, GiveUp: o.GiveUp}
		for _, id := range o.WaitingFor {
			outage.WaitingFor = append(outage.WaitingFor, uint32(id))
		}
		for _, id := range o.WentBack {
			outage.WentBack = append(outage.WentBack, uint32(id))
		}
		for _, id := range o.LostState {
			outage.LostState = append(outage.LostState, uint32(id))
		}
		described = append(described, outage)
	}
	return described
}
