package whole

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/export/standing"
	"github.com/quarrytide/tidemark/internal/format/checksumtest"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/server/node"
	"github.com/quarrytide/tidemark/internal/system/memory"
)

const tenants, tenantIDs = 5, 12_000

var tenantedTable = client.Table{Name: "tenanted", PrimaryKey: []string{"id"}, Columns: []client.Column{
	{Name: "memo", Type: "string"}, {Name: "id", Type: "int64"}, {Name: "tenant", Type: "int64"}, {Name: "spare", Type: "int64", Nullable: true},
}}

// tenanted is a table whose tenants have grants, and a model of its rows.
type tenanted struct {
	*Cluster
	ctx   context.Context
	admin *client.Client
	rows  map[int]tenantRow

	folders sync.Map // each export node's *Machine to its latest folder of standing copies
}

type tenantRow struct {
	tenant int
	memo   string
}

func tenantSlice(tenant int) schema.Slice {
	s := schema.Slice{Where: []schema.Condition{{Column: "tenant", Op: schema.Equal, Value: fmt.Append(nil, tenant)}}}
	if tenant%2 == 1 {
		s.Columns = []string{"id", "memo"}
	}
	return s
}

// runTenanted tells a story that begins once the export nodes have built their copies.
func runTenanted(t *testing.T, o Options, story func(*tenanted)) {
	Run(t, o, func(c *Cluster) {
		s := &tenanted{Cluster: c, ctx: context.Background(), admin: c.connect(c.key), rows: map[int]tenantRow{}}
		defer s.admin.Close()
		for _, m := range c.Export {
			m.Tune = func(cfg *node.Config) { // each start has a new cache folder
				folder := filepath.Join(cfg.CacheDir, standing.Folder)
				if last, ok := s.folders.Swap(m, folder); ok {
					_ = os.Rename(last.(string), folder) // there may be none
				}
			}
			m.Restart()
		}
		c.check(s.admin.CreateTable(s.ctx, tenantedTable))
		s.write(tenantIDs)
		for tenant := range 2 {
			slice := tenantSlice(tenant)
			grant := client.Grant{Table: "tenanted", Columns: slice.Columns, Where: slice.Where}
			must.Get(s.admin.CreateKey(s.ctx, client.Key{Name: fmt.Sprint("tenant", tenant), Role: "partner", Grants: []client.Grant{grant}}))
		}
		c.AwaitWhole()
		time.Sleep(time.Minute)
		story(s)
	})
}

// write inserts, replaces, moves between tenants and deletes so many rows.
func (s *tenanted) write(count int) {
	for ids := range slices.Chunk(s.Rand.Perm(tenantIDs)[:count], 200) {
		var ops []client.Op
		for _, id := range ids {
			if s.oneIn(5) {
				delete(s.rows, id)
				ops = append(ops, client.Delete("tenanted", fmt.Appendf(nil, `{"id":%d}`, id)))
				continue
			}
			row := tenantRow{s.Rand.IntN(1 + s.Rand.IntN(tenants)), fmt.Sprintf("%0*x", s.Rand.IntN(500), s.Rand.Uint64())}
			s.rows[id] = row
			ops = append(ops, client.Put("tenanted", row.text(id)))
		}
		must.Get(s.admin.Commit(s.ctx, ops...))
	}
}

func (r tenantRow) text(id int) []byte {
	return fmt.Appendf(nil, `{"id":%d,"tenant":%d,"memo":%q}`, id, r.tenant, r.memo)
}

// writeRun gives a run of consecutive ids one status. change gives it another, with the same totals, and repeat writes the next rows as they are.
func (s *tenanted) writeRun() (change, repeat func()) {
	table, first, tenant := must.Get(schema.Compile(tenantedTable)), checksumtest.Run*(1+s.Rand.IntN(tenantIDs/checksumtest.Run-3)), s.Rand.IntN(2)
	before, after := checksumtest.Statuses(func(status string) (sum base.Totals) {
		for id := first; id < first+checksumtest.Run; id++ {
			sum.Add(table.Measure(must.Get(table.ParseRow(nil, tenantRow{tenant, status}.text(id)))))
		}
		return sum
	})
	rewrite := func(from, to int) {
		var ops []client.Op
		for id := from; id < to; id++ {
			if row, exists := s.rows[id]; exists {
				ops = append(ops, client.Put("tenanted", row.text(id)))
			}
		}
		must.Get(s.admin.Commit(s.ctx, ops...))
	}
	end := first + checksumtest.Run
	set := func(status string) {
		for id := first; id < end; id++ {
			s.rows[id] = tenantRow{tenant, status}
		}
		rewrite(first, end)
	}
	set(before)
	return func() { set(after) }, func() { rewrite(end, end+200) }
}

