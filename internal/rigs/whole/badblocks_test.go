package whole

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/server/node"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// memos is a table of rows so wide and random that a few fill a block, where they can be found by their text.
type memos struct {
	*Cluster
	// may has the texts that each row may have: the last that was acknowledged, and those that have been sent since.
	may [][]string
}

func newMemos(c *Cluster, rows int) *memos {
	t := &memos{c, make([][]string, rows)}
	c.Must(func(m *Machine) error {
		return m.Change(http.MethodPost, "/v1/tables", `{"name":"memos","primary_key":["id"],"columns":[{"name":"id","type":"int64"},{"name":"memo","type":"string"}]}`, nil)
	})
	for id := range rows {
		c.Must(func(m *Machine) error { return t.put(m, id) })
	}
	return t
}

func (t *memos) put(m *Machine, id int) error {
	var memo strings.Builder
	for range 200 {
		fmt.Fprintf(&memo, "%016x", t.Rand.Uint64())
	}
	t.may[id] = append(t.may[id], memo.String())
	err := m.Change(http.MethodPost, "/v1/txn", fmt.Sprintf(`{"ops":[{"op":"put","table":"memos","row":{"id":%d,"memo":%q}}]}`, id, &memo), nil)
	if err == nil {
		t.may[id] = []string{memo.String()}
	}
	return err
}

// spoil flips a bit in some rows, wherever a machine's tables have them.
func (t *memos) spoil(m *Machine, rows ...int) {
	m.EditDisk(func(fs vfs.FS) {
		dir := fs.PathJoin(Dir, "data", "store")
		for _, name := range must.Get(fs.List(dir)) {
			if !strings.HasSuffix(name, ".sst") {
				continue
			}
			file := must.Get(fs.OpenReadWrite(fs.PathJoin(dir, name), vfs.WriteCategoryUnspecified))
			data := must.Get(io.ReadAll(io.NewSectionReader(file, 0, must.Get(file.Stat()).Size())))
			for _, id := range rows {
				if at := bytes.Index(data, []byte(t.may[id][0][100:116])); at >= 0 {
					must.Get(file.WriteAt([]byte{data[at] ^ 1}, int64(at)))
				}
			}
			must.Do(file.Sync(), file.Close())
		}
	})
}

func within(spans []client.KeySpan, id int) bool {
	return slices.ContainsFunc(spans, func(s client.KeySpan) bool {
		from, before := struct{ ID int }{0}, struct{ ID int }{id + 1}
		_, _ = json.Unmarshal(s.From, &from), json.Unmarshal(s.Before, &before) // either is absent at an end of the table
		return from.ID <= id && id < before.ID
	})
}

// Every node keeps its log, so a recovery may lose nothing but what it calls unreadable.
func TestBadBlocksOnEveryNodeCostOnlyTheRowsThatARecoveryNames(t *testing.T) {
	if os.Getenv("TIDEMARK_LONG_TESTS") == "" {
		t.Skip("set TIDEMARK_LONG_TESTS=1 to run it")
	}
	for _, nodes := range []int{1, 2, 3} {
		eachSeed(t, Options{Storage: nodes}, func(c *Cluster) {
			const rows, worn = 120, 12
			table := newMemos(c, rows)
			for _, m := range c.Storage {
				m.Stop()
			}
			for _, m := range c.Storage {
				table.spoil(m, 50+c.Rand.IntN(worn), 50+c.Rand.IntN(worn), 50+c.Rand.IntN(worn))
				m.Start()
			}
			for began := time.Now(); time.Since(began) < 45*time.Second; time.Sleep(2 * time.Second) {
				_ = table.put(c.Storage[c.Rand.IntN(nodes)], 45+c.Rand.IntN(2*worn)) // it fails once the range has stopped
			}
			var unreadable []client.KeySpan
			var state client.Recovery
			c.Must(func(m *Machine) error {
				c.recoverTables(func() {})
				if flaw := c.WholeWithin(10 * time.Second); flaw != nil {
					return flaw
				}
				return m.Call(http.MethodGet, "/v1/tables/memos/recovery", "", &state)
			})
			for _, r := range state.Recovered {
				unreadable = append(unreadable, r.Unreadable...)
			}
			missing := 0
			for id, may := range table.may {
				var got struct{ Row struct{ Memo string } }
				c.Must(func(m *Machine) error {
					err := m.Call(http.MethodGet, fmt.Sprint("/v1/tables/memos/row?id=", id), "", &got)
					if err != nil && strings.Contains(err.Error(), "row_not_found") {
						missing++
						return nil
					}
					return err
				})
				if !slices.Contains(may, got.Row.Memo) && (!within(unreadable, id) || id < 45 || id > 55+worn) {
					c.Fatalf("row %d is %.20q, and the recovery named only %s", id, got.Row.Memo, unreadable)
				}
			}
			var count struct{ Rows int }
			c.Must(func(m *Machine) error { return m.Call(http.MethodPost, "/v1/tables/memos/count", "", &count) })
			if count.Rows != rows-missing {
				c.Fatalf("the totals have %d rows, and %d can be read", count.Rows, rows-missing)
			}
			t.Logf("%d nodes: %d recoveries lost %d rows", nodes, len(state.Recovered), missing)
		})
	}
}

