package week

import (
	"bufio"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/bucketserver"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

const ordersTable = `{"name":"orders","primary_key":["id"],"columns":[{"name":"id","type":"int64"},{"name":"customer","type":"uuid"},{"name":"placed","type":"timestamp"},
	{"name":"total","type":"decimal"},{"name":"state","type":"string"},{"name":"address","type":"string"},{"name":"items","type":"json"},{"name":"touched","type":"timestamp"}]}`

// writeOrders writes the table as it is on a night. Each night, nine rows in ten get another state and time. A few customers have most of the orders.
func writeOrders(path string, rows, night int) {
	f := must.Get(os.Create(path))
	w, fixed, moving := bufio.NewWriter(f), rand.New(rand.NewPCG(1, 1)), rand.New(rand.NewPCG(2, uint64(night)))
	customers, states := rand.NewZipf(fixed, 1.1, 50, 1<<24), []string{"new", "paid", "packed", "sent", "delivered", "returned"}
	for id := range rows {
		customer, placed := customers.Uint64()*0x9e3779b97f4a7c15, time.Unix(1_780_000_000+int64(id)*3, fixed.Int64N(1e6)*1000).UTC()
		var items []string
		for range 1 + int(fixed.ExpFloat64()*3) {
			items = append(items, fmt.Sprintf(`{"sku":"SKU-%d","quantity":%d,"cents":%d}`, fixed.IntN(1e6), 1+fixed.IntN(4), fixed.IntN(20000)))
		}
		state, touched := states[fixed.IntN(len(states))], placed
		if night > 0 && moving.IntN(10) > 0 {
			state, touched = states[moving.IntN(len(states))], time.Unix(1_799_000_000+int64(night)*86400+moving.Int64N(86400), 0).UTC()
		}
		fmt.Fprintf(w, `{"id":%d,"customer":"%08x-0000-4000-8000-%012x","placed":%q,"total":"%d.%02d","state":%q,"address":"%d %x Street, %05d","items":[%s],"touched":%q}`+"\n",
			id, customer>>32, customer&(1<<48-1), placed.Format(time.RFC3339Nano), fixed.IntN(900), fixed.IntN(100), state, customer%300, customer>>40, customer%99991,
			strings.Join(items, ","), touched.Format(time.RFC3339))
	}
	must.Do(w.Flush())
	must.Do(f.Close())
}

// BenchmarkNights times sync beside pull, on an idle cluster that has each snapshot's whole pieces cached. Run it with -benchtime 1x.
func BenchmarkNights(b *testing.B) {
	for _, rows := range []int{5000, 1_000_000, 5_000_000} {
		b.Run(fmt.Sprint(rows), func(b *testing.B) { benchmarkNights(b, rows) })
	}
}

// ordersCluster starts one that has the snapshots first and second, and returns a function that runs scripts against it.
func ordersCluster(b *testing.B, rows int, env ...string) (run func(script string) ([]byte, *os.ProcessState), dir string) {
	cluster, dir := must.Get(localcluster.Start(b.Context(), localcluster.Config{Binary: binary(), Dir: b.TempDir(), Nodes: 1, ExportNodes: 1})), b.TempDir()
	b.Cleanup(cluster.Kill)
	run = func(script string) ([]byte, *os.ProcessState) {
		cmd := exec.CommandContext(b.Context(), "bash", "-ec", script)
		cmd.Dir, cmd.Env = dir, append(os.Environ(), "TIDEMARK_URL="+strings.Join(cluster.URLs(), ","), "TIDEMARK_KEY="+cluster.AdminKey(), "PATH="+buildDir+":"+os.Getenv("PATH"))
		cmd.Env = append(cmd.Env, env...)
		var said strings.Builder
		cmd.Stderr = &said
		out, err := cmd.Output()
		if err != nil {
			b.Fatalf("%s: %v\n%s", script, err, said.String())
		}
		return out, cmd.ProcessState
	}
	run("echo '" + ordersTable + "' | tidemark tables create -")
	for night, name := range []string{"first", "second"} {
		writeOrders(dir+"/orders.ndjson", rows, night)
		run("tidemark load orders orders.ndjson --replace; rm orders.ndjson; tidemark snapshots create " + name + " --tables orders")
	}
	return run, dir
}

func benchmarkNights(b *testing.B, rows int) {
	run, _ := ordersCluster(b, rows)
	run("tidemark sync first.parquet --snapshot first; tidemark sync first.csv --snapshot first --format csv; tidemark sync second.parquet --snapshot second")
	run("tidemark pull orders --snapshot second -o warm.csv; rm warm.csv")
	for _, c := range []struct{ name, from, command string }{
		{"first/pull-parquet", "", "pull orders --snapshot first -o out.parquet"},
		{"first/sync-parquet", "", "sync out --snapshot first"},
		{"first/pull-csv", "", "pull orders --snapshot first -o out.csv"},
		{"first/sync-csv", "", "sync out --snapshot first --format csv"},
		{"second/pull-parquet", "", "pull orders --snapshot second -o out.parquet"},
		{"second/sync-parquet", "first.parquet", "sync out --snapshot second"},
		{"second/pull-csv", "", "pull orders --snapshot second -o out.csv"},
		{"second/sync-csv", "first.csv", "sync out --snapshot second --format csv"},
		{"second-200Mbit/pull-parquet", "", "pull orders --snapshot second -o out.parquet --limit-rate 25MB"},
		{"second-200Mbit/sync-parquet", "first.parquet", "sync out --snapshot second --limit-rate 25MB"},
		{"again/sync-parquet", "second.parquet", "sync out --snapshot second"},
	} {
		b.Run(c.name, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				run("rm -rf out*; test -z '" + c.from + "' || cp -al " + c.from + " out")
				b.StartTimer()
				out, state := run("exec tidemark " + c.command + " --json")
				var o outcome
				must.Do(json.Unmarshal(out, &o))
				b.ReportMetric(float64(o.WireBytes)/1e6, "wire-MB")
				b.ReportMetric((state.UserTime() + state.SystemTime()).Seconds(), "cpu-s")
			}
		})
	}
}