// snapshot takes one, and returns a function that checks each tenant's slice of it while during runs, and deletes it.
func (s *tenanted) snapshot() (check func(during func())) {
	name, rows := fmt.Sprint("night", s.Rand.Uint32()), maps.Clone(s.rows)
	must.Get(s.admin.CreateSnapshot(s.ctx, client.SnapshotRequest{Name: name, Tables: []string{"tenanted"}}))
	return func(during func()) {
		var pulls sync.WaitGroup
		failures := make([]error, tenants)
		for tenant := range tenants {
			slice := tenantSlice(tenant)
			line := func(id int, r tenantRow) string { return fmt.Sprintf(`{"memo":%q,"id":%d}`+"\n", r.memo, id) }
			switch tenant {
			case 0:
				line = func(id int, r tenantRow) string {
					return fmt.Sprintf(`{"memo":%q,"id":%d,"tenant":0,"spare":null}`+"\n", r.memo, id)
				}
			case 2: // no grant has these columns
				slice.Columns = []string{"id"}
				line = func(id int, _ tenantRow) string { return fmt.Sprintf(`{"id":%d}`+"\n", id) }
			case 3: // an index has no memo to test
				slice.Where = append(slice.Where, schema.Condition{Column: "memo", Op: schema.GreaterOrEqual, Value: []byte(`"0"`)})
			case 4:
				slice.Columns = []string{"id", "memo"}
				slice.Where = append(slice.Where, schema.Condition{Column: "id", Op: schema.GreaterOrEqual, Value: []byte("5000")})
			}
			var want []byte
			for _, id := range slices.Sorted(maps.Keys(rows)) {
				if rows[id].tenant == tenant && (tenant != 4 || id >= 5000) {
					want = append(want, line(id, rows[id])...)
				}
			}
			e := must.Get(s.admin.StartExport(s.ctx, client.NewIdempotencyKey(), client.ExportRequest{Table: "tenanted", Snapshot: name, Columns: slice.Columns, Where: slice.Where}))
			pulls.Go(func() {
				if got, err := (&sliced{client: s.admin}).fetch(e); err != nil || !bytes.Equal(got, want) {
					failures[tenant] = fmt.Errorf("tenant %d got %d bytes, and not its %d: %w", tenant, len(got), len(want), err)
				}
			})
		}
		during()
		pulls.Wait()
		for _, err := range failures {
			s.check(err)
		}
		s.check(s.admin.DeleteSnapshot(s.ctx, name))
	}
}

// figure adds up one of the export nodes' metrics.
func (s *tenanted) figure(name string) (sum float64) {
	for _, m := range s.Export {
		req := must.Get(http.NewRequest(http.MethodGet, m.URL()+"/metrics", nil))
		req.Header.Set("Authorization", "Bearer "+s.key)
		resp, err := (&http.Transport{DialContext: s.outside.dial, DisableKeepAlives: true}).RoundTrip(req)
		s.check(err)
		text := must.Get(io.ReadAll(resp.Body))
		resp.Body.Close()
		sum += must.Get(strconv.ParseFloat(string(regexp.MustCompile(`(?m)^tidemark_export_` + name + ` (.*)$`).FindSubmatch(text)[1]), 64))
	}
	return sum
}

// mustFold checks a snapshot, most of whose rows must be neither sorted nor measured again, and none scanned.
func (s *tenanted) mustFold(check func(func())) {
	figures := func() (inherited, sorted, scanned float64) {
		return s.figure("inherited_bytes_total"), s.figure("sorted_bytes_total"), s.figure("scanned_bytes_total")
	}
	inheritedBefore, sortedBefore, scannedBefore := figures()
	check(func() {})
	inherited, sorted, scanned := figures()
	inherited, sorted, scanned = inherited-inheritedBefore, sorted-sortedBefore, scanned-scannedBefore
	if inherited <= 3*sorted || scanned > 0 || s.figure("mismatches_total") > 0 || s.Logged("is of no use") > 0 {
		s.Fatalf("%.0f bytes were inherited, %.0f sorted and %.0f scanned, and %d files were discarded", inherited, sorted, scanned, s.Logged("is of no use"))
	}
}

func (s *tenanted) files() (paths []string) {
	for _, folder := range s.folders.Range {
		paths = append(paths, must.Get(filepath.Glob(filepath.Join(folder.(string), "*")))...)
	}
	slices.Sort(paths)
	return paths
}

