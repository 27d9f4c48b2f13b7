package housekeeping

import (
	"errors"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/server/rescue"
	"github.com/quarrytide/tidemark/internal/storage/replica"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	// discardsEvery gathers the entries of one failover into few files.
	discardsEvery = time.Second
	// discardsRest follows a failure, since each try may fill the disk. The log keeps its copies meanwhile.
	discardsRest = 10 * time.Second
)

// KeepDiscards moves the log's copies of discarded entries into files that an operator can read, and looks after those.
func (k *Keeper) KeepDiscards(host *replica.Host) {
	var drained uint64
	for pause := discardsEvery; wait.For(k.life, pause) == nil; {
		pause = discardsEvery
		view, err := k.cfg.Directory.View()
		if err != nil {
			continue
		}
		if drained, err = k.tendDiscards(host, drained, k.catalogOf(view)); err != nil {
			k.cfg.Logger.Warn("could not keep the files of discarded log entries up to date", "error", err)
			pause = discardsRest
		}
	}
}

// tendDiscards takes and returns the place up to which the log's copies are in files.
func (k *Keeper) tendDiscards(host *replica.Host, drained uint64, catalog rescue.Catalog) (uint64, error) {
	select {
	case k.discardsTurn <- struct{}{}:
	default: // a store is being swept
		return drained, nil
	}
	swept, tending := k.cfg.Discards.Tend(catalog)
	<-k.discardsTurn
	written, drained, draining := k.cfg.Discards.Drain(host.Log, drained, catalog)
	for _, file := range append(swept.Files, written.Files...) {
		k.cfg.Logger.Info("kept a copy of discarded log entries", "file", file.Path, "lines", file.Pending)
	}
	if drained > 0 && draining == nil && host.ReleaseDiscards(drained) {
		drained = 0
	}
	if written.Erased {
		host.WipeLog()
	}
	return drained, errors.Join(tending, draining)
}

// saveDiscards keeps what the deletion of a set-aside log would discard.
func (k *Keeper) saveDiscards(log string) error {
	k.discardsTurn <- struct{}{}
	defer func() { <-k.discardsTurn }()
	return k.cfg.Discards.SaveLog(log)
}

func (k *Keeper) catalogOf(view *meta.View) rescue.Catalog {
	return rescue.Catalog{
		Deleted: view.Purged, Now: k.cfg.Now(), Wall: k.cfg.Wall(),
		Table: func(id base.TableID) *schema.Table {
			if t := view.TableByID(id); t != nil {
				return t.Schema
			}
			return nil
		},
	}
}
