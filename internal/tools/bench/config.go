package bench

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/tools/latency"
	"github.com/quarrytide/tidemark/internal/tools/ledger"
)

// Config describes a night. Every worker is given the same one, and rates are those of all together.
type Config struct {
	Table    string      `json:"table"`
	Ledger   ledger.Spec `json:"ledger"`
	Ranges   int         `json:"ranges"`             // to split a new table into; 0 chooses by its size and the cluster's
	Replicas int         `json:"replicas,omitempty"` // on each storage node; if not 0, it decides the number of ranges
	Tables   int         `json:"tables"`             // that share the ledger's rows. Each but the first has its number after the name
	Reload   bool        `json:"reload"`             // delete the table if it exists, and do not continue with it

	Load     Load     `json:"load"`
	Partners Partners `json:"partners"`
	Faults   Faults   `json:"faults"`

	Warmup   time.Duration `json:"warmup_ns"`   // rounded up to whole windows
	Baseline time.Duration `json:"baseline_ns"` // likewise
	After    time.Duration `json:"after_ns"`    // the second baseline, likewise; 0 is 60 s, or the first one's length if that is less
	Duration time.Duration `json:"duration_ns"` // the least length of the night
	Window   time.Duration `json:"window_ns"`

	Control         time.Duration `json:"control_ns"`                    // if not 0, there are no partners, and the night lasts this long
	SlowestBaseline time.Duration `json:"slowest_baseline_ns"`           // the read p99 above which the night is void
	ControlDrift    float64       `json:"control_drift"`                 // the read drift of a control night beside this one, or 0
	UndisturbedWait time.Duration `json:"undisturbed_wait_ns,omitempty"` // the longest wait of the same night without a fault, or 0

	Workers     int `json:"workers"`
	LoadWorkers int `json:"load_workers"` // the first workers send the live load, and any others run the partners; 0 means half
}

// Load describes the live traffic.
type Load struct {
	Reads       float64       `json:"reads_per_s"`
	PlainReads  float64       `json:"plain_read_share"` // the part of them, from 0 to 1, that goes to random nodes over plain HTTP
	Writes      float64       `json:"row_writes_per_s"`
	PlainWrites float64       `json:"plain_write_share"` // likewise
	JointWrites float64       `json:"joint_write_share"` // the part of them that is in transfers over two tables
	Clients     int           `json:"clients"`           // Go clients in each worker, each with connections of its own
	TxnRows     int           `json:"txn_rows"`          // a transaction writes from 1 to this many
	Skew        float64       `json:"skew"`              // Zipf's exponent; 0 is uniform
	Mix         Mix           `json:"mix"`
	Hot         float64       `json:"hot_transfers_per_s"`
	LargeEvery  time.Duration `json:"large_every_ns"`
	LargeRows   int           `json:"large_rows"`
	SurgeAfter  time.Duration `json:"surge_after_ns"` // the rates double this far into the night; 0 means never
	Timeout     time.Duration `json:"timeout_ns"`
}

// Partners describes the downloads.
type Partners struct {
	Count      int           `json:"count"`
	Slices     int           `json:"slices,omitempty"`        // how many of them are each granted one tenant's rows
	OneInstant bool          `json:"one_instant,omitempty"`   // all take one named snapshot of the tables
	WAN        bool          `json:"wan,omitempty"`           // each has a near, a mid or a far link, and a deadline
	Slack      time.Duration `json:"slack_ns"`                // in each deadline
	DropEvery  time.Duration `json:"drop_every_ns,omitempty"` // the mean time between further drops of a link
	GiveUp     time.Duration `json:"give_up_ns,omitempty"`    // how long after its request a partner fails; 0 is never
	Start      string        `json:"start"`                   // rush, staggered or mixed
	Spread     time.Duration `json:"spread_ns"`               // over which staggered partners start; 0 means the time in which a fifth as many writes as rows arrive
	Format     string        `json:"format"`                  // ndjson, csv or mixed
	Plain      int           `json:"plain"`                   // how many download as curl does
	Parquet    int           `json:"parquet,omitempty"`       // how many take Parquet parts, whatever the format
	S3         int           `json:"s3,omitempty"`            // how many of those run S3Command
	S3Command  string        `json:"s3_command,omitempty"`
	Slow       time.Duration `json:"slow_ns"` // if not 0, one more partner takes this long, and is not scored
	Drops      int           `json:"drops"`   // of each link, for each copy
	LinkMBps   float64       `json:"link_mb_per_s"`
	Hold       time.Duration `json:"hold_ns"` // between creating an export and downloading it
	NoDownload bool          `json:"no_download"`
	// BaseChanged, if not 0, gives each partner an earlier copy, in which this share of the rows differs from the table as it was loaded.
	BaseChanged float64 `json:"base_changed,omitempty"`
	Compare     bool    `json:"compare"` // download each copy once more, unbroken
}

