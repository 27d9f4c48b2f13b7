package backups

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

const accounts = 20_000

// transfer is a transaction. It moves an amount between accounts, makes an entry, and deletes an earlier one.
type transfer struct {
	ts                           client.Timestamp
	from, to, amount, entry, old int
}

// stage is what the admin's changes have made of the other tables and of the keys. It began between two timestamps.
type stage struct {
	after, before client.Timestamp
	text          string
}

// history is all that the cluster has acknowledged.
type history struct {
	*rig
	mu        sync.Mutex
	transfers []transfer
	stages    []stage

	tables map[string]string // but for accounts and entries
	keys   map[string]string
}

func newHistory(r *rig) *history {
	h := &history{rig: r, tables: map[string]string{}, keys: map[string]string{}}
	r.fill("accounts", accounts, 0)
	r.fill("entries", 0, 0)
	h.stages = []stage{{text: describe(h.tables, h.keys)}}
	return h
}

func describe(tables, keys map[string]string) string { return fmt.Sprint(tables, keys) }

// transact runs until ctx ends, and leaves no outcome unknown.
func (h *history) transact(ctx context.Context, worker int, rng *rand.Rand) error {
	skewed := rand.NewZipf(rng, 1.1, 50, accounts-1)
	for i := 1; ctx.Err() == nil; i++ {
		x := transfer{from: int(skewed.Uint64()), amount: 1 + rng.IntN(100), entry: i*10 + worker, old: rng.IntN(i)*10 + worker}
		x.to = (x.from + 1 + rng.IntN(accounts-1)) % accounts
		var err error
		x.ts, err = h.admin.Commit(h.t.Context(), client.Add("accounts", key(x.from), "n", int64(-x.amount)), client.Add("accounts", key(x.to), "n", int64(x.amount)),
			client.Put("entries", row(x.entry, x.amount)), client.Delete("entries", key(x.old)))
		if err != nil {
			return err
		}
		h.mu.Lock()
		h.transfers = append(h.transfers, x)
		h.mu.Unlock()
	}
	return nil
}

func (h *history) timestamp() client.Timestamp {
	return must.Get(h.admin.Commit(h.t.Context(), client.Add("accounts", key(0), "n", 0)))
}

// change makes one of the admin's changes, which must update tables and keys too.
func (h *history) change(do func(ctx context.Context) error) {
	after := h.timestamp()
	must.Do(do(h.t.Context()))
	h.stages = append(h.stages, stage{after, h.timestamp(), describe(h.tables, h.keys)})
}

// reshape takes a table and a partner's key through their whole lives, a step at a time.
func (h *history) reshape(step int) {
	const table, partner = "notes", secret + "-partner"
	grant := client.Grant{Table: table, Columns: []string{"id", "n"}, Where: []client.Condition{{Column: "n", Op: ">=", Value: fmt.Append(nil, step)}}}
	text := string(row(step, step)) + "\n"
	steps := [][]func(context.Context) error{
		{func(ctx context.Context) error {
			h.tables[table] = ""
			return h.admin.CreateTable(ctx, definition(table))
		}, func(ctx context.Context) error {
			h.tables[table] = text
			_, err := h.admin.Commit(ctx, client.Put(table, row(step, step)))
			return err
		}},
		{func(ctx context.Context) error {
			wanted := client.Key{Name: partner, Role: "partner", Grants: []client.Grant{grant}}
			h.keys[partner] = describeGrants(wanted)
			_, err := h.admin.CreateKey(ctx, wanted)
			return err
		}},
		{func(context.Context) error {
			h.tables[table] = text
			h.load(table, text)
			return nil
		}},
		{func(ctx context.Context) error {
			h.tables[table] = strings.ReplaceAll(h.tables[table], "}\n", `,"added":null}`+"\n")
			_, err := h.admin.AlterTable(ctx, table, client.TableChange{Add: []client.Column{{Name: "added", Type: "bool", Nullable: true}}})
			return err
		}, func(ctx context.Context) error {
			h.keys[partner] = describeGrants(client.Key{Grants: []client.Grant{grant}})
			_, err := h.admin.ChangeKey(ctx, partner, client.KeyChange{Grants: []client.Grant{grant}, Widen: true})
			return err
		}},
		{func(ctx context.Context) error {
			delete(h.keys, partner)
			return h.admin.DeleteKey(ctx, partner)
		}, func(ctx context.Context) error {
			delete(h.tables, table)
			return h.admin.DeleteTable(ctx, table)
		}},
	}
	for _, do := range steps[step%len(steps)] {
		h.change(do)
	}
}

func describeGrants(k client.Key) (text string) {
	for _, g := range k.Grants {
		text += fmt.Sprintf("%s %v %s", g.Table, g.Columns, g.Where[0].Value)
	}
	return text
}

// replay returns the texts of accounts and entries at a timestamp. No transfer may be under way.
func (h *history) replay(ts client.Timestamp) map[string]string {
	balances, entries := map[int]int{}, map[int]int{}
	for id := range accounts {
		balances[id] = 0
	}
	for _, x := range slices.SortedFunc(slices.Values(h.transfers), func(a, b transfer) int { return cmp.Compare(a.ts, b.ts) }) {
		if x.ts <= ts {
			balances[x.from] -= x.amount
			balances[x.to] += x.amount
			entries[x.entry] = x.amount
			delete(entries, x.old)
		}
	}
	return map[string]string{"accounts": textOf(balances), "entries": textOf(entries)}
}

// check compares a new cluster with the replay up to a timestamp.
func (h *history) check(restored *rig, ts client.Timestamp) {
	restored.t.Helper()
	for table, text := range h.replay(ts) {
		restored.wantText(table, text)
	}

	tables, keys := map[string]string{}, map[string]string{}
	for _, table := range must.Get(restored.admin.Tables(h.t.Context())) {
		if table.Name != "accounts" && table.Name != "entries" {
			tables[table.Name] = restored.text(table.Name)
		}
	}
	for _, k := range must.Get(restored.admin.Keys(h.t.Context())) {
		if k.Role != "admin" {
			keys[k.Name] = describeGrants(k)
		}
	}
	var possible []string
	for i, s := range h.stages {
		ended := client.Timestamp(math.MaxInt64)
		if i+1 < len(h.stages) {
			ended = h.stages[i+1].before
		}
		if s.after <= ts && ts < ended {
			possible = append(possible, s.text)
		}
	}
	if got := describe(tables, keys); !slices.Contains(possible, got) {
		restored.t.Fatalf("the other tables and the keys are\n%s\nand should be one of\n%s", got, strings.Join(possible, "\n"))
	}
}

func textOf(rows map[int]int) string {
	var text bytes.Buffer
	for _, id := range slices.Sorted(maps.Keys(rows)) {
		text.Write(append(row(id, rows[id]), '\n'))
	}
	return text.String()
}