// spoilStates flips a bit in the first block of each file that has saved states of a machine's replicas, or their spares. The meta group's comes first.
// It returns the tables' ranges that have a record in such a block of each kind, by their ids.
func spoilStates(m *Machine, spaces ...string) (hit map[string]bool) {
	kinds, spoilt := map[string]string{}, ""
	for _, b := range blocksOf(m) {
		if space := b.records[0].key[:1]; b.path != spoilt && slices.Contains(spaces, space) {
			m.EditDisk(func(fs vfs.FS) { flipBit(fs, b.path, 10) })
			spoilt = b.path
			for _, r := range b.records {
				kinds[r.key[1:min(len(r.key), len(metaStateKey))]] += space
			}
		}
	}
	hit = map[string]bool{}
	for id, in := range kinds {
		hit[id] = id != metaStateKey[1:] && strings.Contains(in, statemachine.StateSpace) && strings.Contains(in, statemachine.SpareSpace)
	}
	return hit
}

var statesAndSpares = []string{statemachine.StateSpace, statemachine.SpareSpace}

// The third node is gone, so nobody can answer either of the two until it has started. Only the founder can make the meta group's state again.
func TestNodesThatHaveAllLostStatesStart(t *testing.T) { loseStatesOnBoth(t, statesAndSpares...) }

func TestRangesWhoseStatesAreInBadBlocksOnEveryNodeNeedNoRecovery(t *testing.T) {
	loseStatesOnBoth(t, statemachine.StateSpace)
}

// loseStatesOnBoth allows a recovery only if the disks show that some range has no copy of its state left, and a client finds that a range is down.
func loseStatesOnBoth(t *testing.T, spaces ...string) {
	eachSeed(t, Options{Storage: 3}, func(c *Cluster) {
		machines := slices.SortedFunc(slices.Values(c.Storage), func(a, b *Machine) int { return cmp.Compare(c.ID(a), c.ID(b)) })
		left, away := machines[:2], machines[2]
		away.Kill()
		time.Sleep(outageTime)
		c.loseForGood([]*Machine{away})
		c.Clients.Rest(true) // a state that both lose takes its locks with it, and so may tear what is in flight
		time.Sleep(outageTime)
		for _, m := range left {
			m.Stop()
		}
		first := spoilStates(left[0], spaces...)
		left[0].Start()
		lostOnBoth := spoilStates(left[1], spaces...)
		left[1].Start()
		maps.DeleteFunc(lostOnBoth, func(id string, hit bool) bool { return !hit || !first[id] })
		c.Clients.Rest(false)
		c.awaitLogged("keeping this node's data in place")
		if !c.servesWithin(outageTime) || !Await(outageTime, func() bool { return c.countsEveryTable(left[0]) }) {
			if lost := c.recoverAll(func() {}); len(lost) > len(lostOnBoth) {
				c.Fatalf("%d ranges needed a recovery, but only %d have lost their states on both nodes", len(lost), len(lostOnBoth))
			}
		}
		c.MustServe(outageTime)
		c.Add(meta.StorageNode)
	})
}

// countsEveryTable reports whether every range answers.
func (c *Cluster) countsEveryTable(m *Machine) bool {
	return !slices.ContainsFunc(c.lastingTables(), func(table string) bool { return m.Call(http.MethodPost, "/v1/tables/"+table+"/count", "", nil) != nil })
}

