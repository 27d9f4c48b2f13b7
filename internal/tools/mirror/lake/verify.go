package lake

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/format/parquetfile"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/system/bucket"
	"github.com/quarrytide/tidemark/internal/tools/mirror"
)

// IsTarget reports whether a sync has written to a folder of a bucket.
func IsTarget(ctx context.Context, b *bucket.Bucket) (bool, error) {
	numbers, err := records(ctx, b)
	return slices.Max(numbers) > 0, err
}

// Verify reads every row of the tables of a target's last copy, and checks them against their exports. It writes nothing.
// It returns a copy for each table, since they are of two instants while a sync commits them, or if it was stopped then.
func Verify(ctx context.Context, b *bucket.Bucket) (copies []mirror.Copy, _ error) {
	_, s, err := lastState(ctx, b)
	if err != nil {
		return nil, err
	} else if len(s.Copy.Tables) == 0 {
		return nil, errors.New("no sync has finished a copy there")
	}
	for _, want := range s.Copy.Tables {
		tab, err := readTable(ctx, b, want.Table)
		if err == nil {
			err = tab.verify(ctx)
		}
		if err == nil && tab.copy.SnapshotTS < s.Copy.SnapshotTS && s.Memo.Key == "" {
			err = fmt.Errorf("it is at the instant %s, and the last sync left it at %s", tab.copy.SnapshotTS, s.Copy.SnapshotTS)
		}
		if err != nil {
			return copies, fmt.Errorf("table %q: %w", want.Table, err)
		}
		copies = append(copies, tab.copy)
	}
	return copies, nil
}

func (t *table) verify(ctx context.Context) error {
	switch {
	case !t.isOurs():
		return errors.New("it is missing, or no sync has made it")
	case t.altered != nil:
		return t.altered
	case t.misleads:
		return fmt.Errorf("its last checkpoint %w", errDamaged)
	}
	var checksum schema.Summer
	var textBytes int64
	for _, f := range t.files() {
		if err := t.check(ctx, f); err != nil {
			return err
		}
		data, err := t.fetch(ctx, f)
		if err != nil {
			return err
		}
		if _, err := parquetfile.Unpack(ctx, &checksum, bytes.NewReader(data), f.Size); err != nil {
			return fmt.Errorf("%s: %w", t.folder.URL(f.Name), err)
		}
		textBytes += f.TextBytes
	}
	if want, got := t.copy.Tables[0], client.FormatChecksum(checksum.Sum64()); got != want.Checksum || textBytes != want.Bytes {
		return fmt.Errorf("its rows have the checksum %s, and its export had %s", got, want.Checksum)
	}
	return nil
}
