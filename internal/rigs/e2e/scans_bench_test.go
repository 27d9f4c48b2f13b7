package e2e

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"math"
	mathrand "math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

const bankAccounts, bankEntries = 4000, 100

// bank is accounts with their entries, of about 200 bytes each.
type bank struct {
	*testing.B
	*client.Client
	cluster *localcluster.Cluster
	plain   http.Transport
	serial  atomic.Int64
}

// pacedCall is something that is done so many times a second, however long each takes.
type pacedCall struct {
	name string
	rate int
	do   func() error
}

// BenchmarkScans runs mixes of calls on three nodes, for 3 s each. It reports the nodes' CPU for each call, and each kind's times. Run it with -benchtime 1x.
func BenchmarkScans(b *testing.B) {
	k := newBank(b)
	get, scan := pacedCall{"get", 4000, k.get}, pacedCall{"scan", 4000, func() error { return k.scan(skewedAccount()) }}
	put, transfer := pacedCall{"put", 1500, k.put}, pacedCall{"transfer", 1000, func() error { return k.transfer(skewedAccount(), false) }}
	hot := func(least bool) pacedCall {
		return pacedCall{"hot", 3000, func() error { return k.transfer(0, least) }}
	}
	for _, mix := range []struct {
		name  string
		calls []pacedCall
	}{
		{"get", []pacedCall{get}},
		{"scan", []pacedCall{scan}},
		{"read-50", []pacedCall{{"read", 2000, k.readFifty}}},
		{"plain-get", []pacedCall{{"get", 4000, k.fetch("row?seq=5")}}},
		{"plain-scan", []pacedCall{{"scan", 4000, k.fetch("rows?_limit=50&_order=desc")}}},
		{"hot", []pacedCall{hot(false)}},
		{"hot-min", []pacedCall{hot(true)}},
		{"hot-min-and-scans", []pacedCall{hot(true), {"scan", 400, func() error { return k.scan(0) }}}},
	} {
		b.Run(mix.name, func(b *testing.B) { k.report(b, mix.calls) })
	}
	b.Run("beside-scans", func(b *testing.B) {
		k.reportSlowing(b, []pacedCall{get, put, transfer}, pacedCall{"scan", 400, scan.do})
	})
}

func newBank(b *testing.B) *bank {
	cluster := startCluster(b, 3)
	k := &bank{B: b, Client: newClient(b, cluster, client.Config{}), cluster: cluster, plain: http.Transport{MaxIdleConnsPerHost: 256}}
	for _, definition := range []string{
		`{"name":"accounts","primary_key":["id"],"columns":[{"name":"id","type":"int64"},{"name":"balance","type":"int64"}]}`,
		`{"name":"entries","primary_key":["account","seq"],"columns":[{"name":"account","type":"int64"},{"name":"seq","type":"int64"},
			{"name":"amount","type":"decimal"},{"name":"at","type":"timestamp"},{"name":"memo","type":"string"}]}`,
	} {
		var table client.Table
		must.Do(json.Unmarshal([]byte(definition), &table))
		must.Do(k.CreateTable(b.Context(), table))
	}
	var ops []client.Op
	for account := range bankAccounts {
		ops = append(ops, client.Put("accounts", fmt.Appendf(nil, `{"id":%d,"balance":1000000000}`, account)))
		for seq := range int64(bankEntries) {
			ops = append(ops, putEntry(account, seq))
		}
		if account%50 == 49 {
			must.Get(k.Commit(b.Context(), ops...))
			ops = nil
		}
	}
	k.serial.Store(bankEntries)
	time.Sleep(15 * time.Second) // for the splits and the compactions
	return k
}

func putEntry(account int, seq int64) client.Op {
	const row = `{"account":%d,"seq":%d,"amount":"%d.25","at":%q,"memo":"%s for the order %s, as agreed by phone"}`
	return client.Put("entries", fmt.Appendf(nil, row, account, seq, mathrand.IntN(1e5), time.Now().Format(time.RFC3339), rand.Text(), rand.Text()))
}

// skewedAccount follows Zipf's law, and scatters the busy accounts.
func skewedAccount() int {
	return int(math.Pow(bankAccounts, mathrand.Float64())) * 1237 % bankAccounts
}

func entryKey(account, seq int) []byte {
	return fmt.Appendf(nil, `{"account":%d,"seq":%d}`, account, seq)
}

func (k *bank) get() error {
	_, err := k.Get(k.Context(), "entries", entryKey(skewedAccount(), mathrand.IntN(bankEntries)))
	return err
}

