package faults

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/faults/history"
)

const (
	taskColumns = `"primary_key":["id"],"columns":[{"name":"id","type":"int64"},{"name":"bank","type":"int64"},{"name":"status","type":"string"}]`

	firstTask, taskRuns, taskRunIDs = 10_000, 20, 1000
	// Only so many runs ever change. With a quarter of the rows, a standing copy would be built again at once.
	changingRuns       = 4
	banks, grantedBank = 10, 3

	// These cancel only in rows of this layout, and the tests find another pair if that changes.
	openStatus, doneStatus = "s02614", "s04000"
)

// tasks is a table in which runs of consecutive ids go from one status to another, with no change in its checksums.
// It has one writer, which is also its partner, so the model is exact.
type tasks struct {
	*workload
	name     string
	statuses [taskRuns]string
	grantKey string
}

func appendTaskJSON(dst []byte, id int, status string) []byte {
	return fmt.Appendf(dst, `{"id":%d,"bank":%d,"status":%q}`, id, id%banks, status)
}

// round changes the status of some runs, and then checks one bank's slice and the whole table.
func (t *tasks) round(rng *rand.Rand) bool {
	for range 1 + rng.IntN(3*changingRuns) {
		run, status := rng.IntN(changingRuns), doneStatus
		if t.statuses[run] == doneStatus {
			status = openStatus
		}
		if !t.set(run, status) {
			return false
		}
	}
	// An export node keeps its standing copies up only while the table has no slice, and looks at them every 2 s.
	sleep(t.finish, between(rng, 3*time.Second, 5*time.Second))
	t.check(t.grantKey, grantedBank, banks)
	t.check(t.key, 0, 1)
	return true
}

func (t *tasks) load() bool {
	ok := t.define(t.name, taskColumns)
	for run := range taskRuns {
		ok = ok && t.set(run, openStatus)
	}
	if !ok {
		return false
	}
	grant := client.Grant{Table: t.name, Where: []client.Condition{{Column: "bank", Op: "=", Value: json.RawMessage(fmt.Sprint(grantedBank))}}}
	key, err := t.shared.CreateKey(t.finish, client.Key{Name: t.name, Role: "partner", Grants: []client.Grant{grant}})
	if err != nil {
		t.record.Complain(history.Progress, "creating a key for %s: %v", t.name, err)
	}
	t.grantKey = key.Key
	return err == nil
}

func (t *tasks) set(run int, status string) bool {
	rows := make([][]byte, taskRunIDs)
	for i := range rows {
		rows[i] = appendTaskJSON(nil, firstTask+run*taskRunIDs+i, status)
	}
	t.statuses[run] = status
	return t.putAll(t.name, rows)
}

// check compares a key's copy with every step'th row from an offset on.
func (t *tasks) check(key string, offset, step int) {
	var want []byte
	for i := offset; i < taskRuns*taskRunIDs; i += step {
		want = append(appendTaskJSON(want, firstTask+i, t.statuses[i/taskRunIDs]), '\n')
	}
	got, err := t.copyWith(key)
	if err != nil {
		t.record.Complain(history.Progress, "copying %s: %v", t.name, err)
		return
	}
	t.compare(fmt.Sprintf("a copy of one in %d rows of %s", step, t.name), got, want)
}

func (t *tasks) copyWith(key string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(t.finish, healLimit)
	defer cancel()
	c, err := client.New(client.Config{URLs: t.shuffledNodes(), Key: key, RetryFor: healLimit})
	if err != nil {
		return nil, err
	}
	defer c.Close()
	export, err := c.CreateExport(ctx, client.ExportRequest{Table: t.name})
	if err != nil {
		return nil, err
	}
	defer t.remove("/v1/exports/" + export.ID)
	var file bytes.Buffer
	err = c.Download(ctx, export, &file, client.DownloadOptions{Idle: healLimit})
	return file.Bytes(), err
}
