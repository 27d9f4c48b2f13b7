package faults

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/faults/history"
)

const longLease = time.Hour

func anyExport(rng *rand.Rand) history.Export {
	return history.Export{Table: rng.IntN(tableCount), Format: []string{"ndjson", "csv"}[rng.IntN(2)]}
}

// partner takes one copy after another over a link that keeps dropping.
func (w *workload) partner(ctx context.Context, rng *rand.Rand) {
	for ctx.Err() == nil {
		if d := w.create(anyExport(rng), ""); d != nil {
			d.confirms = rng.IntN(2) == 0
			w.pull(ctx, rng, d, 100*time.Millisecond)
			w.release(d, 0)
		}
	}
}

// slowPartner keeps each of its exports through several faults.
func (w *workload) slowPartner(ctx context.Context, rng *rand.Rand) {
	for ctx.Err() == nil {
		if d := w.create(anyExport(rng), ""); d != nil {
			w.pull(ctx, rng, d, 5*time.Second)
			w.release(d, 0)
		}
	}
}

// createSnapshot takes a named snapshot of both tables.
func (w *workload) createSnapshot() (name string, _ history.Call, ts uint64, ok bool) {
	name = fmt.Sprint(w.tables[0], "_", w.serial.Add(1))
	var snapshot struct {
		TS uint64 `json:"snapshot_ts,string"`
	}
	body := fmt.Appendf(nil, `{"name":%q,"tables":[%q,%q],"lease_s":%g}`, name, w.tables[0], w.tables[1], longLease.Seconds())
	call, ok := w.must(w.finish, request{method: http.MethodPost, path: "/v1/snapshots", body: body, into: &snapshot, pins: true})
	return name, call, snapshot.TS, ok
}

// namedPartner exports both tables from a named snapshot, which it deletes before it downloads.
func (w *workload) namedPartner(ctx context.Context, rng *rand.Rand) {
	for ctx.Err() == nil {
		name, call, ts, ok := w.createSnapshot()
		if !ok {
			return
		}
		var downloads []*download
		for table := range w.tables {
			sleep(ctx, between(rng, 0, 3*time.Second))
			x := anyExport(rng)
			x.Table, x.Named, x.NamedTS = table, &call.Span, ts
			if d := w.create(x, name); d != nil {
				downloads = append(downloads, d)
			}
		}
		w.remove("/v1/snapshots/" + name)
		for _, d := range downloads {
			w.pull(ctx, rng, d, 200*time.Millisecond)
			w.release(d, 0)
		}
	}
}

// scheduledPartner exports a schedule's newest snapshot, and deletes the schedule and its snapshots before it downloads.
func (w *workload) scheduledPartner(ctx context.Context, rng *rand.Rand) {
	for sleep(ctx, between(rng, 0, 3*time.Second)) {
		name, x := fmt.Sprint(w.tables[0], "_", w.serial.Add(1)), anyExport(rng)
		body := fmt.Appendf(nil, `{"name":%q,"tables":[%q],"cron":"@every 2s","lease_s":%g}`, name, w.tables[x.Table], longLease.Seconds())
		call, ok := w.must(w.finish, request{method: http.MethodPost, path: "/v1/schedules", body: body})
		if !ok {
			return
		}
		for sleep(ctx, between(rng, 0, 3*time.Second)) && len(w.snapshotsOf(name)) == 0 {
			continue
		}
		var d *download
		x.Named = &call.Span
		if ctx.Err() == nil {
			d = w.describe(x, name)
		}
		w.remove("/v1/schedules/" + name)
		taken := w.snapshotsOf(name)
		for snapshot := range taken {
			w.remove("/v1/snapshots/" + snapshot)
		}
		if d != nil {
			d.NamedTS = cmp.Or(taken[d.snapshot], d.TS) // a full disk may have ended the snapshot
			w.record.Add(history.Event{Export: &d.Export})
			w.pull(ctx, rng, d, 200*time.Millisecond)
			w.release(d, 0)
		}
	}
}

// snapshotsOf returns the timestamps of a schedule's live snapshots, by name.
func (w *workload) snapshotsOf(schedule string) map[string]uint64 {
	var answer struct {
		Snapshots []struct {
			Name string
			TS   uint64 `json:"snapshot_ts,string"`
		}
	}
	w.must(w.finish, request{path: "/v1/snapshots", into: &answer})
	taken := map[string]uint64{}
	for _, s := range answer.Snapshots {
		if strings.HasPrefix(s.Name, schedule+"@") {
			taken[s.Name] = s.TS
		}
	}
	return taken
}

// remove deletes something that an earlier try may have deleted already.
func (w *workload) remove(path string) {
	r := request{method: http.MethodDelete, path: path, header: http.Header{"Idempotency-Key": {fmt.Sprint(rand.Uint64())}}}
	if call := w.insist(w.finish, r); !call.OK() && call.Status != http.StatusNotFound {
		w.complain(r, call)
	}
}

// doomedPartner takes exports that must end by lease, idleness or budget, and watches them do so.
func (w *workload) doomedPartner(ctx context.Context, rng *rand.Rand) {
	for ctx.Err() == nil {
		x := anyExport(rng)
		x.Lease = between(rng, time.Second, 15*time.Second).Round(time.Millisecond)
		switch rng.IntN(4) {
		case 0:
			x.Idle = between(rng, time.Second, 3*time.Second).Round(time.Millisecond)
		case 1:
			x.Budget = 1 + rng.Int64N(50_000)
		}
		d := w.create(x, "")
		if d == nil {
			continue
		}
		for rests := x.Idle > 0; w.record.Now() < d.End+x.Lease+6*time.Second && sleep(ctx, 50*time.Millisecond); {
			if w.probe(ctx, rng, d).Status == http.StatusGone {
				break
			}
			if rests && w.record.Now() > d.End+2*x.Idle {
				rests = !sleep(ctx, 2*x.Idle)
			}
		}
		if ctx.Err() != nil {
			w.release(d, 0)
		} else {
			w.ended.add(d)
		}
	}
}

