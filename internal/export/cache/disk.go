package cache

import (
	"context"
	"os"
	"slices"

	"github.com/quarrytide/tidemark/internal/export/pace"
)

// diskStep is the most that the cache asks of the disk at once.
// A live request that needs the disk may have to wait for that: 2 ms at 30 MB/s.
const diskStep = 64 << 10

// disk is how the caches reach their files: one step at a time, at the governor's pace.
type disk struct {
	pacer *pace.Pacer
}

// read fills p from an offset of a file.
func (d *disk) read(ctx context.Context, f openFile, p []byte, at int64) error {
	for step := range slices.Chunk(p, diskStep) {
		if err := d.pacer.WaitBatched(ctx, pace.FromCache, len(step)); err != nil {
			return err
		}
		if _, err := f.ReadAt(step, at); err != nil {
			return err
		}
		at += int64(len(step))
	}
	return nil
}

// write puts p at an offset of a file. The kernel would keep it in memory, and later write all that
// it has gathered at once, ahead of the log's syncs. So beside live traffic each step is handed on to the disk.
func (d *disk) write(ctx context.Context, f *os.File, p []byte, at int64) error {
	for step := range slices.Chunk(p, diskStep) {
		if err := d.pacer.WaitBatched(ctx, pace.ToCache, len(step)); err != nil {
			return err
		}
		if _, err := f.WriteAt(step, at); err != nil {
			return err
		}
		if d.pacer.Limited() {
			startWriteBack(f, at, len(step))
		}
		at += int64(len(step))
	}
	return nil
}