// stillHasAny goes by the files' names, since a restart moves them.
func (s *tenanted) stillHasAny(paths []string) bool {
	return slices.ContainsFunc(s.files(), func(path string) bool {
		return slices.ContainsFunc(paths, func(earlier string) bool { return filepath.Base(earlier) == filepath.Base(path) })
	})
}

func TestSlicesTakeOnlyTheirChangesFromTheStore(t *testing.T) {
	runTenanted(t, Options{Storage: 3, Export: 2}, func(s *tenanted) {
		s.mustFold(s.snapshot())

		s.Note("the copies are older than the instant")
		s.write(tenantIDs / 20)
		check := s.snapshot()
		s.write(tenantIDs / 20)
		s.mustFold(check)

		s.Note("they are built again, and so are newer than the instant")
		before, check := s.files(), s.snapshot()
		s.write(tenantIDs)
		time.Sleep(time.Minute)
		if s.stillHasAny(before) {
			s.Fatalf("a file has outlived all of its rows")
		}
		check(func() {})
		s.mustFold(s.snapshot())
	})
}

func TestAStandingCopySurvivesARestartAndIsMadeAgainIfItIsDamaged(t *testing.T) {
	runTenanted(t, Options{Storage: 1, Export: 1}, func(s *tenanted) {
		s.Export[0].Restart()
		s.AwaitWhole()
		time.Sleep(time.Minute)
		s.mustFold(s.snapshot())
		if built := s.figure("standing_built_bytes_total"); built > 0 {
			s.Fatalf("%.0f bytes were built again after a restart", built)
		}

		for i, path := range s.files() {
			data := must.Get(os.ReadFile(path))
			switch i % 3 {
			case 0:
				clear(data[:len(data)/2])
				must.Do(os.WriteFile(path, data, 0o600))
			case 1:
				must.Do(os.Truncate(path, int64(len(data)/2)))
			default:
				must.Do(os.Remove(path))
			}
		}
		s.snapshot()(func() {})
		time.Sleep(time.Minute)
		if s.figure("standing_built_bytes_total") == 0 {
			s.Fatalf("no damaged file was built again")
		}
	})
}

func TestAStandingCopyCatchesUpWithWritesThatItWasNotToldOf(t *testing.T) {
	runTenanted(t, Options{Storage: 1, Export: 1}, func(s *tenanted) {
		s.write(tenantIDs) // so that the files are new, and are not built again for their age
		time.Sleep(5 * time.Second)
		s.Export[0].Kill()
		s.write(tenantIDs / 20)
		s.Export[0].Start()
		s.AwaitWhole()
		time.Sleep(10 * time.Second)
		s.write(tenantIDs / 20)
		s.mustFold(s.snapshot())
		if built := s.figure("standing_built_bytes_total"); built > 0 {
			s.Fatalf("%.0f bytes were built again after a restart", built)
		}
	})
}

// Each seed has other rows and runs, and loses the logs in another order.
func TestAStandingCopyMissesNoChangeThatCancelsInItsTotals(t *testing.T) {
	seeds := uint64(1)
	if os.Getenv("TIDEMARK_LONG_TESTS") != "" {
		seeds = 3
	}
	for seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runTenanted(t, Options{Seed: seed, Storage: 1, Export: 1}, func(s *tenanted) {
				for _, way := range s.Rand.Perm(3) {
					change, repeat := s.writeRun()
					time.Sleep(70 * time.Second) // the files are built again
					switch m := s.Export[0]; way {
					case 0:
						s.Note("the node restarts after the change")
						change()
						m.Restart()
					case 1:
						s.Note("the node is down during the change")
						m.Kill()
						change()
						m.Start()
					default:
						s.Note("the log is made again, since most of it repeats")
						change()
						for range 12 {
							repeat()
							time.Sleep(2 * time.Second) // the log would not have each of them if they came at once
						}
					}
					s.AwaitWhole()
					time.Sleep(10 * time.Second)
					s.snapshot()(func() {})
				}
			})
		})
	}
}

func TestSlicesWaitForNoScanWhenAnExportNodeIsLost(t *testing.T) {
	runTenanted(t, Options{Storage: 3, Export: 2}, func(s *tenanted) {
		s.write(tenantIDs / 20)
		check, both := s.snapshot(), s.Export
		s.write(tenantIDs / 20)
		s.Export[0].Kill()
		s.Export = both[1:] // whose figures count
		s.mustFold(check)
		s.Export = both
		s.Mend()
	})
}