func (k *bank) scan(account int) error {
	page, err := k.Scan(k.Context(), client.ScanRequest{Table: "entries", Prefix: fmt.Appendf(nil, `{"account":%d}`, account), Limit: 50, Descending: true})
	if err == nil && len(page.Rows) != 50 {
		return fmt.Errorf("a page has %d rows", len(page.Rows))
	}
	return err
}

func (k *bank) readFifty() error {
	keys, account := make([]client.RowKey, 50), skewedAccount()
	for i := range keys {
		keys[i] = client.RowKey{Table: "entries", Key: entryKey(account, i)}
	}
	_, err := k.Read(k.Context(), keys...)
	return err
}

func (k *bank) put() error {
	_, err := k.Commit(k.Context(), putEntry(skewedAccount(), k.serial.Add(1)))
	return err
}

func (k *bank) transfer(from int, least bool) error {
	add := func(id int, delta int64) client.Op {
		return client.Add("accounts", fmt.Appendf(nil, `{"id":%d}`, id), "balance", delta)
	}
	debit := add(from, -1)
	if least {
		debit = debit.AtLeast(0)
	}
	_, err := k.Commit(k.Context(), debit, putEntry(from, k.serial.Add(1)), add(mathrand.IntN(bankAccounts), 1))
	return err
}

// fetch returns a call that asks any node about an account's entries, by plain HTTP.
func (k *bank) fetch(target string) func() error {
	urls := k.cluster.URLs()
	return func() error {
		return k.copy(io.Discard, fmt.Sprint(urls[mathrand.IntN(len(urls))], "/v1/tables/entries/", target, "&account=", skewedAccount()))
	}
}

func (k *bank) copy(to io.Writer, url string) error {
	req := must.Get(http.NewRequestWithContext(k.Context(), http.MethodGet, url, nil))
	req.Header.Set("Authorization", "Bearer "+k.cluster.AdminKey())
	resp, err := k.plain.RoundTrip(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if _, err = io.Copy(to, resp.Body); resp.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s", url, resp.Status)
	}
	return err
}

func (k *bank) cpuSeconds() (seconds float64) {
	for _, url := range k.cluster.URLs() {
		var metrics strings.Builder
		must.Do(k.copy(&metrics, url+"/metrics"))
		_, rest, _ := strings.Cut(metrics.String(), "\nprocess_cpu_seconds_total ")
		seconds += must.Get(strconv.ParseFloat(strings.Fields(rest)[0], 64))
	}
	return seconds
}

// timeCalls returns how long each call of each kind took.
func timeCalls(b *testing.B, calls []pacedCall, length time.Duration) [][]time.Duration {
	var running sync.WaitGroup
	defer running.Wait()
	times, began := make([][]time.Duration, len(calls)), time.Now()
	for i, call := range calls {
		gap := time.Second / time.Duration(call.rate)
		times[i] = make([]time.Duration, length/gap)
		running.Go(func() {
			for n := range times[i] {
				time.Sleep(time.Until(began.Add(time.Duration(n) * gap)))
				running.Go(func() {
					sent := time.Now()
					if err := call.do(); err != nil {
						b.Error(err)
					}
					times[i][n] = time.Since(sent)
				})
			}
		})
	}
	return times
}

func millisecondsAt(percent int, times []time.Duration) float64 {
	slices.Sort(times)
	return times[len(times)*percent/100].Seconds() * 1e3
}

func (k *bank) report(b *testing.B, calls []pacedCall) {
	cpu := k.cpuSeconds()
	times := timeCalls(b, calls, 3*time.Second)
	b.ReportMetric((k.cpuSeconds()-cpu)*1e6/float64(len(slices.Concat(times...))), "cpu-µs")
	for i, call := range calls {
		b.ReportMetric(millisecondsAt(50, times[i]), call.name+"-p50-ms")
		b.ReportMetric(millisecondsAt(99, times[i]), call.name+"-p99-ms")
	}
}

// reportSlowing gives the ratios of some calls' times with and without another. That keeps coming and going, so that the host's drift cancels out.
func (k *bank) reportSlowing(b *testing.B, calls []pacedCall, other pacedCall) {
	const rounds, length = 40, 200 * time.Millisecond
	without, with := make([][]time.Duration, len(calls)), make([][]time.Duration, len(calls))
	for range rounds {
		alone, beside := timeCalls(b, calls, length), timeCalls(b, append(calls, other), length)
		for i := range calls {
			without[i], with[i] = append(without[i], alone[i]...), append(with[i], beside[i]...)
		}
	}
	for i, call := range calls {
		for _, percent := range []int{50, 99} {
			b.ReportMetric(millisecondsAt(percent, with[i])/millisecondsAt(percent, without[i]), fmt.Sprintf("%s-p%d-ratio", call.name, percent))
		}
	}
}
