package client

import (
	"context"
	"time"
)

// CopyState says how far a partner has come with a schedule's snapshot.
type CopyState string

// A partner is [CopyDelivered], [CopyPulling] or [CopyMissing]. A table has any state but the last.
const (
	CopyDelivered CopyState = "delivered" // the partner has reported a whole, checked copy
	CopyPulling   CopyState = "pulling"   // an export is active
	CopyRepeating CopyState = "repeating" // an export is active, and more has been sent than the file has
	CopyFailed    CopyState = "failed"    // every export has ended without that report
	CopyNotBegun  CopyState = "not_begun" // there has been no export
	CopyMissing   CopyState = "missing"
)

// ScheduleCopies says which partners have a schedule's latest snapshot.
type ScheduleCopies struct {
	Schedule string `json:"schedule"`
	// Snapshot is the name of the snapshot for the schedule's latest time, even if that has yet to be taken, or has ended.
	Snapshot string    `json:"snapshot"`
	DueAt    time.Time `json:"due_at"`
	// ClosesAt is when the snapshot's lease ends or the schedule's next time comes, whichever is first.
	ClosesAt time.Time `json:"closes_at"`
	// Live says that partners can export the snapshot now.
	Live bool `json:"live"`
	// Partners has each partner that may take a table of the schedule, with those that need attention first.
	Partners []PartnerCopy `json:"partners"`
}

// PartnerCopy is one partner's copy of a snapshot. Its state follows from its worst table.
type PartnerCopy struct {
	Partner string      `json:"partner"` // the key's name
	State   CopyState   `json:"state"`
	Tables  []TableCopy `json:"tables"` // the worst first
}

// TableCopy sums up a partner's exports of one table from one snapshot.
type TableCopy struct {
	Table     string    `json:"table"`
	State     CopyState `json:"state"`
	Reason    string    `json:"reason,omitempty"` // why the last export ended, if it has failed
	Exports   int       `json:"exports"`
	Bytes     int64     `json:"bytes,omitempty"` // of the newest export that has been measured
	SentBytes int64     `json:"sent_bytes"`      // of all the exports, uncompressed, and with repeats
}

// Copies says for each schedule which partners have its latest snapshot. A partner sees only itself.
// It leaves out a schedule whose first time has yet to come, or whose latest is older than the deliveries that are kept.
func (c *Client) Copies(ctx context.Context) ([]ScheduleCopies, error) {
	list, err := get[struct{ Schedules []ScheduleCopies }](ctx, c, "/v1/copies", "")
	return list.Schedules, err
}