func TestSlicesWaitForNoScanWhenAnExportNodeRestartsAfterTheirInstant(t *testing.T) {
	runTenanted(t, Options{Storage: 3, Export: 2}, func(s *tenanted) {
		for _, m := range s.Export {
			s.write(tenantIDs / 20)
			check := s.snapshot()
			m.Restart()
			s.AwaitWhole()
			time.Sleep(2 * time.Second) // the other node asks once a second
			s.mustFold(check)
			time.Sleep(time.Minute) // in which it makes its logs again
		}
	})
}

func TestAStandingCopyIsPackedAsColumnsWhereRoomIsShort(t *testing.T) {
	runTenanted(t, Options{Storage: 1, Export: 1}, func(s *tenanted) {
		m, tune := s.Export[0], s.Export[0].Tune
		m.Tune = func(cfg *node.Config) {
			tune(cfg)
			cfg.ExportDiskBytes = 5 << 20
		}
		m.Restart()
		s.write(tenantIDs)
		s.AwaitWhole()
		time.Sleep(time.Minute)

		folder, packed := t.TempDir(), 0
		must.Do(os.CopyFS(folder, os.DirFS(filepath.Dir(s.files()[0]))))
		must.Get(standing.Open(folder, memory.Scale{}, slog.New(slog.DiscardHandler))).Retain(func(f *standing.File) bool {
			if f.Columns {
				packed++
			}
			return true
		})
		must.Equal(t, "files of columns", packed, len(s.files()))
		s.write(tenantIDs / 20)
		s.mustFold(s.snapshot())
	})
}

func TestADeletedRowSoonLeavesAStandingCopy(t *testing.T) {
	runTenanted(t, Options{Storage: 1, Export: 1}, func(s *tenanted) {
		const secret = "Zq7-forget-me-Xw3"
		isKept := func() bool {
			time.Sleep(90 * time.Second)
			return slices.ContainsFunc(s.files(), func(path string) bool { return bytes.Contains(must.Get(os.ReadFile(path)), []byte(secret)) })
		}
		must.Get(s.admin.Commit(s.ctx, client.Put("tenanted", fmt.Appendf(nil, `{"id":-1,"tenant":99,"memo":%q}`, secret))))
		if !isKept() {
			s.Fatalf("the row is in no file")
		}
		must.Get(s.admin.Commit(s.ctx, client.Delete("tenanted", []byte(`{"id":-1}`))))
		if isKept() {
			s.Fatalf("the row has outlived its deletion")
		}
	})
}

func TestAStandingCopyGoesWithItsColumnItsGrantsItsTableOrItsNodesData(t *testing.T) {
	for name, end := range map[string]func(*tenanted){
		"column": func(s *tenanted) {
			s.snapshot() // which still has the column
			must.Get(s.admin.AlterTable(s.ctx, "tenanted", dropMemo))
			must.Do(s.admin.DeleteKey(s.ctx, "tenant1"))
		},
		"grants": func(s *tenanted) {
			must.Do(s.admin.DeleteKey(s.ctx, "tenant0"))
			must.Do(s.admin.DeleteKey(s.ctx, "tenant1"))
		},
		"data": func(s *tenanted) {
			s.Export[0].Kill()
			s.Export[0].Wipe()
			s.Isolate(s.Export[0]) // so that it learns nothing of its tables
			s.Export[0].Start()
		},
		"table": func(s *tenanted) { must.Do(s.admin.DeleteTable(s.ctx, "tenanted")) },
	} {
		t.Run(name, func(t *testing.T) {
			runTenanted(t, Options{Storage: 1, Export: 1}, func(s *tenanted) {
				before := s.files()
				end(s)
				time.Sleep(10 * time.Second)
				if len(before) == 0 || s.stillHasAny(before) {
					s.Fatalf("of the files %v, there are now %v", before, s.files())
				}
				s.Mend()
				for _, left := range must.Get(s.admin.Snapshots(s.ctx)) {
					must.Do(s.admin.DeleteSnapshot(s.ctx, left.Name))
				}
			})
		})
	}
}

func TestFoldedSlicesComeThroughStorms(t *testing.T) {
	seeds := uint64(1)
	if os.Getenv("TIDEMARK_LONG_TESTS") != "" {
		seeds = 3
	}
	for seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runTenanted(t, Options{Seed: seed, Storage: 3, Export: 2}, func(s *tenanted) {
				for range 2 {
					s.write(tenantIDs / 10)
					check := s.snapshot()
					s.write(tenantIDs / 20)
					for _, m := range s.Export {
						m.SetDelay(200 * time.Millisecond) // so that the faults come while the slices are being measured and sent
					}
					check(func() { s.Storm(6, s.Machines()); s.Mend() })
					s.AwaitWhole()
				}
			})
		})
	}
}
