package api

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"slices"
	"strings"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/server/input"
)

// defaultRestoreLease is how long a restore that was killed can be resumed.
const defaultRestoreLease = time.Hour

// maxRestoreBytes has room for the JSON of all the tables, or all the keys, that a cluster may have.
const maxRestoreBytes = 48 << 20

// longestDroppedName is more than the bytes of any table's or column's name.
const longestDroppedName = 1 << 10

// Restores begins and finishes several loads at once.
type Restores interface {
	// BeginRestore returns a load for each table, and whether the cluster is new.
	BeginRestore(ctx context.Context, o *meta.Origin, r meta.BeginRestore) (meta.Result, error)
	FinishRestore(ctx context.Context, o *meta.Origin, r meta.FinishRestore) (swapped bool, _ error)
	// DropsAt returns the drops that a backup of a pinned instant must list.
	DropsAt(ctx context.Context, instant base.Timestamp) (meta.Drops, error)
}

func (s *server) beginRestore(c *call) error {
	var req client.RestoreRequest
	if err := s.decodeUpTo(c, maxRestoreBytes, &req); err != nil {
		return err
	}
	if err := input.CheckName("restore", req.ID); err != nil {
		return err
	}
	lease, err := input.Seconds("lease_s", req.LeaseSeconds, defaultRestoreLease)
	if err != nil {
		return err
	}
	restore := meta.BeginRestore{
		ID: meta.RestoreID(req.ID), Random: strings.ToLower(rand.Text()), Replace: req.Replace, Lease: lease,
		Snapshot: req.Snapshot, SnapshotTS: req.SnapshotTS, ReviveColumns: req.ReviveColumns,
	}
	if restore.Drops, restore.Shard, err = c.dropsAndShard(req.Drops, req.Shard); err != nil {
		return err
	}
	if restore.DiscardWrites, err = c.discardsWrites(req.Replace); err != nil {
		return err
	}
	if err := s.takeStart(c, req, &restore); err != nil {
		return err
	}
	var names []string
	for i, def := range req.Tables {
		table, err := schema.Compile(def)
		if err != nil {
			return input.At("tables", i, err)
		}
		restore.Tables, names = append(restore.Tables, table.Definition()), append(names, def.Name)
	}
	if len(distinct(names)) < len(names) {
		return base.Errorf(base.BadRequest, `"tables" has a name twice`)
	}
	end := s.beginChange(c, "restore begun", "restore", req.ID, "tables", names, "replace", req.Replace, discardParameter, restore.DiscardWrites)
	begun, err := s.Cluster.BeginRestore(c.ctx(), c.origin(settingsOf(req, restore.DiscardWrites)...), restore)
	if end(true, err) != nil {
		return err
	}
	answer := client.Restore{ID: req.ID, NewCluster: begun.NewCluster}
	if begun.Start != nil {
		answer.Start = &client.RestoreStart{TS: begun.Start.TS, Time: int64(begun.Start.Time)}
	}
	for _, l := range begun.Loads {
		l.Lease = lease
		answer.Loads = append(answer.Loads, client.RestoreLoad{Load: describeLoad(c.view, l), Definition: l.Table.Definition})
	}
	return s.replyLong(c, len(begun.Loads), func() any { return answer })
}

// takeStart gives a restore what shows the writes from before its watch.
func (s *server) takeStart(c *call, req client.RestoreRequest, restore *meta.BeginRestore) error {
	if req.Start == nil && req.Request == "" {
		return nil
	}
	if err := s.refresh(c); err != nil {
		return err
	}
	if c.view.ClusterVersion < meta.RestoreStartsSince {
		return base.Errorf(base.BadRequest, `"start" and "request" need cluster version %d: finish the upgrade`, meta.RestoreStartsSince)
	}
	if req.Start != nil {
		restore.Start = &meta.RestoreStart{TS: req.Start.TS, Time: base.Time(req.Start.Time)}
	}
	if req.Request == "" {
		return nil
	}
	restore.Request = req.Request
	return input.CheckName("restore's request", req.Request)
}