// BenchmarkBucket times sync into a bucket beside sync into a folder that rclone then uploads. Run it with -benchtime 1x and TIDEMARK_LONG_TESTS=1.
func BenchmarkBucket(b *testing.B) {
	for _, rows := range []int{5000, 1_000_000, 5_000_000} {
		b.Run(fmt.Sprint(rows), func(b *testing.B) { benchmarkBucket(b, rows) })
	}
}

func benchmarkBucket(b *testing.B, rows int) {
	store := bucketserver.Start(b)
	store.Endpoint = store.Direct
	run, dir := ordersCluster(b, rows, append(store.Env(), "RCLONE_CONFIG="+os.DevNull, "RCLONE_S3_PROVIDER=SeaweedFS", "RCLONE_S3_ENV_AUTH=true", "RCLONE_S3_ENDPOINT="+store.Direct)...)
	writeOrders(dir+"/orders.ndjson", rows+rows/100, 1)
	run("tidemark load orders orders.ndjson --replace; rm orders.ndjson; tidemark snapshots create grown --tables orders")
	run("for night in first second grown; do tidemark pull orders --snapshot $night -o - >/dev/null; tidemark sync warm --snapshot $night; done") // so that neither way finds the node colder
	ways := map[string]string{
		"delta":  "tidemark sync s3://test/out --snapshot NIGHT",
		"rclone": "tidemark sync out --snapshot NIGHT; rclone sync out/current/ :s3:test/out",
	}
	for _, c := range []struct{ name, from, to string }{{"first", "", "first"}, {"second", "first", "second"}, {"grown", "second", "grown"}, {"again", "grown", "grown"}} {
		for round := range 3 {
			for _, way := range []string{"delta", "rclone"} {
				b.Run(fmt.Sprintf("%s/%s/%d", c.name, way, round), func(b *testing.B) {
					for b.Loop() {
						b.StopTimer()
						store.Delete(store.Keys("out/")...)
						run("rm -rf out")
						if c.from != "" {
							run(strings.ReplaceAll(ways[way], "NIGHT", c.from))
						}
						b.StartTimer()
						_, state := run(strings.ReplaceAll(ways[way], "NIGHT", c.to))
						b.ReportMetric((state.UserTime() + state.SystemTime()).Seconds(), "cpu-s")
					}
				})
			}
		}
	}
}
