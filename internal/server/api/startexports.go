package api

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/server/input"
)

// A request that leaves these out is identified as if it gave them, so a release that changed one would not know earlier requests' repeats.
const (
	defaultLease = 8 * time.Hour
	defaultIdle  = 30 * time.Minute
)

// requestsAsSentSince is the version from which a request is identified as it was sent, and not as its key limits it.
const requestsAsSentSince base.Version = 5

// askedExport is a well-formed request for an export.
type askedExport struct {
	sent    meta.ExportSpec // follows from the request alone
	limited meta.ExportSpec // has the defaults shortened to its key's present limit
	refusal error           // the answer, unless the request is a repeat
}

// readExport fails only for a request that could never have been granted.
func readExport(req client.ExportRequest, key *meta.Key) (askedExport, error) {
	sent, err := exportSpec(req)
	limited := sent
	var leaseErr, idleErr error
	limited.Lease, leaseErr = withinLimit(key, "lease_s", req.LeaseSeconds, sent.Lease)
	limited.Idle, idleErr = withinLimit(key, "idle_s", req.IdleSeconds, sent.Idle)
	if err != nil {
		return askedExport{}, cmp.Or(leaseErr, idleErr, err) // the key's limit is the more useful one to name
	}
	return askedExport{sent, limited, cmp.Or(leaseErr, idleErr)}, nil
}

func exportSpec(req client.ExportRequest) (spec meta.ExportSpec, err error) {
	spec = meta.ExportSpec{Table: req.Table, Snapshot: req.Snapshot, Since: req.Since}
	if req.Table == "" {
		return spec, base.Errorf(base.BadRequest, `an export needs a "table"`)
	}
	if req.Since != "" && req.Snapshot == "" {
		return spec, base.Errorf(base.BadRequest, `"since" needs "snapshot", which names the later of the two snapshots`)
	}
	if spec.Format, spec.Encoder, err = base.ParseExportFormat(cmp.Or(req.Format, base.NDJSON.String())); err != nil {
		return spec, err
	}
	if spec.Slice, err = sliceOf(req.Columns, req.Where); err != nil {
		return spec, err
	}
	if spec.Lease, err = input.Seconds("lease_s", req.LeaseSeconds, defaultLease); err != nil {
		return spec, err
	}
	if spec.Idle, err = input.Seconds("idle_s", req.IdleSeconds, defaultIdle); err != nil {
		return spec, err
	}
	if spec.MaxLate, err = input.Seconds("max_late_s", req.MaxLateSeconds, 0); err != nil {
		return spec, err
	}
	if budget := req.StorageBudgetBytes; budget != nil {
		if *budget < 0 {
			return spec, base.Errorf(base.BadRequest, "storage_budget_bytes must not be negative, but is %d", *budget)
		}
		spec.Budget = max(*budget, 1) // zero would mean no limit, and no row fits in one byte either
	}
	return spec, nil
}

// withinLimit applies a key's limit to a lease or an idle limit. It shortens a default, and refuses a longer one that is given.
func withinLimit(key *meta.Key, field string, given *float64, length time.Duration) (time.Duration, error) {
	switch longest := key.LongestLease(); {
	case longest == 0:
		return length, nil
	case given == nil || *given <= longest.Seconds():
		return min(length, longest), nil
	default:
		return length, base.Errorf(base.BadRequest, "%s is %s, but the key %q may ask for at most %s seconds (its max_lease_s)",
			field, humanize.Ftoa(*given), key.Name, humanize.Ftoa(longest.Seconds()))
	}
}

// appendIdentity appends what a request shares with its repeats. That is not its body, so that a repeat may encode it differently.
func appendIdentity(dst []byte, spec meta.ExportSpec) []byte {
	dst = appendSlice(fmt.Appendf(dst, "%q %s %q %d %d %d", spec.Table, spec.Encoder.FormatName(spec.Format), spec.Snapshot, spec.Lease, spec.Idle, spec.Budget), spec.Slice)
	if spec.Since != "" {
		dst = fmt.Appendf(dst, " since %q", spec.Since)
	}
	if spec.MaxLate != 0 {
		dst = fmt.Appendf(dst, " late %d", spec.MaxLate)
	}
	return dst
}

// findOrCreateExports returns the exports of an earlier duplicate, whatever the key may ask for by now. Only if there are none does it judge the request.
// about says which of them a refusal is about.
func (s *server) findOrCreateExports(c *call, asked []askedExport, about func(int, error) error) ([]meta.Export, error) {
	if c.r.Header.Get(base.BackupHeader) != "" && !c.isBackupsOwn(asked[0].sent.Snapshot) { // this node may have yet to hear of the backup
		if err := s.refresh(c); err != nil {
			return nil, err
		}
	}
	var sent, limited []byte
	for _, a := range asked {
		sent, limited = appendIdentity(sent, a.sent), appendIdentity(limited, a.limited)
	}
	specsUnder := func(repeat string) (specs []meta.ExportSpec) {
		for _, a := range asked {
			a.limited.Repeat, a.limited.Owner, a.limited.Async = repeat, c.key.ID, prefersAsync(c.r.Header)
			a.limited.Borrowed = c.view.ClusterVersion >= meta.BorrowingSince && meta.IsRound(a.sent.Snapshot) && !c.isBackupsOwn(a.sent.Snapshot)
			specs = append(specs, a.limited)
		}
		return specs
	}
	repeat, other := c.change.repeat(c.key, sent), c.change.repeat(c.key, limited)
	if c.view.ClusterVersion < requestsAsSentSince { // a duplicate may have come on either side of the upgrade.
		repeat, other = other, repeat
	}
	refusal := s.vetExports(c, asked, about)
	for _, earlier := range slices.Compact([]string{repeat, other}) {
		if earlier == "" || earlier == repeat && refusal == nil { // the creation looks for its own
			continue
		}
		if exports, err := s.Cluster.FindExports(c.ctx(), specsUnder(earlier)); exports != nil || err != nil {
			return exports, err
		}
	}
	if refusal != nil {
		return nil, refusal
	}
	for _, a := range asked { // the node may die before it can log what was created
		s.auditExport(c, a.sent.Snapshot, "export requested", "table", a.sent.Table, "format", a.sent.Encoder.FormatName(a.sent.Format), "snapshot", a.sent.Snapshot)
	}
	exports, err := s.Cluster.CreateExports(c.ctx(), specsUnder(repeat))
	if err != nil {
		for _, a := range asked {
			err = s.auditChange(c, false, err, "export created", "table", a.sent.Table, "format", a.sent.Encoder.FormatName(a.sent.Format), "snapshot", a.sent.Snapshot)
		}
	}
	return exports, err
}

func (s *server) vetExports(c *call, asked []askedExport, about func(int, error) error) error {
	for i, a := range asked {
		if _, err := s.tableInTime(c, a.sent.Table); a.refusal != nil || err != nil {
			return about(i, cmp.Or(a.refusal, err))
		}
		if a.sent.MaxLate != 0 && c.view.ClusterVersion < meta.LatenessSince {
			return about(i, base.Errorf(base.BadRequest, "max_late_s needs cluster version %d: ask the operator to finish the upgrade", meta.LatenessSince))
		}
	}
	return nil
}
