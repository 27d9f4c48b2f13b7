package client

import (
	"context"
	"net/http"
	"net/url"
	"time"
)

// ContinuousBackup is what a backup that runs in rounds has told the cluster of itself.
type ContinuousBackup struct {
	ID              string  `json:"id,omitempty"`
	Location        string  `json:"location"` // for people
	IntervalSeconds float64 `json:"interval_s"`
	// Round is the only one that may take a snapshot. It counts from 1, and never goes back.
	Round uint64 `json:"round"`
	// KeepRound is the round of the last instant that it has stored, and CoveredAt that instant. Lists leave KeepRound out.
	KeepRound uint64    `json:"keep_round,omitempty"`
	CoveredAt time.Time `json:"covered_at,omitzero"`
}

// ContinuousBackups lists a cluster's.
type ContinuousBackups struct {
	// Cluster tells the cluster from others, even those that were restored from its backups.
	Cluster string             `json:"cluster"`
	Backups []ContinuousBackup `json:"backups"`
}

// RoundRequest asks for the instant of a continuous backup's round.
type RoundRequest struct {
	Round        uint64   `json:"round"`
	LeaseSeconds *float64 `json:"lease_s,omitempty"`
}

func backupPath(id string) string { return "/v1/backups/" + url.PathEscape(id) }

// Backups lists the continuous backups.
func (c *Client) Backups(ctx context.Context) (ContinuousBackups, error) {
	return get[ContinuousBackups](ctx, c, "/v1/backups", "")
}

// AdvanceBackup records a continuous backup's progress, and ends the snapshots of all its rounds but Round and KeepRound.
// It fails with [ConditionFailed] if the backup is in a later round.
func (c *Client) AdvanceBackup(ctx context.Context, b ContinuousBackup) error {
	return c.send(ctx, call{method: http.MethodPut, path: backupPath(b.ID)}, b)
}

// BeginRound is [Client.BeginBackup] for a continuous backup's present round, and gives the settings as they were at the instant.
// The snapshot and its exports leave no record when they end, and lose a table that is deleted.
// It fails with [ConditionFailed] if the backup is in another round, or a table has been deleted since the instant.
func (c *Client) BeginRound(ctx context.Context, id string, req RoundRequest) (Backup, error) {
	return exchange[Backup](ctx, c, call{method: http.MethodPost, path: backupPath(id) + "/rounds"}, req)
}

// DeleteBackup makes the cluster forget a continuous backup that has stopped, and end its snapshots and exports. Its files stay as they are.
func (c *Client) DeleteBackup(ctx context.Context, id string) error {
	return c.remove(ctx, backupPath(id))
}
