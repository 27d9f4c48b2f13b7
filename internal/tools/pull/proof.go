package pull

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/format/zstdfile"
)

// Changes from a base that has lost rows lack their deletes, and no later night mends that. So something must vouch for the base's present bytes:
// its label, its own container, a manifest beside it, or the cluster's record of its delivery. Any one will do, since a copy of a file has no label, or another file's.

// proveBase returns an error unless the job's base is as it was pulled, or is the empty file of a first night.
func (j Job) proveBase(ctx context.Context) error {
	info, err := os.Stat(j.Base)
	if err != nil {
		return err
	}
	label, labelled := labelOf(j.Base)
	if labelled {
		if current, err := label.Content.matches(ctx, j.Base); current || err != nil {
			return err
		}
	}
	if info.Size() == 0 {
		if labelled {
			return fmt.Errorf("%s had %d bytes when it was pulled, and is now empty: put that copy back, or remove the file and create it again to get every row and no deletes", j.Base, label.Content.Size)
		}
		return nil
	}
	for _, listed := range listingsOf(j.Base) {
		if listed.describes(ctx, j.Base) {
			return nil
		}
	}
	copied, whole, err := measureCopy(ctx, j.Base)
	if err != nil {
		return fmt.Errorf("the earlier copy %s cannot be read: %w", j.Base, err)
	} else if whole {
		return nil
	}
	deliveries, err := j.Client.Deliveries(ctx, client.DeliveryFilter{Table: j.Request.Table})
	switch {
	case slices.ContainsFunc(deliveries, copied.wasDeliveredBy):
		return nil
	case err != nil:
		return fmt.Errorf("asking the cluster whether %s is as it was pulled: %w", j.Base, err)
	case labelled:
		return fmt.Errorf("%s has changed since it was pulled: %s", j.Base, startAfresh)
	}
	return fmt.Errorf("nothing proves that %s is as it was pulled, since it has no label and matches the SHA-256 of no delivery that the cluster remembers: %s", j.Base, startAfresh)
}

// measureCopy also reports whether the copy's container shows that it is whole. Tidemark's zstd and Parquet files have lengths and checksums, which other writers do not keep.
func measureCopy(ctx context.Context, path string) (m Measurement, whole bool, _ error) {
	f, err := os.Open(path)
	if err != nil {
		return m, false, err
	}
	defer f.Close()
	start := make([]byte, zstdfile.MaxHeadBytes)
	n, err := f.ReadAt(start, 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return m, false, err
	}
	head, headBytes := zstdfile.ParseHead(start[:n])
	m, err = Measure(ctx, f, io.Discard, Wanted{Export: true})
	return m, headBytes > 0 && head.TextBytes == m.Bytes || m.exportID != "", err
}

// wasDeliveredBy needs the SHA-256 that the client left. A length and a checksum would pass an edit that cancels.
func (m Measurement) wasDeliveredBy(d client.Delivery) bool {
	return d.Since == "" && d.Bytes != nil && *d.Bytes == m.Bytes && d.SHA256 != "" && d.SHA256 == m.SHA256.Export
}

// withProvedBase calls read, and then proves that the base was as it was pulled. It may have changed during the download.
func (j Job) withProvedBase(ctx context.Context, read func() error) error {
	before, err := os.Stat(j.Base)
	if err != nil {
		return err
	}
	if err := read(); err != nil {
		return err
	}
	if err := j.proveBase(ctx); err != nil {
		return err
	}
	after, err := os.Stat(j.Base)
	if err != nil {
		return err
	}
	if !os.SameFile(before, after) || before.Size() != after.Size() || !before.ModTime().Equal(after.ModTime()) {
		return fmt.Errorf("%s changed while it was compared; run again", j.Base)
	}
	if _, labelled := labelOf(j.Base); after.Size() == 0 && !labelled {
		j.Notify(fmt.Sprintf("%s is empty, as on a first night, so the changes have every row and no deletes", j.Base))
	}
	return nil
}
