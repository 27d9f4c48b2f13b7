package e2e

import (
	"archive/tar"
	"bytes"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

const (
	goldenAccounts  = 600
	goldenTransfers = 144
	goldenClients   = 18
	goldenWideRows  = 64
	goldenHotID     = goldenAccounts - 1
)

// story is the life of a golden cluster. What it owes is worked out from a model, or was promised to a client.
type story struct {
	*rig
	owed     []debt
	balances map[int]int64 // the table "accounts"
	types    []string      // the lines of the table "types"
	wide     []string      // and those of the table "wide"
}

func writeGoldenCluster(t *testing.T, name string) {
	dir := t.TempDir()
	s := &story{rig: startGolden(t, localcluster.Config{Dir: dir}), balances: map[int]int64{}}
	s.createTables()
	s.createAndEndThings()
	s.createWideTable()
	s.live("stored", 1)

	// Stopping puts all of that into the stores. What follows is only in the logs, as no store flushes so little.
	noError(t, s.Stop())
	s.rig = startGolden(t, localcluster.Config{Dir: dir})
	s.live("logged", 2)
	s.killAmidTransfers()
	killed := time.Now()

	s.oweExport(`{"table":"accounts"}`, s.accountsFile())
	s.oweExport(`{"table":"types"}`, strings.Join(s.types, ""))
	s.oweExport(`{"table":"wide"}`, strings.Join(s.wide, ""))
	s.oweToCarryOn()
	noError(t, os.WriteFile(filepath.Join(dir, debtsFile), toJSON(t, debts{killed, s.owed}), 0o600))
	pack(t, dir, filepath.Join(goldenDir, name+goldenSuffix))
}

func (s *story) owe(debts ...debt) { s.owed = append(s.owed, debts...) }

func (s *story) oweExport(request, file string) {
	s.owe(debt{Method: "POST", Path: "/v1/exports", Body: request, Status: 201, File: &file})
}

// call makes a call now.
func (s *story) call(d debt) answer {
	s.t.Helper()
	return d.collect(s.rig, s.Nodes()[0])
}

func (s *story) post(path, body string, status int) answer {
	s.t.Helper()
	return s.call(debt{Method: "POST", Path: path, Body: body, Status: status})
}

func (s *story) delete(path string) {
	s.t.Helper()
	s.call(debt{Method: "DELETE", Path: path, Repeat: "deletion", Status: 204})
}

func transaction(repeat string, status int, ops ...string) debt {
	return debt{Method: "POST", Path: "/v1/txn", Body: txnBody(ops...), Repeat: repeat, Status: status}
}

// pick returns some members of an answer.
func pick(a answer, paths ...string) members {
	picked := members{}
	for _, path := range paths {
		picked[path] = a.text(path)
	}
	return picked
}

func (s *story) account(id int) string {
	return fmt.Sprintf(`{"id":%d,"balance":%d,"memo":"account %d"}`, id, s.balances[id], id)
}

func (s *story) accountsFile() (file string) {
	for _, id := range slices.Sorted(maps.Keys(s.balances)) {
		file += s.account(id) + "\n"
	}
	return file
}

func (s *story) add(id int, delta int64) string {
	s.balances[id] += delta
	return addOp("accounts", id, delta)
}

func (s *story) createTables() {
	for _, definition := range []string{accountsTable("accounts"), everyTypeTable("types"), accountsTable("empty")} {
		table := s.post("/v1/tables", definition, 201)
		s.owe(debt{Path: "/v1/tables/" + table.text("name"), Status: 200, Members: pick(table, "primary_key", "columns")})
	}
	s.post("/v1/tables/accounts/split", `{"keys":[{"id":150},{"id":300}]}`, 204)
	var ops []string
	for id := range goldenAccounts {
		s.balances[id] = int64(id)
		ops = append(ops, putOp("accounts", s.account(id)))
	}
	// The step shares no factor with the lengths of the lists of values, so all of them turn up.
	for rows := range slices.Chunk(awkwardRows(), 13) {
		s.types = append(s.types, rows[0]+"\n")
		ops = append(ops, putOp("types", rows[0]))
	}
	s.call(transaction("", 200, ops...))
	s.oweExport(`{"table":"empty","format":"csv"}`, "id,balance,memo\n")
}

// createAndEndThings leaves what must stay ended for ever.
func (s *story) createAndEndThings() {
	s.post("/v1/tables", accountsTable("gone"), 201)
	s.call(transaction("", 200, putOp("gone", `{"id":1}`)))
	key := s.post("/v1/keys", `{"name":"gone","role":"writer"}`, 201).text("key")
	s.post("/v1/snapshots", `{"name":"gone","tables":["gone"]}`, 201)
	download := pathOf(s.post("/v1/exports", `{"table":"gone"}`, 201))
	for _, path := range []string{download, "/v1/snapshots/gone", "/v1/keys/gone", "/v1/tables/gone"} {
		s.delete(path)
	}
	s.owe(
		debt{Path: download, Status: 410, Members: members{"error.reason": "released"}},
		debt{Method: "POST", Path: "/v1/snapshots", Body: `{"name":"gone","tables":["accounts"]}`, Status: 410},
		debt{Path: "/v1/tables", Key: key, Status: 401},
		debt{Path: "/v1/tables/gone/row?id=1", Status: 404, Members: members{"error.code": "table_not_found"}},
	)
}

// live makes one of everything. The rows whose ids end in the digit are this era's own.
func (s *story) live(era string, digit int) {
	key := func(role, more string) string {
		return s.post("/v1/keys", fmt.Sprintf(`{"name":"%s-%s","role":%q%s}`, era, role, role, more), 201).text("key")
	}
	partner, writer := key("partner", `,"tables":["accounts"]`), key("writer", "")
	s.owe(
		debt{Method: "POST", Path: "/v1/exports", Body: `{"table":"types"}`, Key: partner, Status: 403},
		debt{Path: "/v1/status", Key: writer, Status: 403},
	)
	s.takeSnapshot(era)
	s.beginExport(era, partner)
	s.changeWideRows(era, digit)

	// Both instants now need history, and one of their sections lies in two ranges.
	var ops []string
	for id := 200 + digit; id < 500; id += 10 {
		ops = append(ops, s.add(id, 1000))
	}
	delete(s.balances, 500+digit)
	s.balances[-digit] = -1
	kept, _, _ := strings.Cut(s.types[digit], `"memo":`)
	s.types[digit] = kept + `"memo":"` + era + "\"}\n"
	ops = append(ops, deleteOp("accounts", 500+digit), putOp("accounts", s.account(-digit)), putOp("types", s.types[digit]))
	s.commit(transaction(era, 200, ops...), writer, -digit, 200+digit, 490+digit)
	s.commit(transaction(era, 200, s.add(510+digit, 7)), writer, 510+digit) // in one range
	s.owe(debt{Path: fmt.Sprint("/v1/tables/accounts/row?id=", 500+digit), Status: 404})
	s.post("/v1/tables/accounts/split", fmt.Sprintf(`{"keys":[{"id":%d}]}`, 300+70*digit), 204)

	// A failure is an outcome too, and stands although a repeat would now succeed.
	failed := transaction(era, 409, addOp("accounts", 1000+digit, 1))
	failed.Members = members{"error.code": "condition_failed"}
	s.call(failed)
	s.owe(failed)
	s.balances[1000+digit] = 0
	s.call(transaction("", 200, putOp("accounts", s.account(1000+digit))))
}

func goldenWideRow(id, balance int, word string) string {
	return fmt.Sprintf(`{"id":%d,"balance":%d,"memo":%q}`+"\n", id, balance, strings.Repeat(word+" ", 100))
}

func (s *story) createWideTable() {
	s.post("/v1/tables", accountsTable("wide"), 201)
	var ops []string
	for id := range goldenWideRows {
		s.wide = append(s.wide, goldenWideRow(id, 0, "first"))
		ops = append(ops, putOp("wide", s.wide[id]))
	}
	s.call(transaction("", 200, ops...))
}

// changeWideRows leaves patches and undo records of the even rows, and runs of the odd ones. A continuous backup holds their instant.
func (s *story) changeWideRows(era string, digit int) {
	s.call(debt{Method: "PUT", Path: "/v1/backups/" + era, Body: `{"location":"/vault","interval_s":60,"round":1}`, Status: 204})
	round := debt{Method: "POST", Path: "/v1/backups/" + era + "/rounds", Body: `{"round":1}`, Status: 200}
	round.Members = pick(s.call(round), "snapshot", "snapshot_ts")
	s.owe(round)
	s.oweExport(fmt.Sprintf(`{"table":"wide","snapshot":%q}`, round.Members["snapshot"]), strings.Join(s.wide, ""))

	var ops []string
	for id := 0; id < goldenWideRows; id += 2 {
		s.wide[id], s.wide[id+1] = goldenWideRow(id, digit, "first"), goldenWideRow(id+1, digit, era)
		ops = append(ops, fmt.Sprintf(`{"op":"update","table":"wide","key":{"id":%d},"set":{"balance":%d}}`, id, digit), putOp("wide", s.wide[id+1]))
	}
	s.call(transaction("", 200, ops...))
}

// commit owes the transaction's timestamp to a repeat, and as the version of some accounts.
func (s *story) commit(txn debt, key string, ids ...int) {
	txn.Key = key
	txn.Members = pick(s.call(txn), "ts")
	s.owe(txn)
	for _, id := range ids {
		s.owe(debt{Path: fmt.Sprint("/v1/tables/accounts/row?id=", id), Key: key, Status: 200,
			Members: members{"row": s.account(id), "version": txn.Members["ts"]}})
	}
}

func (s *story) takeSnapshot(name string) {
	take := debt{Method: "POST", Path: "/v1/snapshots", Body: `{"name":"` + name + `","tables":["accounts","types"]}`, Status: 201}
	take.Members = pick(s.call(take), "snapshot_ts", "expires_at")
	take.Status = 200
	s.owe(take)
	s.oweExport(`{"table":"accounts","snapshot":"`+name+`"}`, s.accountsFile())
	s.oweExport(`{"table":"types","snapshot":"`+name+`"}`, strings.Join(s.types, ""))

	// The model has no CSV, so this is what the release wrote.
	asCSV := `{"table":"types","format":"csv","snapshot":"` + name + `"}`
	download := pathOf(s.post("/v1/exports", asCSV, 201))
	file := s.call(debt{Path: download, Status: 200}).body
	s.owe(debt{Path: download, Status: 200, File: &file})
	s.oweExport(asCSV, file)
}

// beginExport leaves a partner half-way through a download, and in mid-row.
func (s *story) beginExport(repeat, partner string) {
	create := debt{Method: "POST", Path: "/v1/exports", Body: `{"table":"accounts"}`, Key: partner, Repeat: repeat, Status: 201}
	e, file := s.call(create), s.accountsFile()
	create.Members = pick(e, "id", "state", "snapshot_ts", "expires_at", "rows", "bytes", "checksum")
	export := "/v1/exports/" + e.text("id")
	offset := strings.Index(file, `{"id":320,`) + 5

	askToken := debt{Path: fmt.Sprint(export, "/token?offset=", offset), Key: partner, Status: 200, Members: members{"last_key": `{"id":319}`}}
	token := s.call(askToken).text("token")
	askToken.Members["token"] = token
	s.owe(create, askToken, debt{Path: pathOf(e) + "?resume=" + token, Status: 200, File: new(file[offset:])})

	s.owe(debt{Path: pathOf(e), Status: 200, File: &file}, debt{Path: export, Key: partner, Status: 200, File: &file})

	// Progress lets go of the first sections, so it gets an instant of its own.
	confirmed := s.post("/v1/exports", `{"table":"accounts"}`, 201)
	s.post("/v1/exports/"+confirmed.text("id")+"/progress", fmt.Sprintf(`{"offset":%d}`, offset), 204)
	s.owe(debt{Path: fmt.Sprint(pathOf(confirmed), "?offset=", offset), Status: 200, File: new(file[offset:])})
}

// killAmidTransfers leaves transactions half done. Sent again, each must have happened exactly once.
func (s *story) killAmidTransfers() {
	transfers := make([]debt, goldenTransfers)
	for i := range transfers {
		transfers[i] = transaction(fmt.Sprint("transfer ", i), 200, s.add(i, -int64(i+1)), s.add(goldenHotID, int64(i+1)))
	}
	var answered atomic.Int64
	var clients sync.WaitGroup
	for client, n := range slices.Repeat(s.Nodes(), goldenClients/goldenNodes) {
		clients.Go(func() {
			for i := client; i < len(transfers); i += goldenClients {
				txn := &transfers[i]
				if a, err := s.try(15*time.Second, n, txn.Method, txn.Path, txn.Body, "Idempotency-Key", txn.Repeat); err == nil && a.status == 200 {
					txn.Members = pick(a, "ts")
					if answered.Add(1) == goldenTransfers/3 {
						killNodes(s.Nodes()...)
					}
				}
			}
		})
	}
	clients.Wait()
	if len(s.running()) > 0 || answered.Load() == goldenTransfers {
		s.t.Fatalf("the kill did not fall among the transfers: %d were answered", answered.Load())
	}
	s.owe(transfers...)
}

// oweToCarryOn has the reader write over the old rows, and find the old instants unchanged.
func (s *story) oweToCarryOn() {
	var downloads []debt
	for _, d := range s.owed {
		if d.File != nil && d.Method == "" {
			downloads = append(downloads, d)
		}
	}
	var ops []string
	for _, id := range slices.Sorted(maps.Keys(s.balances)) {
		ops = append(ops, s.add(id, 1))
	}
	s.owe(transaction("after", 200, ops...))
	s.oweExport(`{"table":"accounts"}`, s.accountsFile())
	s.owe(downloads...)
}

// pack leaves out the nodes' caches and text logs, and the files' owners and times.
func pack(t *testing.T, dir, archive string) {
	var packed bytes.Buffer
	compressor, err := zstd.NewWriter(&packed, zstd.WithEncoderLevel(zstd.SpeedBestCompression))
	noError(t, err)
	files := tar.NewWriter(compressor)
	for _, pattern := range []string{debtsFile, "layout.json", "secret", "*/data/*", "*/data/*/*", "*/data/*/*/*"} {
		paths, _ := filepath.Glob(filepath.Join(dir, pattern))
		for _, path := range paths {
			if info, err := os.Stat(path); err == nil && info.IsDir() {
				continue
			}
			content := readText(t, path)
			noError(t, files.WriteHeader(&tar.Header{Name: strings.TrimPrefix(path, dir+"/"), Mode: 0o600, Size: int64(len(content))}))
			_, err := io.WriteString(files, content)
			noError(t, err)
		}
	}
	noError(t, files.Close())
	noError(t, compressor.Close())
	noError(t, os.WriteFile(archive, packed.Bytes(), 0o644))
}
