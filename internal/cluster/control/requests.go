package control

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/route"
	"github.com/quarrytide/tidemark/internal/system/contain"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

// changes reports whether a user must be told if the request may have been carried out. A confirmation of progress need not be.
func (r *Request) changes() bool {
	return r.VerdictRequests != nil || r.Claim != nil || r.Recover != nil && r.Recover.Plan != "" || r.Command != nil && r.Command.Confirm == nil
}

// serve answers a request, or says to ask elsewhere if this term is over.
func (l *Leader) serve(ctx context.Context, req *Request) Response {
	if !req.concernsVerdicts() && l.confirm(ctx) != nil {
		return Response{Elsewhere: true}
	}
	return l.answer(ctx, req)
}

// answer serves a request once the term has been confirmed. It may have ended since.
func (l *Leader) answer(ctx context.Context, req *Request) Response {
	resp, err := contain.Value(func() (Response, error) { return l.dispatch(ctx, req) })
	if p, panicked := errors.AsType[*contain.PanicError](err); panicked {
		if req.Timestamps > 0 || req.concernsVerdicts() {
			panic(p) // the oracle cannot be trusted after it
		}
		l.Logger.Error("could not answer a request", "error", p)
	}
	return l.conclude(req, resp, err)
}

// conclude completes the answer to a request that has been carried out, or has failed.
func (l *Leader) conclude(req *Request, resp Response, err error) Response {
	if err != nil || l.stopped.Load() {
		return Response{Elsewhere: true, Begun: req.VerdictRequests != nil || req.changes() && l.now() != 0}
	}
	resp.Revoked, resp.Logged = l.machine.Revoked(), l.machine.Logged()
	return resp
}

func (l *Leader) dispatch(ctx context.Context, req *Request) (resp Response, err error) {
	switch {
	case req.Timestamps > 0:
		resp.Result.TS, err = l.issue(ctx, req.Timestamps)
	case req.Inquiry != nil:
		l.inspect(func(m *meta.Machine) { resp.Findings = new(m.Inquire(req.Inquiry)) })
	case req.concernsVerdicts():
		resp.Result, err = l.logVerdicts(ctx, req)
	case req.Revocations:
	case req.Heartbeat != nil:
		resp.Briefing, resp.Result.Err = l.heartbeat(req.Heartbeat)
		if resp.Result.Err == nil && !resp.Briefing.Stranger {
			err = l.logHeartbeat(ctx, req.Heartbeat)
		}
	case l.now() == 0:
		err = errors.New("the clock is not set yet")
	case req.Command != nil && req.Command.Join != nil:
		resp.Result, err = l.join(ctx, req.Command.Join)
	case req.Command != nil && req.Command.GiveUp != 0:
		resp.Result, err = l.abandon(ctx, req.Command, req.Belated)
	case req.Command != nil && req.Command.RaiseVersion != 0:
		resp.Result, err = l.finishUpgrade(ctx, *req.Command)
	case req.Without != nil:
		resp.Usage, resp.Result.Err = l.outagesWithout(ctx, req.Without)
	case req.Retire != nil:
		resp.Result, err = l.retire(ctx, *req.Retire)
	case req.Member != "":
		resp.Result.Err = l.disown(req.Member)
	case req.Spare != nil:
		resp.Result.Err = l.objectToSweep(ctx, *req.Spare)
	case req.Sources != nil:
		resp.Sources = l.sources(*req.Sources)
	case req.Command != nil && req.Command.Step != nil:
		resp, err = l.step(ctx, req.Command.Step)
	case req.Command != nil && req.Command.OpenSource != nil:
		resp.Result, err = l.changeFollower(ctx, req.Command, req.Command.OpenSource.Name)
	case req.Command != nil && req.Command.ReleaseSource != nil && req.Command.ReleaseSource.Force:
		resp.Result, err = l.changeFollower(ctx, req.Command, req.Command.ReleaseSource.Name)
	case req.Command != nil && req.Command.Revokes() != nil:
		resp, err = l.revoke(ctx, req.Command)
	case req.Command != nil && (req.Command.BeginLoad != nil || req.Command.BeginRestore != nil):
		resp.Result, err = l.beginLoads(ctx, req.Command)
	case req.Command != nil:
		resp.Result, err = l.command(ctx, req.Command)
	case req.Claim != nil && req.Claim.Snapshot != nil:
		resp.Result, err = l.claimSnapshot(ctx, *req.Claim)
	case req.Claim != nil:
		resp.Result, err = l.claim(ctx, *req.Claim)
	case req.Exports != nil:
		err = l.logUse(ctx, req.usedExports()...)
		resp.Exports = l.lookUp(req.Exports)
	case req.Deliveries != nil:
		resp.Deliveries = l.deliveries(*req.Deliveries)
	case req.DropsAt != nil:
		l.inspect(func(m *meta.Machine) { resp.Drops = new(m.DropsAt(*req.DropsAt)) })
	case req.SettingsAt != nil:
		l.inspect(func(m *meta.Machine) { resp.Settings = m.SettingsAt(*req.SettingsAt) })
	case req.Sections != nil:
		resp.Sections = l.sections(req.Sections)
	case req.Parts != nil:
		l.inspect(func(m *meta.Machine) { resp.Parts = m.Parts(*req.Parts) })
	case req.Recover != nil:
		resp.Recovery, resp.Result, err = l.recover(ctx, req.Recover)
	case req.UsageOf != nil:
		resp.Usage = l.usageOf(req.UsageOf)
	case req.Usage:
		resp.Usage = l.usage()
	case req.Balance:
		err = l.awaitBalance(ctx)
	}
	return resp, err
}

