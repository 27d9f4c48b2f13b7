package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
)

// RestoreMarkers makes the empty files by which Pebble finds a closed store's format and its manifest, if they are missing.
//
// It names the last manifest that has a sound record. Pebble begins each with all of the store's files in one record, so that is right even if it
// was about to become the current one. [Open] still refuses it if a later one, or more of it, is known to have been synced.
func RestoreMarkers(cfg Config) error {
	names, err := cfg.FS.List(cfg.Dir)
	if err != nil {
		return err
	}
	manifest, highest := "", int64(-1)
	for _, name := range slices.Sorted(slices.Values(names)) {
		var number int64
		if _, err := fmt.Sscanf(name, manifestFormat, &number); err != nil || number <= highest {
			continue
		}
		data, err := readFile(cfg.FS, cfg.FS.PathJoin(cfg.Dir, name))
		if err != nil {
			return err
		}
		if soundBytes(bytes.NewReader(data)) > 0 {
			manifest, highest = name, number
		}
	}
	if manifest == "" {
		return nil
	}
	format := options(cfg, unitBytes(cfg), new(pacer), new(bucketSizes)).FormatMajorVersion
	return errors.Join(restoreMarker(cfg, "format-version", format.String()), restoreMarker(cfg, "manifest", manifest))
}

func restoreMarker(cfg Config, name, value string) error {
	marker, found, err := atomicfs.LocateMarker(cfg.FS, cfg.Dir, name)
	if err != nil {
		return err
	}
	if found == "" {
		err = marker.Move(value)
	}
	return errors.Join(err, marker.Close())
}