// Faults announces what is planted from outside the bench. One window after each fault is exempt from the latency gates.
type Faults struct {
	At     []time.Duration `json:"at_ns,omitempty"` // into the night
	Losses int             `json:"node_losses"`     // how many times a node will be killed, paused or cut off; the bench notices when
}

const (
	rush      = "rush"
	staggered = "staggered"
	mixed     = "mixed"

	maxOps    = 10_000
	maxTables = 16
)

// DefaultConfig returns the night for one machine.
func DefaultConfig() Config {
	return Config{
		Table: "bench_ledger", Tables: 1,
		Ledger: ledger.Spec{Seed: 1, Rows: 5_000_000, Width: 256, Key: ledger.IntKey, Shape: ledger.Accounts},
		Load: Load{
			Reads: 10_000, Writes: 10_000, Clients: 1, TxnRows: 8, Skew: 0.99, LargeRows: maxOps, Timeout: 10 * time.Second,
			Mix: Mix{Transfer: 90, Insert: 5, Delete: 5},
		},
		Partners: Partners{Count: 40, Start: rush, Format: base.NDJSON.String(), Drops: 10, Slack: 10 * time.Second},
		Warmup:   10 * time.Second, Baseline: latency.ShortestBaseline, Window: latency.StandardWindow, SlowestBaseline: latency.SlowestBaseline,
		Workers: 1,
	}
}

