package store

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable/block"

	"github.com/quarrytide/tidemark/internal/system/host"
)

const (
	minMemTableBytes = 2 << 20
	mostUnitBytes    = 64 << 20
	blockBytes       = 8 << 10
	// smallDiskL0Files makes level 0 due at 64 files, or about a sixteenth of a small disk. A load in key order would otherwise
	// leave a third of the disk there, and the first compactions after it would need more room than the disk guard keeps.
	smallDiskL0Files = 2 * 64 // Pebble halves it
	// dueSublevels is the depth at which level 0 is compacted. That rewrites the level below, however little the flushes held.
	dueSublevels = 4
)

// unitBytes is the scale of the store's flushes and compactions. On a small disk it is smaller,
// so that one of them cannot use up the room in which the disk guard acts.
func unitBytes(cfg Config) int64 {
	disk, err := cfg.FS.GetDiskUsage(cfg.FS.PathDir(cfg.Dir))
	if err != nil {
		return mostUnitBytes // a file system in memory has no size
	}
	return int64(min(max(disk.TotalBytes/128, minMemTableBytes), mostUnitBytes))
}

func options(cfg Config, unit int64, pacer *pacer, buckets *bucketSizes) *pebble.Options {
	cfg.FS = countedFS{cfg.FS, &pacer.reads, &pacer.writes}
	memTable := min(max(cfg.CacheBytes/8, 2*minMemTableBytes), unit)
	o := &pebble.Options{
		FS:                          yieldingFS{steppingFS{patientFS{cfg.rereading(), cfg.Dir, pacer, cfg.Logger}}, pacer},
		Logger:                      logger{cfg},
		Merger:                      patchMerger,
		FormatMajorVersion:          pebble.FormatTableFormatV6,
		ErrorIfNotExists:            cfg.MustExist,
		DisableWAL:                  true,
		DisableAutomaticCompactions: cfg.Damaged,
		DisableTableStats:           cfg.Damaged, // only those compactions use them, and Pebble would try to read a bad file for ever
		CacheSize:                   blockCacheBytes(cfg.CacheBytes, memTable),
		MemTableSize:                uint64(memTable),
		MemTableStopWritesThreshold: mostMemTables,
		L0CompactionThreshold:       2 * dueSublevels, // Pebble halves it
		L0StopWritesThreshold:       math.MaxInt32,    // see [pacer.awaitCompactions]
		LBaseMaxBytes:               4 * unit,
		MaxOpenFiles:                8192,
		FlushDelayDeleteRange:       10 * time.Minute, // the reclaimer flushes sooner, if anything is to be gained
		CompactionConcurrencyRange:  pacer.compactionGate.concurrency,
		EventListener: &pebble.EventListener{
			DataCorruption:  cfg.noteCorruption,
			BackgroundError: cfg.backgroundError,
			CompactionBegin: pacer.compactionGate.begin,
			TableCreated:    pacer.compactionGate.noteFile,
			CompactionEnd: func(info pebble.CompactionInfo) {
				pacer.compactionGate.end(info)
				if info.Err == nil && len(info.Output.Tables) > 0 {
					pacer.shortage.unseen.Store(false)
				}
				cfg.checkJob(info.Err)
				cfg.Logger.Debug("compacted", "what", info)
			},
			WriteStallBegin: func(info pebble.WriteStallBeginInfo) {
				cfg.Logger.Warn("writes wait for the store", "reason", info.Reason)
			},
		},
	}
	if unit < mostUnitBytes {
		o.L0CompactionFileThreshold = smallDiskL0Files
	}
	o.TargetFileSizes[0] = unit / 8
	for i := range o.Levels {
		o.Levels[i] = pebble.LevelOptions{
			BlockSize:    blockBytes,
			FilterPolicy: bloom.FilterPolicy(10),
			Compression:  func() *block.CompressionProfile { return block.SnappyCompression },
		}
	}
	o.Local.ReadaheadConfig = objstorageprovider.NewReadaheadConfig()
	setReadahead(o.Local.ReadaheadConfig, false)
	o.Experimental.ReadSamplingMultiplier = -1 // scans must not set off compactions
	o.Experimental.SpanPolicyFunc = func(start []byte) (pebble.SpanPolicy, []byte, error) {
		if len(start) == 0 {
			return pebble.SpanPolicy{}, nil, nil
		}
		return pebble.SpanPolicy{}, []byte(buckets.fileEnd(string(start))), nil
	}
	o.EnsureDefaults()
	return o
}

// noteCorruption hears of a bad block before its reader does. Once the damage is known, that reader decides.
func (cfg Config) noteCorruption(info pebble.DataCorruptionInfo) {
	if !cfg.Damaged {
		cfg.Fail(info.Details)
	}
	cfg.suspects.note(info.Path, info.Details)
}

// expects reports whether an error is from a bad block of a store that is known to have one.
func (cfg *Config) expects(err error) bool { return cfg.Damaged && IsCorrupt(err) }

// checkJob takes the error of a flush or a compaction, which Pebble would repeat at once, and for ever.
// Meanwhile the node would go on leading ranges whose writes it cannot store.
func (cfg Config) checkJob(err error) {
	// Pebble gives a flush that had nothing to write an error too, and does not export it.
	if err != nil && !host.DiskIsFull(err) && !cfg.expects(err) && !errors.Is(err, pebble.ErrCancelledCompaction) && err.Error() != "pebble: empty table" {
		cfg.Fail(fmt.Errorf("flush or compact the store: %w", err))
	}
}

// backgroundError takes what [Config.checkJob] lets pass, and the errors that Pebble survives: it could not measure the disk, or read a table's statistics.
func (cfg Config) backgroundError(err error) {
	switch {
	case IsCorrupt(err) && !cfg.Damaged:
		cfg.Fail(fmt.Errorf("read the store in %s: %w", cfg.Dir, err))
	case host.DiskIsFull(err):
		cfg.Logger.Error("the disk is full: the store will try again", "error", err)
	default:
		cfg.Logger.Warn("some background work of the store failed", "error", err)
	}
}

type logger struct{ cfg Config }

func (l logger) Infof(format string, args ...any)  { l.cfg.Logger.Debug(fmt.Sprintf(format, args...)) }
func (l logger) Errorf(format string, args ...any) { l.cfg.Logger.Error(fmt.Sprintf(format, args...)) }
func (l logger) Fatalf(format string, args ...any) { l.cfg.Fail(fmt.Errorf(format, args...)) }
