package pull

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
)

// A copy's text names its columns, but not its primary key. That is in an extended attribute, which follows the file when it is renamed.
const labelXattr = "user.tidemark.copy"

type copyLabel struct {
	Content    fingerprint `json:"content"` // the attribute would outlast other bytes being written to the file
	PrimaryKey []string    `json:"primary_key"`
	// SnapshotTS lets the cluster tell the changes since this copy from its history. Release 0.5 wrote none.
	SnapshotTS client.Timestamp `json:"snapshot_ts,string,omitempty"`
	// Table and Slice are as in [base.Instant], and empty in the labels of release 0.6 and before.
	Table string `json:"table,omitempty"`
	Slice string `json:"slice,omitempty"`
}

func (l copyLabel) instant() base.Instant {
	return base.Instant{Table: l.Table, Slice: l.Slice, TS: l.SnapshotTS}
}

// label marks the run's part file, if that is a copy and its file system allows it.
func (r *run) label(file finished) {
	if e := r.state.Export; e != nil && e.Schema != nil && e.Since == "" {
		if text, err := json.Marshal(copyLabel{file.Content, e.Schema.PrimaryKey, e.SnapshotTS, e.Table, sliceOf(e.Where)}); err == nil {
			_ = unix.Setxattr(r.paths.part, labelXattr, text, 0)
		}
	}
}

// labelOf returns a file's label, which may be that of earlier bytes.
func labelOf(path string) (label copyLabel, labelled bool) {
	text, _ := xattr(path, labelXattr) // one that cannot be read proves nothing
	err := json.Unmarshal(text, &label)
	return label, err == nil
}

// checkSameKey refuses a copy that is known to have had another primary key, since its owner would apply the changes by that one.
func checkSameKey(ctx context.Context, path string, key []string) error {
	was, labelled := labelOf(path)
	if !labelled || slices.Equal(was.PrimaryKey, key) {
		return nil
	}
	if current, err := was.Content.matches(ctx, path); !current {
		return err
	}
	return fmt.Errorf("%s is of a table with the primary key %q, which is now %q: %s", path, was.PrimaryKey, key, startAfresh)
}