// Validate reports what is wrong with the configuration.
func (c Config) Validate() error {
	tables, err := c.tables()
	if err != nil {
		return err
	}
	l := tables[0]
	var errs []error
	require := func(ok bool, format string, args ...any) {
		if !ok {
			errs = append(errs, fmt.Errorf(format, args...))
		}
	}
	between := func(name string, v, lo, hi float64) {
		require(v >= lo && v <= hi, "%s must be from %.0f to %.0f, not %v", name, lo, hi, v)
	}
	load, mix, p := c.Load, c.Load.Mix, c.Partners
	opsLimit := float64(min(maxOps, l.Accounts()))
	between("the number of ranges", float64(c.Ranges), 0, float64(l.Rows))
	between("the number of replicas on a node", float64(c.Replicas), 0, 100_000)
	require(c.Ranges == 0 || c.Replicas == 0, "give the number of ranges or of replicas, not both")
	between("the read rate", load.Reads, 0, 1e7)
	between("the share of plain reads", load.PlainReads, 0, 1)
	between("the write rate", load.Writes, 0, 1e7)
	between("the share of plain writes", load.PlainWrites, 0, 1)
	between("the share of writes over two tables", load.JointWrites, 0, 1)
	require(load.PlainWrites+load.JointWrites <= 1, "the shares of plain writes and of writes over two tables must not add up to more than 1")
	require(load.JointWrites == 0 || c.Tables > 1 && load.TxnRows > 1, "writes over two tables need at least two tables, and two rows in a transaction")
	between("the number of clients", float64(load.Clients), 1, 1000)
	between("the hot account's rate", load.Hot, 0, 1e7)
	between("the rows in a transaction", float64(load.TxnRows), 1, opsLimit)
	if load.LargeEvery > 0 {
		between("the rows in a large transaction", float64(load.LargeRows), 1, opsLimit)
	}
	if l.Shape == ledger.Tasks {
		require(c.Reload, "a table of tasks does not show its rows' revisions, so it must be reloaded")
		require(load.TxnRows < maxOps, "an append to tasks rewrites one more row, so a transaction must have fewer than %d", maxOps)
	}
	require(load.Skew >= 0 && load.Skew < 1, "the skew must be at least 0 and below 1, not %v", load.Skew)
	require(min(mix.Transfer, mix.Update, mix.Insert, mix.Delete, mix.Append) >= 0 && mix.total() > 0,
		"the mix needs a positive weight, and no negative one")
	between("the number of partners", float64(p.Count), 0, 10_000)
	between("the number of plain partners", float64(p.Plain), 0, float64(p.Count))
	between("the number of partners that take Parquet", float64(p.Parquet), 0, float64(p.Count-p.Plain))
	between("the number of those that use S3", float64(p.S3), 0, float64(p.Parquet))
	require((p.S3 == 0) == (p.S3Command == ""), "give both the number of partners that use S3 and their command, or neither")
	between("the number of partners with slices", float64(p.Slices), 0, float64(p.Count))
	require(!p.WAN || p.LinkMBps == 0 && p.Hold == 0 && !p.NoDownload, "the classes of link have their own speeds, and their partners download at once")
	between("the number of drops", float64(p.Drops), 0, 1e6)
	between("the share of changed rows", p.BaseChanged, 0, 1)
	between("the link speed", p.LinkMBps, 0, 1e6)
	require(p.Start == rush || p.Start == staggered || p.Start == mixed, "unknown start %q: use rush, staggered or mixed", p.Start)
	require(p.Start == rush || p.Spread > 0 || load.Writes > 0, "staggered starts need a spread if there are no writes")
	_, err = base.ParseFormat(p.Format)
	require(err == nil || p.Format == mixed, "unknown format %q: use ndjson, csv or mixed", p.Format)
	require(c.Window >= 100*time.Millisecond && c.Window%time.Millisecond == 0, "a window must last at least 100ms, in whole milliseconds")
	require(min(c.Baseline, c.SlowestBaseline, load.Timeout) > 0, "the baseline, its limit and the timeout must be positive")
	require(min(c.Warmup, c.After, c.Duration, c.Control, load.LargeEvery, load.SurgeAfter, p.Spread, p.Slow, p.Hold, p.Slack, p.GiveUp, p.DropEvery, c.UndisturbedWait) >= 0, "a duration cannot be negative")
	require(len(c.Faults.At) == 0 || slices.Min(c.Faults.At) >= 0, "a fault cannot come before the night")
	between("the number of expected node losses", float64(c.Faults.Losses), 0, 1000)
	between("a control night's drift", c.ControlDrift, 0, 1000)
	between("the number of workers", float64(c.Workers), 1, math.MaxUint16)
	between("the number of load workers", float64(c.LoadWorkers), 0, float64(c.Workers))
	return errors.Join(errs...)
}

// withDefaults fills in what follows from other settings.
func (c Config) withDefaults() Config {
	c.Warmup, c.Baseline = c.wholeWindows(c.Warmup), c.wholeWindows(c.Baseline)
	c.After = c.wholeWindows(cmp.Or(c.After, min(c.Baseline, latency.SecondBaseline)))
	if c.Control > 0 {
		c.Partners.Count, c.Partners.Plain, c.Partners.Slow, c.Duration = 0, 0, 0, c.Control
	}
	if c.LoadWorkers == 0 {
		c.LoadWorkers = (c.Workers + 1) / 2
	}
	p := &c.Partners
	if p.Spread == 0 && p.Start != rush {
		p.Spread = time.Duration(float64(c.Ledger.Rows) / 5 / c.Load.Writes * float64(time.Second))
	}
	if c.Duration == 0 && c.isControl() {
		c.Duration = c.Baseline
	}
	return c
}

// isControl reports whether the night has no exports.
func (c Config) isControl() bool { return c.Partners.Count == 0 && c.Partners.Slow == 0 }

func (c Config) workerRole(index int) string {
	switch {
	case index >= c.LoadWorkers:
		return partnerRole
	case c.LoadWorkers == c.Workers:
		return bothRole
	}
	return loadRole
}

func (c Config) wholeWindows(d time.Duration) time.Duration { return latency.RoundUp(d, c.Window) }

// nightStart is when the night begins, counted from the start of the load.
func (c Config) nightStart() time.Duration { return c.Warmup + c.Baseline }
