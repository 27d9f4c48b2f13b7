package client

import (
	"context"
	"net/http"
)

// DeleteRowsRequest asks for the deletion of every row of a table that meets some conditions.
type DeleteRowsRequest struct {
	Table  string      `json:"-"`
	Where  []Condition `json:"where"` // at least one, and all must hold
	DryRun bool        `json:"dry_run,omitempty"`
	After  string      `json:"after,omitempty"` // the Next of an earlier call that was cut short; empty to begin at the first row
	// Progress, if it is set, is given the counts so far about once a second.
	Progress func(RowsDeleted) `json:"-"`
}

// RowsDeleted says how far a deletion of rows has come. The counts can be too low if an answer was lost.
type RowsDeleted struct {
	Matched int64 `json:"matched"` // rows that met the conditions when they were read
	Deleted int64 `json:"deleted"`
	// Busy counts the matching rows that are left, because they were written after the deletion began.
	Busy int64  `json:"busy"`
	Done bool   `json:"done"`
	Next string `json:"next,omitempty"`
	// WaitingFor names the budget that has no room for more deleted rows, until some export or snapshot ends.
	WaitingFor string `json:"waiting_for,omitempty"`
}

// DeleteRows deletes the matching rows in many small transactions, at a pace that makes way for live traffic and ends no export.
// It is not atomic. It spares every row that is written after it has begun.
// After an error it returns the counts so far, and may be called again.
func (c *Client) DeleteRows(ctx context.Context, req DeleteRowsRequest) (sum RowsDeleted, _ error) {
	for sum.Next = req.After; !sum.Done; req.After = sum.Next {
		step, err := exchange[RowsDeleted](ctx, c, call{method: http.MethodPost, path: tablePath(req.Table) + "/delete-rows"}, req)
		if err != nil {
			return sum, err
		}
		step.Matched, step.Deleted, step.Busy = sum.Matched+step.Matched, sum.Deleted+step.Deleted, sum.Busy+step.Busy
		sum = step
		if req.Progress != nil {
			req.Progress(sum)
		}
	}
	return sum, nil
}
