package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	// dropsSince is the first cluster version that takes a backup's dropped columns, and a restore's shard.
	dropsSince = 5
	// requestsSince is the first that remembers which request has restored a table.
	requestsSince = 7
)

// Choice says what to restore.
type Choice struct {
	Tables []string // nil for all
	// As, unless it is empty, is the name under which the only one of Tables comes back.
	As string
	// At, unless it is zero, asks for the last instant at or before that time.
	At      time.Time
	Replace bool
	NoKeys  bool // leaves out the API keys and the signing key, and does not read their file
	// ReviveKeys restores the keys as they were at At, although the backup knows of later deletions, narrowings or rotations.
	ReviveKeys bool
	// ReviveColumns lets a dropped column's values into a later column of its name.
	ReviveColumns bool
	// NullMissing lets it erase the values of columns that the backup lacks.
	NullMissing bool
	// DiscardWrites lets it replace tables that have been written to since its first run began, even if that one finished.
	DiscardWrites bool
}

// Restored says what a restore has done.
type Restored struct {
	Summary
	// NewCluster says that the cluster takes the backup's keys and schedules.
	NewCluster bool `json:"new_cluster"`
	// Lease is how long the cluster keeps this shard's parts while no other is running. It is zero if the shard has none.
	Lease time.Duration `json:"-"`
}

// leaveGrace bounds the wait of a run that has failed, since the cluster may be out of reach.
const leaveGrace = 3 * time.Second

var errUnsettled = errors.New("either every table has been restored or none has, but the cluster did not say which: run the restore again once it answers")

// restoring is one run of a restore. All of its state is in the cluster.
type restoring struct {
	Job
	Choice
	store    store
	journal  *journal // if the backup is continuous
	backup   Manifest // with only the chosen tables
	settings client.Settings
	partial  bool // some tables were not chosen
	start    *client.RestoreStart
	request  string // unless it is empty, what another run of this command has in common with this one
	restore  client.Restore
	spans    []span // of all shards
}

// Restore sends a shard's parts to the cluster, unless it has them. Once it has all, every table takes its name in one step.
func Restore(ctx context.Context, job Job, choice Choice) (Restored, error) {
	r := &restoring{Job: job, Choice: choice}
	finished, err := r.run(ctx)
	switch {
	case client.CodeOf(err) == client.Pending:
		finished, err = true, fmt.Errorf("every table has been restored, but some cannot be used until no node can serve their old rows: %w", err)
	case errors.Is(err, errUnsettled):
	case err != nil && r.Shard.N > 1:
		err = fmt.Errorf("this shard has restored no table: %w", err)
	case err != nil:
		err = fmt.Errorf("no table was restored: %w", err)
	}
	return Restored{r.backup.summary(finished), r.restore.NewCluster, r.lease()}, err
}

func (r *restoring) lease() time.Duration {
	if len(r.restore.Loads) == 0 {
		return 0
	}
	return time.Duration(r.restore.Loads[0].Load.LeaseSeconds) * time.Second
}

func (r *restoring) run(ctx context.Context) (finished bool, err error) {
	if err := r.noteStart(ctx); err != nil {
		return false, err
	}
	if err := r.open(ctx); err != nil {
		return false, err
	}
	var changes spill
	defer changes.close()
	if err := r.divide(ctx, &changes); err != nil {
		return false, err
	}
	spans, err := r.ownSpans(ctx)
	if err != nil || len(spans) == 0 && len(r.backup.Tables) > 0 { // the other shards may have finished, and it must not begin anew
		return false, err
	}
	if err := r.checkTablesKeepValues(ctx); err != nil {
		return false, err
	}
	if err := r.begin(ctx); err != nil {
		return false, err
	}
	if err := r.checkLoadsKeepValues(ctx); err != nil {
		r.leave(ctx)
		return false, err
	}
	// A load that has ended may have been finished by another shard, which the next call tells.
	unsent := r.send(ctx, spans)
	if errors.Is(unsent, errOtherTotals) { // the next run would find every part there, and finish
		return false, errors.Join(unsent, r.Client.AbandonLoad(context.WithoutCancel(ctx), r.restore.Loads[0].Load.ID))
	} else if unsent != nil && client.CodeOf(unsent) != client.NotFound {
		r.leave(ctx)
		return false, unsent
	}
	if err := ctx.Err(); err != nil {
		return false, err
	}
	patient, cancel := wait.Outlasting(ctx, answerGrace)
	defer cancel()
	switch err = r.Client.FinishRestore(patient, r.restore, r.settings); {
	case client.CodeOf(err) == client.OutcomeUnknown:
		return false, fmt.Errorf("%w: %v", errUnsettled, err) //nolint:errorlint // it must not pass for a mere interrupt
	case client.CodeOf(err) == client.ConditionFailed && r.Shard.N > 1:
		return false, unsent
	case client.CodeOf(err) == client.TableWritten:
		return false, fmt.Errorf("%w. The cluster keeps what it has been sent for at least an hour: run the restore again with --discard-writes to finish it, "+
			"or end it with 'tidemark loads delete %s', stop the writers and begin anew", err, r.restore.Loads[0].Load.ID)
	}
	return err == nil, err
}