// command applies a user's change, and tells the nodes.
func (l *Leader) command(ctx context.Context, c *meta.Command) (meta.Result, error) {
	result, err := l.apply(ctx, c)
	if err == nil {
		result, err = l.recorded(ctx, c.Origin, result)
	}
	if err != nil || result.Err != nil || c.Confirm != nil || c.Parts != nil && !c.Parts.Completes() || c.Verdict != nil || c.AddPart != nil || c.Ranges != nil {
		return result, err
	}
	l.requestHeartbeats()
	if c.CreateTable != nil || c.RaiseVersion != 0 {
		err = l.awaitNodes(ctx, l.catalogVersion())
	}
	return result, err
}

// apply fills in what only the leader knows, and proposes a command. A repeat gets its first result, whatever would refuse it by now.
func (l *Leader) apply(ctx context.Context, c *meta.Command) (meta.Result, error) {
	l.pinner.giveWay(ctx, c)
	var answer *meta.Result
	l.inspect(func(m *meta.Machine) { answer = m.Screen(c) })
	var refusal meta.Result
	switch {
	case answer != nil:
		return *answer, nil
	case c.CreateTable != nil:
		taken, err := l.awaitName(ctx, c)
		if err != nil {
			return meta.Result{}, err
		}
		refusal.Err = cmp.Or(taken, l.placeTable(c.CreateTable))
	case c.BeginLoad != nil:
		var err error
		if c.BeginLoad.TS, err = l.issue(ctx, 1); err != nil {
			return meta.Result{}, err
		}
	case c.BeginRestore != nil:
		var err error
		if c.BeginRestore.TS, err = l.issue(ctx, 1); err != nil {
			return meta.Result{}, err
		}
	case c.FinishRestore != nil:
		refusal.Err = cmp.Or(l.outageInLoads(c.FinishRestore.Loads...), l.date(&c.FinishRestore.WallTime))
	case c.FinishLoad != "":
		refusal.Err = l.outageInLoads(c.FinishLoad)
	case c.AddPart != nil:
		return l.addPart(ctx, c)
	case c.CreateSchedule != nil:
		refusal.Err = l.date(&c.CreateSchedule.Created)
	case c.RotateKey != nil:
		dated := meta.Claim{WallTime: c.RotateKey.WallTime}
		l.dateClaim(&dated)
		c.RotateKey.WallTime = dated.WallTime.Add(dated.Leeway)
	case c.EndExport != nil:
		c.EndExport.Sent = l.sentOf(c.EndExport.ID)
	case c.Drain != 0:
		l.mu.Lock()
		c.IsDown = l.silence(c.Drain) >= downAfter
		l.mu.Unlock()
	}
	if refusal.Err != nil {
		return refusal, nil //nolint:nilerr // a refusal is an answer, and an error would mean that the term is over
	}
	return l.propose(ctx, c)
}

// requestHeartbeats asks every node for a heartbeat now, so that it hears of a change at once.
func (l *Leader) requestHeartbeats() { l.poke(l.members()) }

func (l *Leader) poke(members []meta.Node) {
	for _, n := range members {
		if !n.Lost {
			l.Book.Transport.Send(n.Addr, route.MethodPoke, nil)
		}
	}
}

func (l *Leader) catalogVersion() (version meta.CatalogVersion) {
	l.inspect(func(m *meta.Machine) { version = m.Catalog.Version })
	return version
}

// awaitNodes returns once every node has a version of the catalog, or has stopped serving because it lacks it.
func (l *Leader) awaitNodes(ctx context.Context, version meta.CatalogVersion) error {
	members, deadline := l.members(), time.Now().Add(ViewTime)
	behind := func(n meta.Node) bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		r := l.nodes[n.ID]
		if r == nil || r.heard.IsZero() {
			return version > 0 && time.Since(l.began) < ViewTime
		}
		return r.catalog < version && time.Since(r.heard) < ViewTime
	}
	for time.Now().Before(deadline) && slices.ContainsFunc(members, behind) {
		if err := wait.For(ctx, searchPause/4); err != nil {
			return err
		}
	}
	return nil
}
