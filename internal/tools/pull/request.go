package pull

// The same arguments may mean another request later: columns change, and a schedule's name moves on to its next snapshot.

import (
	"context"
	"fmt"
	"slices"

	"github.com/quarrytide/tidemark/client"
)

// Where is a request's conditions as a user typed them. The zero value leaves the request as it is.
type Where struct {
	Typed []string
	// Read reads them by the columns of a snapshot, or else by the present ones. It may ask the cluster.
	Read func(ctx context.Context, snapshot string) ([]client.Condition, error)
}

// request returns the request with its conditions.
func (j Job) request(ctx context.Context) (_ client.ExportRequest, err error) {
	if len(j.Where.Typed) > 0 {
		j.Request.Where, err = j.Where.Read(ctx, j.Request.Snapshot)
	}
	return j.Request, err
}

// readWhere gives the run's request its conditions. If an earlier run read the same text, they are that run's, since its export has the columns of that time.
func (r *run) readWhere(ctx context.Context, earlier state) (err error) {
	for _, req := range slices.Concat(earlier.Batch, []client.ExportRequest{earlier.Request}) {
		if len(earlier.Typed) > 0 && slices.Equal(earlier.Typed, r.Where.Typed) && req.Table == r.Request.Table {
			r.Request.Where = req.Where
			return nil
		}
	}
	r.Request, err = r.request(ctx)
	return err
}

// checkWhere ends an export whose conditions were read before its snapshot was taken, by other columns than that has.
func (j Job) checkWhere(ctx context.Context, sent client.ExportRequest, export client.Export) error {
	if len(j.Where.Typed) == 0 || j.Request.Wait == 0 || export.Reason != "" {
		return nil
	}
	meant, err := j.Where.Read(ctx, export.Snapshot)
	if err != nil || sameJSON(meant, sent.Where) {
		return err
	}
	j.release(ctx, &export, nil)
	return fmt.Errorf("the columns of table %q changed during the wait for snapshot %q: run the command again", export.Table, export.Snapshot)
}

// noteOlderSnapshot tells the user if an earlier run's export, which keeps its instant, is of a schedule that has taken a later snapshot since.
func (j Job) noteOlderSnapshot(ctx context.Context, export client.Export) {
	name := j.Request.Snapshot
	if export.Reason != "" || export.Snapshot == "" || name == export.Snapshot {
		return
	}
	live, _ := j.Client.Snapshots(ctx) // the download reports a cluster that cannot be asked
	if j.hasMovedOn(live, export) {
		j.Notify(fmt.Sprintf("this finishes the download of the snapshot %q; %q now means a later one, so run the command again to get that", export.Snapshot, name))
	}
}

// hasMovedOn reports whether the job names a schedule that has taken a later snapshot than an export's.
func (j Job) hasMovedOn(live []client.Snapshot, e client.Export) bool {
	return slices.ContainsFunc(live, func(s client.Snapshot) bool { return s.Schedule == j.Request.Snapshot && s.SnapshotTS > e.SnapshotTS })
}