// noteStart comes before the backup is read, so that the writes which are made meanwhile count.
func (r *restoring) noteStart(ctx context.Context) error {
	if !r.Replace || r.DiscardWrites {
		return nil
	}
	empty, err := r.Client.BeginRestore(ctx, client.RestoreRequest{ID: "start"})
	r.start = empty.Start
	return err
}

// leave follows a failure once the loads have begun. The cluster keeps the parts for the next run, unless they are in the way of its tables' exports.
func (r *restoring) leave(ctx context.Context) {
	patient, cancel := context.WithTimeout(context.WithoutCancel(ctx), leaveGrace)
	defer cancel()
	id := r.restore.Loads[0].Load.ID
	if !r.restore.NewCluster && r.refusesExports(patient) && r.Client.AbandonLoad(patient, id) == nil {
		r.Notify("the cluster is short of disk, so it has thrown away what it was sent")
		return
	}
	r.Notify(fmt.Sprintf("the cluster keeps what it has been sent for %v: run the restore again to go on, or 'tidemark loads delete %s' to end it", r.lease(), id))
}

func (r *restoring) refusesExports(ctx context.Context) bool {
	status, err := r.Client.Status(ctx)
	return err == nil && slices.ContainsFunc(status.Nodes, func(n client.Node) bool { return n.Role == "storage" && n.DiskPressure > 0 })
}

// endNamesWithoutTables is for a backup of an earlier release, whose readers' and writers' keys kept the names of deleted tables.
func (r *restoring) endNamesWithoutTables() {
	for i, k := range r.settings.Keys {
		if k.Role == "partner" {
			continue
		}
		r.settings.Keys[i].Tables = base.MarkDeleted(k.Tables, func(name string) bool {
			gone := !strings.HasSuffix(name, base.DeletedTable("")) && !slices.ContainsFunc(r.backup.Tables, func(t Table) bool { return t.Definition.Name == name })
			if gone {
				r.Notify(fmt.Sprintf("key %q loses table %q, which the backup lacks: 'tidemark keys update' can give it a later one", k.Name, name))
			}
			return gone
		})
	}
}

// share returns nil unless the restore is shared.
func (r *restoring) share() *client.RestoreShard {
	if r.Shard.N <= 1 || len(r.backup.Tables) == 0 {
		return nil
	}
	working := map[int]bool{}
	for _, s := range r.spans {
		working[s.number%r.Shard.N] = true
	}
	return &client.RestoreShard{Name: r.Shard, Working: len(working)}
}

func (r *restoring) begin(ctx context.Context) (err error) {
	req := client.RestoreRequest{
		ID: r.backup.sha256, Replace: r.Replace, LeaseSeconds: r.LeaseSeconds,
		Snapshot: r.backup.Snapshot, SnapshotTS: r.backup.SnapshotTS, ReviveColumns: r.ReviveColumns, DiscardWrites: r.DiscardWrites,
	}
	status, err := r.Client.Status(ctx)
	if err != nil {
		return err
	}
	if status.ClusterVersion >= dropsSince { // a node of an earlier release refuses what it does not know
		req.Drops, req.Shard, r.settings.Drops = r.backup.Drops, r.share(), r.backup.Drops
		if r.backup.Drops == nil {
			r.Notify("the backup is of an earlier release's command or cluster, and does not say which columns were dropped before it")
		}
	}
	if status.ClusterVersion >= requestsSince || r.start != nil {
		req.Start, req.Request = r.start, r.request
	}
	for _, t := range r.backup.Tables {
		req.Tables = append(req.Tables, t.Definition)
	}
	switch r.restore, err = r.Client.BeginRestore(ctx, req); {
	case client.CodeOf(err) == client.AlreadyExists:
		return fmt.Errorf("%w: pass --replace, or choose others with --tables", err)
	case client.CodeOf(err) == client.ConditionFailed:
		return fmt.Errorf("%w: pass --revive-columns to bring them back, or drop the column and add it after the restore", err)
	case err != nil:
		return err
	case len(r.restore.Loads) != len(req.Tables):
		return fmt.Errorf("the cluster has begun %d loads for %d tables", len(r.restore.Loads), len(req.Tables))
	case !r.restore.NewCluster:
		r.Notify("the cluster has had tables, so its keys, grants and schedules stay as they are")
		r.settings = client.Settings{Drops: r.settings.Drops} // the rest would count against its limits
		return nil
	case r.partial || isPartial(r.backup.Snapshot):
		r.Notify("grants and schedules come back without the tables that are left out, and a later restore will not add them")
	}
	NoteWithheld(r.Notify, r.settings.Withheld)
	r.settings.Withheld = nil
	if r.backup.Drops == nil {
		r.endNamesWithoutTables()
	}
	if err := r.settleKeys(ctx); err != nil {
		return err
	}
	own, err := r.Client.Keys(ctx)
	for _, k := range own {
		if slices.ContainsFunc(r.settings.Keys, func(old client.HashedKey) bool { return old.Name == k.Name }) {
			r.Notify(fmt.Sprintf("the cluster keeps its own key %q, and not the backup's", k.Name))
		}
	}
	return err
}