// probeEndedExports keeps asking every node for exports that have ended.
func (w *workload) probeEndedExports(ctx context.Context, rng *rand.Rand) {
	for sleep(ctx, 25*time.Millisecond) {
		if d, ok := w.ended.pick(rng); ok {
			w.probe(ctx, rng, d)
		}
	}
}

// lastExport takes a whole table once all writes are settled, so that any that was lost shows.
func (w *workload) lastExport(table int) {
	d := w.describe(history.Export{Table: table, Format: "ndjson"}, "")
	if d == nil {
		return
	}
	var body strings.Builder
	for node := range w.rounds(w.finish) {
		body.Reset()
		if f := w.fetch(w.finish, node, maxTimeout, d.byOffset(0), &body); f.Whole || f.Final() && !f.OK() {
			break
		}
	}
	d.Body = body.String()
	if d.Body == "" {
		w.record.Complain(history.Progress, "the last export, %s, could not be downloaded", d.ID)
	}
	w.record.Add(history.Event{Export: &d.Export})
	w.release(d, 0)
}

// create makes and records an export. It returns nil if there is none to download.
func (w *workload) create(x history.Export, snapshot string) *download {
	d := w.describe(x, snapshot)
	if d != nil {
		w.record.Add(history.Event{Export: &d.Export})
	}
	return d
}

// describe asks for an export, and fills in what the cluster says of it.
func (w *workload) describe(x history.Export, snapshot string) *download {
	mayEnd := x.Lease > 0 || snapshot != "" // a full disk may end a named snapshot
	x.Lease, x.Idle = cmp.Or(x.Lease, longLease), cmp.Or(x.Idle, longLease)
	body := fmt.Appendf(nil, `{"table":%q,"format":%q,"lease_s":%g,"idle_s":%g`, w.tableName(x.Table), x.Format, x.Lease.Seconds(), x.Idle.Seconds())
	if x.Budget > 0 {
		body = fmt.Appendf(body, `,"storage_budget_bytes":%d`, x.Budget)
	}
	if snapshot != "" {
		body = fmt.Appendf(body, `,"snapshot":%q`, snapshot)
	}
	var answer struct {
		ID, State, Checksum, URL, Snapshot string
		TS                                 uint64    `json:"snapshot_ts,string"`
		Taken                              time.Time `json:"snapshot_time"`
		Late                               float64   `json:"late_s"`
		Rows, Bytes                        int64
	}
	var raw json.RawMessage
	post := request{method: http.MethodPost, path: "/v1/exports", body: append(body, '}'), header: w.idempotent(w.serial.Add(1)), into: &raw, pins: snapshot == ""}
	call := w.insist(w.finish, post)
	var refusal string
	if call.Code == string(base.SnapshotLate) {
		refusal = call.Message
		post.body, post.header = fmt.Appendf(nil, `%s,"max_late_s":86400}`, body), w.idempotent(w.serial.Add(1))
		call = w.insist(w.finish, post)
	}
	if call.OK() && (json.Unmarshal(raw, &answer) != nil || !isLatenessTold(answer.Snapshot, answer.Taken, answer.Late, refusal)) {
		w.complain(post, call)
		return nil
	}
	if mayEnd && call.Status == http.StatusGone || call.OK() && answer.State != "active" {
		return nil // it ended between two tries
	}
	link, err := url.Parse(answer.URL)
	if !call.OK() || err != nil {
		w.complain(post, call)
		sleep(w.finish, time.Second)
		return nil
	}
	x.Span, x.ID, x.TS, x.Rows, x.Bytes, x.Checksum = call.Span, answer.ID, answer.TS, answer.Rows, answer.Bytes, answer.Checksum
	w.links.Store(x.ID, link.Path)
	return &download{Export: x, path: link.Path, answer: raw, snapshot: answer.Snapshot}
}

// isLatenessTold reports whether an export says that its snapshot is late exactly if it is, and was given a late one only after a refusal.
// A schedule may have moved on since that refusal, so it was wrong only if it names a snapshot that is on time.
func isLatenessTold(snapshot string, taken time.Time, lateSeconds float64, refusal string) bool {
	schedule, due := meta.SplitSnapshotName(snapshot)
	if schedule != "" && taken.Sub(due) > meta.OnTime {
		return lateSeconds > 0 && refusal != ""
	}
	return lateSeconds == 0 && (refusal == "" || schedule != "" && !strings.Contains(refusal, snapshot))
}

// release confirms the bytes below an offset, or finishes the export if that is zero.
func (w *workload) release(d *download, below int64) {
	r := request{method: http.MethodDelete, path: "/v1/exports/" + d.ID}
	if below > 0 {
		r = request{method: http.MethodPost, path: r.path + "/progress", body: fmt.Appendf(nil, `{"offset":%d}`, below)}
	}
	call := w.insist(w.finish, r)
	if !call.OK() && (below == 0 || call.Status != http.StatusGone) {
		w.complain(r, call)
	}
	w.record.Add(history.Event{Release: &history.Release{Call: call, Export: d.ID, Below: below}})
	if below == 0 {
		w.ended.add(d)
	}
}