// The voter's logs have been cut, so it starts with neither the meta group nor a way to found that again.
func TestALoneVoterTakesItsLostStatesFromALearnerThatComesLate(t *testing.T) {
	if os.Getenv("TIDEMARK_LONG_TESTS") == "" {
		t.Skip("set TIDEMARK_LONG_TESTS=1 to run it")
	}
	eachSeed(t, Options{Storage: 2}, func(c *Cluster) {
		voter := c.Oracle()
		c.CutLogs(outageTime)
		for _, m := range c.Storage {
			m.Stop()
		}
		spoilStates(voter, statesAndSpares...)
		voter.Tune = func(cfg *node.Config) { cfg.TrustDisks = true } // or it would first compare its log with the learner's
		voter.Start()
		c.awaitLogged("no peer has supplied some replicas")
		time.Sleep(outageTime)
		c.Mend()
		c.MustServe(outageTime)
		c.awaitLogged("took a lost state from a peer")
	})
}

// The two others count as sound, since nothing has read their bad blocks yet.
func TestADamagedNodeIsKeptWhileItHasTheLastCopyOfARow(t *testing.T) {
	eachSeed(t, Options{Storage: 3}, func(c *Cluster) {
		table := newMemos(c, 60)
		c.Clients.Rest(true) // since any lookup has a node read all of a small store
		time.Sleep(outageTime)
		for i, row := range []int{50, 50, 10} {
			c.Storage[i].Stop()
			table.spoil(c.Storage[i], row)
			if row == 10 {
				c.Storage[i].EditDisk(markBadBlock)
			}
			c.Storage[i].Start()
			time.Sleep(4 * time.Second)
		}
		time.Sleep(outageTime)
		c.Clients.Rest(false)
		c.AwaitWhole()
		var got struct{ Row struct{ Memo string } }
		c.Must(func(m *Machine) error { return m.Call(http.MethodGet, "/v1/tables/memos/row?id=50", "", &got) })
		if got.Row.Memo != table.may[50][0] {
			c.Fatalf("the row is %.20q", got.Row.Memo)
		}
	})
}

// Nobody can foresee when a damaged node is given up, and its ranges need both of the others until it has lost its votes.
func TestAStopJustAsADamagedNodeIsGivenUpNeedsNoOperator(t *testing.T) {
	eachSeed(t, Options{Storage: 3}, func(c *Cluster) {
		oracle := c.Oracle()
		damaged := c.Pick(Without(c.Storage, oracle))
		damaged.Stop()
		damaged.EditDisk(markBadBlock)
		damaged.Start()
		for began := time.Now(); c.Logged("setting this node's data aside") == 0; time.Sleep(time.Millisecond) {
			if time.Since(began) > HealTime {
				c.Fatalf("the damaged node was not given up")
			}
		}
		oracle.Stop()
		oracle.Start()
		c.AwaitWhole()
	})
}

// markBadBlock leaves a node's folder as if it had met one.
func markBadBlock(fs vfs.FS) {
	must.Do(must.Get(fs.Create(fs.PathJoin(Dir, "data", "bad-block"), vfs.WriteCategoryUnspecified)).Close())
}

func TestADamagedLoneNodeExportsTheTablesThatItCanRead(t *testing.T) {
	eachSeed(t, Options{Storage: 1}, func(c *Cluster) {
		only, table := c.Storage[0], newMemos(c, 30)
		c.wideTable("sound")
		c.commit(putOp("sound", 0, 7))
		only.Stop()
		table.spoil(only, 15)
		only.Start()
		c.awaitLogged("the store cannot drop its bad blocks yet")
		download := func(name string, into any) error {
			var made client.Export
			c.Must(func(m *Machine) error {
				return m.Change(http.MethodPost, "/v1/exports", fmt.Sprintf(`{"table":%q,"format":"ndjson"}`, name), &made)
			})
			defer c.Must(func(m *Machine) error { return m.Call(http.MethodDelete, "/v1/exports/"+made.ID, "", nil) })
			return only.Call(http.MethodGet, must.Get(url.Parse(made.URL)).RequestURI(), "", into)
		}
		if download("memos", nil) == nil {
			c.Fatalf("a table was exported without a row")
		}
		var row struct{ N int }
		if err := download("sound", &row); err != nil || row.N != 7 {
			c.Fatalf("the export has %+v: %v", row, err)
		}
		c.recoverAll(func() {})
	})
}
