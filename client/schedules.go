package client

import (
	"context"
	"net/http"
	"net/url"
	"time"
)

// ScheduleRequest asks the cluster to take a snapshot of some tables at set times.
type ScheduleRequest struct {
	Name         string   `json:"name"`
	Tables       []string `json:"tables"`
	Cron         string   `json:"cron"`                // such as "0 2 * * *"
	TimeZone     string   `json:"time_zone,omitempty"` // such as "Europe/Berlin"; the default is UTC
	LeaseSeconds *float64 `json:"lease_s,omitempty"`   // of each snapshot
}

// Schedule describes a schedule. In [ExportRequest.Snapshot], its name means the snapshot for its latest time.
type Schedule struct {
	Name         string   `json:"name"`
	Tables       []string `json:"tables"`
	Cron         string   `json:"cron"`
	TimeZone     string   `json:"time_zone"`
	LeaseSeconds float64  `json:"lease_s"`
	// NextAt is the first time that has no snapshot yet. It is in the past while the schedule is overdue.
	NextAt time.Time `json:"next_at"`
	// LastSnapshot names the latest snapshot that it took, which may have ended.
	LastSnapshot string `json:"last_snapshot,omitempty"`
	// ETag tells it from every other schedule that has had its name.
	ETag string `json:"etag"`
}

// CreateSchedule creates a schedule, or returns the one that has the same name and settings.
func (c *Client) CreateSchedule(ctx context.Context, req ScheduleRequest) (Schedule, error) {
	return exchange[Schedule](ctx, c, call{method: http.MethodPost, path: "/v1/schedules", effect: idempotent, admin: true}, req)
}

// Schedules lists the schedules.
func (c *Client) Schedules(ctx context.Context) ([]Schedule, error) {
	list, err := get[struct{ Schedules []Schedule }](ctx, c, "/v1/schedules", "")
	return list.Schedules, err
}

// Schedule describes one schedule. A partner sees only its own tables in it, and gets [NotFound] if it has none of those.
func (c *Client) Schedule(ctx context.Context, name string) (Schedule, error) {
	return get[Schedule](ctx, c, "/v1/schedules/"+url.PathEscape(name), "")
}

// DeleteSchedule stops a schedule. The snapshots that it has taken live on under their own names.
func (c *Client) DeleteSchedule(ctx context.Context, name string) error {
	return c.remove(ctx, "/v1/schedules/"+url.PathEscape(name))
}
