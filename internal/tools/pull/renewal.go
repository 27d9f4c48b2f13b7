package pull

// What has been downloaded belongs to an instant, and not to the export that brought it. So when an export of a named snapshot ends,
// a run asks for another, and keeps its bytes if that is the same file. The state names the earlier export until that has been checked.

import (
	"context"
	"fmt"
	"slices"

	"github.com/quarrytide/tidemark/client"
)

// renewal is what a state holds once it has asked for an export in the place of another.
type renewal struct {
	// Snapshot and Since are the snapshots' own names, since a schedule's may come to mean others.
	Snapshot string `json:"snapshot"`
	Since    string `json:"since,omitempty"`
}

// pin returns a request as it is to be sent.
func (n *renewal) pin(req client.ExportRequest) client.ExportRequest {
	if n != nil {
		req.Snapshot, req.Since, req.Wait = n.Snapshot, n.Since, 0
	}
	return req
}

// source returns the export that the part file's bytes came from, or else the one that they are to come from. It is the zero value if there is none.
func (s *state) source() client.Export {
	switch {
	case s.Earlier != nil:
		return *s.Earlier
	case s.Export != nil:
		return *s.Export
	}
	return client.Export{}
}

// setAside keeps the bytes so far for the next export.
func (s *state) setAside() {
	if s.Earlier == nil && s.Export != nil && !s.Export.Preparing() {
		s.Earlier = s.Export
	}
	s.Export = nil
}

// askAgain prepares the state for a new request for an export's instant.
func (s *state) askAgain(e client.Export) {
	s.setAside()
	s.Renewal, s.IdempotencyKey = &renewal{e.Snapshot, e.Since}, client.NewIdempotencyKey()
}

// fate is what has become of an export's instant.
type fate int

const (
	gone       fate = iota
	superseded      // it lives, but the job names a schedule that has taken a later snapshot
	latest
)

// fateOf goes by the instant, since a name can be used again.
func (j Job) fateOf(ctx context.Context, e client.Export) (fate, error) {
	if e.Snapshot == "" {
		return gone, nil
	}
	live, err := j.Client.Snapshots(ctx)
	lives := func(name string, instant client.Timestamp) bool {
		return name == "" || slices.ContainsFunc(live, func(s client.Snapshot) bool { return s.Name == name && s.SnapshotTS == instant })
	}
	switch {
	case err != nil || !lives(e.Snapshot, e.SnapshotTS) || !lives(e.Since, e.SinceTS):
		return gone, err
	case j.hasMovedOn(live, e):
		return superseded, nil
	}
	return latest, nil
}

// checkCurrent returns why, unless a new run of the job would ask for the instant of an earlier run's export. Last night's copy must not pass for tonight's.
func (j Job) checkCurrent(ctx context.Context, e client.Export, why unusable) error {
	switch fate, err := j.fateOf(ctx, e); {
	case err != nil || fate == latest:
		return err
	case fate == superseded:
		return unusable(fmt.Sprintf("%s, and %q now means a later snapshot", why, j.Request.Snapshot))
	}
	return why
}

// isGone reports whether an export's instant is known to have ended.
func (j Job) isGone(ctx context.Context, e client.Export) bool {
	fate, err := j.fateOf(ctx, e)
	return fate == gone && err == nil
}

// goOn calls renew for as long as the runs' exports end before their instant does. err is how the last try ended.
func goOn(ctx context.Context, runs []*run, err error, renew func() error) error {
	first := runs[0]
	for patience := first.Client.NewPatience(); ; {
		for _, r := range runs {
			if r.kept {
				patience = first.Client.NewPatience()
			}
			r.kept = false
		}
		ended := first.state.source()
		if !ended.Renewable(err) || !patience.Allows(err) || first.isGone(ctx, ended) {
			return err
		}
		err = renew()
	}
}

// renew goes on with a file under a new export, which has this run's limits.
func (r *run) renew(ctx context.Context) (Result, error) {
	r.state.askAgain(r.state.source())
	r.state.Request = r.Request
	if err := r.save(); err != nil {
		return Result{}, err
	}
	return r.continueExport(ctx)
}

// renew is the [client.Renewal] of a Parquet file, whose open row group is only in memory. Going back to the stored bytes would fetch that again,
// and for ever if no export lasts as long. If this fails, [run.renew] still has its turn.
func (p *partialFile) renew(ctx context.Context, ended client.Export, cause error) (client.Export, error) {
	r := p.run
	if !r.received.Load() { // the export may be an earlier run's, and its snapshot last night's
		return client.Export{}, cause
	}
	req := r.Request
	req.Where = ended.Where
	next, err := r.Client.RenewalOf(req)(ctx, ended, cause)
	if err != nil {
		return client.Export{}, err
	}
	p.saving.Lock()
	defer p.saving.Unlock()
	r.state.Export = &next
	return next, r.save()
}

// renew goes on with a folder under new exports. The old ones that are still active end first, since a key may have only so many.
func (f *folderRun) renew(ctx context.Context) (Manifest, error) {
	m := f.manifest
	for _, r := range f.tables {
		m.release(ctx, r.state.Export, nil)
	}
	m.state.askAgain(f.tables[0].state.source())
	m.state.Batch = f.requests()
	if err := m.save(); err != nil {
		return Manifest{}, err
	}
	exports, err := f.ask(ctx)
	if err != nil {
		return Manifest{}, err
	}
	return f.complete(ctx, exports)
}

// inherit keeps the bytes of an earlier export if an active one goes on from them, and otherwise drops them. The caller saves the state.
func (r *run) inherit(ctx context.Context, export client.Export) error {
	s := r.state
	if s.Earlier == nil {
		return nil
	}
	continues, err := r.Client.Continues(ctx, *s.Earlier, export)
	if err != nil {
		return err
	}
	if at := s.Mark.Offset; continues && at > 0 && at < export.Bytes { // another release may cut pieces elsewhere
		pieces, err := r.Client.Pieces(ctx, export.ID, at)
		if err != nil {
			return err
		}
		continues = len(pieces) > 0 && pieces[0].Offset == at
	}
	if continues {
		r.state.Earlier = nil
		return nil
	}
	r.Notify(fmt.Sprintf("the new export of %q is not the same file as the last one; starting from byte 0", export.Table))
	return r.reset(state{Request: s.Request, Typed: s.Typed, Container: s.Container, IdempotencyKey: s.IdempotencyKey, Renewal: s.Renewal, Export: s.Export})
}
