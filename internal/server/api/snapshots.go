package api

import (
	"math"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/server/input"
)

func (s *server) createSnapshot(c *call) error {
	var req client.SnapshotRequest
	if err := s.decode(c, &req); err != nil {
		return err
	}
	snapshot, created, err := s.takeSnapshot(c, req, false)
	if err != nil {
		return err
	}
	described := describeSnapshot(c, snapshot)
	if tables := distinct(req.Tables); len(described.Tables) < len(tables) { // a repeat has come after the deletion of one
		described.Tables = tables
	}
	return c.reply(createdOrOK(created), described)
}

func (s *server) takeSnapshot(c *call, req client.SnapshotRequest, ofAll bool) (snapshot meta.Snapshot, created bool, _ error) {
	if err := input.CheckName("snapshot", req.Name); err != nil {
		return snapshot, false, err
	}
	lease, err := input.Seconds("lease_s", req.LeaseSeconds, defaultLease)
	if err != nil {
		return snapshot, false, err
	}
	if len(req.Tables) == 0 && !ofAll {
		return snapshot, false, base.Errorf(base.BadRequest, `a snapshot needs at least one table in "tables"`)
	}
	if err := s.refresh(c); err != nil {
		return snapshot, false, err
	}
	tables := distinct(req.Tables)
	end := s.beginChange(c, "snapshot created", "snapshot", req.Name, "tables", req.Tables)
	snapshot, created, err = s.Cluster.CreateSnapshot(c.ctx(), c.origin(req.Name, tables, lease), req.Name, tables, lease)
	return snapshot, created, end(created, err, "snapshot_ts", snapshot.TS.String())
}

func distinct(names []string) []string { return slices.Compact(slices.Sorted(slices.Values(names))) }

func (s *server) listSnapshots(c *call) error {
	if err := s.refresh(c); err != nil {
		return err
	}
	var list []client.Snapshot
	for _, snapshot := range c.view.Snapshots {
		switch d := describeSnapshot(c, snapshot); {
		case meta.IsRound(d.Name) || snapshot.Hold:
		case snapshot.Part: // it follows the snapshot that it belongs to
			list[len(list)-1].Tables = append(list[len(list)-1].Tables, d.Tables...)
		default:
			list = append(list, d)
		}
	}
	return replyList(s, c, "snapshots", slices.DeleteFunc(list, func(d client.Snapshot) bool { return len(d.Tables) == 0 }))
}

func (s *server) deleteSnapshot(c *call) error {
	return s.deleteNamed(c, "snapshot deleted", "snapshot", c.r.PathValue("name"), s.Cluster.DeleteSnapshot)
}

// describeSnapshot leaves out the tables that the caller may not use.
func describeSnapshot(c *call, s meta.Snapshot) client.Snapshot {
	d := client.Snapshot{Name: s.Name, Tables: []string{}, SnapshotTS: s.TS, SnapshotTime: snapshotTime(s.TakenAt), ExpiresAt: s.ExpiresAt.UTC(), Schedule: s.Schedule}
	d.ETag, d.LateSeconds = string(s.ETag()), lateSeconds(s.Lateness())
	if s.Source != nil {
		d.Source, d.SnapshotTime = describePosition(s.Source), snapshotTime(s.Source.Time)
	}
	for _, id := range s.Tables {
		if t := c.view.TableByID(id); t != nil && c.key.MayUse(t.Schema.Definition().Name) {
			d.Tables = append(d.Tables, t.Schema.Definition().Name)
		}
	}
	return d
}

// snapshotTime keeps no more digits than Python and PostgreSQL can read.
func snapshotTime(takenAt time.Time) time.Time { return takenAt.UTC().Truncate(time.Microsecond) }

// lateSeconds rounds up to a millisecond, so that the figure is enough as a max_late_s.
func lateSeconds(late time.Duration) float64 {
	return math.Ceil(float64(late)/float64(time.Millisecond)) / 1000
}