func (s *server) finishRestore(c *call) (err error) {
	var req client.RestoreEnd
	if err := s.decodeUpTo(c, maxRestoreBytes, &req); err != nil {
		return err
	}
	restore := meta.FinishRestore{SigningKey: req.Settings.SigningKey}
	if n := len(restore.SigningKey); n != 0 && n != ed25519.SeedSize {
		return base.Errorf(base.BadRequest, `"signing_key" must have %d bytes, not %d`, ed25519.SeedSize, n)
	}
	if restore.Drops, restore.Shard, err = c.dropsAndShard(req.Settings.Drops, req.Shard); err != nil {
		return err
	}
	var tables, keys []string
	for _, id := range req.Loads {
		restore.Loads, tables = append(restore.Loads, meta.LoadID(id)), append(tables, meta.LoadID(id).Table())
	}
	if len(distinct(tables)) < len(tables) {
		return base.Errorf(base.BadRequest, `"loads" has two of one table`)
	}
	if restore.DiscardWrites, err = s.finishDiscardsWrites(c, restore.Loads...); err != nil {
		return err
	}
	for i, given := range req.Settings.Keys {
		key, err := hashedKeyOf(given)
		if err != nil {
			return input.At("keys", i, err)
		}
		restore.Keys, keys = append(restore.Keys, key), append(keys, key.Name)
	}
	for i, given := range req.Settings.Schedules {
		schedule, err := scheduleOf(given)
		if err != nil {
			return input.At("schedules", i, err)
		}
		restore.Schedules = append(restore.Schedules, schedule)
	}
	end := s.beginChange(c, "restore finished", "tables", tables, "keys_offered", keys, discardParameter, restore.DiscardWrites)
	return c.replyDone(end(s.Cluster.FinishRestore(c.ctx(), c.origin(settingsOf(req, restore.DiscardWrites)...), restore)))
}

// dropsAndShard takes what both of a restore's requests may have. A cluster of version 4 has no use for either.
func (c *call) dropsAndShard(given []client.Drop, asking *client.RestoreShard) (drops *meta.Drops, shard *meta.Shard, _ error) {
	if c.view.ClusterVersion < meta.DropsSince {
		return nil, nil, nil
	}
	if asking != nil {
		shard = (&meta.Shard{I: asking.Name.I, N: asking.Name.N, Working: asking.Working})
		if shard.Working < 1 || shard.Working > shard.N {
			return nil, nil, base.Errorf(base.BadRequest, `"shard" needs a "name" I/N, and "working" from 1 to N`)
		}
	}
	if given != nil {
		drops = new(meta.Drops)
	}
	for i, d := range given {
		if d.Table == "" || max(len(d.Table), len(d.Column)) > longestDroppedName || d.ID == 0 {
			return nil, nil, input.At("drops", i, base.Errorf(base.BadRequest, `a drop needs the name of a "table", and an "id"`))
		}
		drops.All = append(drops.All, meta.Drop{Table: d.Table, Column: d.Column, ID: meta.DropID(d.ID)})
	}
	return drops, shard, nil
}

func hashedKeyOf(given client.HashedKey) (meta.Key, error) {
	key, err := keyOf(given.Key)
	if err != nil {
		return key, err
	}
	if len(given.Hash) != sha256.Size || slices.ContainsFunc(given.OldSecrets, func(old client.OldSecret) bool { return len(old.Hash) != sha256.Size }) {
		return key, base.Errorf(base.BadRequest, `each "hash" must have %d bytes`, sha256.Size)
	}
	key.Hash, key.Expired = [sha256.Size]byte(given.Hash), given.Expired
	for _, old := range given.OldSecrets {
		key.OldSecrets = append(key.OldSecrets, meta.OldSecret{Hash: [sha256.Size]byte(old.Hash), ExpiresAt: old.ExpiresAt})
	}
	return key, nil
}
