package pull

// An export's bytes name no instant. So load learns those from what pull keeps beside the bytes: a copy's label, a record of changes, or a manifest of parts.

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

// changesXattr repeats a [changesRecord], and follows the file when it is renamed.
const changesXattr = "user.tidemark.changes"

func stepOf(table string, where []client.Condition, from, to client.Timestamp) base.Step {
	slice := sliceOf(where)
	return base.Step{From: base.Instant{Table: table, Slice: slice, TS: from}, To: base.Instant{Table: table, Slice: slice, TS: to}}
}

// sliceOf returns a [base.Instant.Slice]. The order of the conditions, and of the values in a list, makes no difference.
// An export's slice_id will not do, since it differs between a copy and its changes, and changes with the cluster's secret.
func sliceOf(where []client.Condition) string {
	if len(where) == 0 {
		return ""
	}
	var conditions []string
	for _, c := range where {
		var list []json.RawMessage
		if c.Op != schema.In || json.Unmarshal(c.Value, &list) != nil {
			list = []json.RawMessage{c.Value}
		}
		var values []string
		for _, value := range list {
			text, _ := json.Marshal(value) // it has been decoded before; this undoes a manifest's indents and escapes
			values = append(values, string(text))
		}
		slices.Sort(values)
		conditions = append(conditions, fmt.Sprintf("%q %q %q", c.Column, c.Op, values))
	}
	slices.Sort(conditions)
	sum := sha256.Sum256([]byte(strings.Join(conditions, "\n")))
	return hex.EncodeToString(sum[:8])
}

// stepFromBase returns the step of the changes that a run tells from its base.
func (r *run) stepFromBase(ctx context.Context) base.Step {
	e := r.state.Export
	step := base.Step{To: base.Instant{Table: e.Table, Slice: sliceOf(e.Where), TS: e.SnapshotTS}}
	if label, current := currentLabel(ctx, r.Base); current {
		if label.Table == "" {
			label.Table, label.Slice = step.To.Table, step.To.Slice
		}
		step.From = label.instant()
	} else if info, err := os.Stat(r.Base); err == nil && info.Size() == 0 {
		step.From = base.NoRows
	}
	return step
}

// currentLabel reports whether a file has a label with an instant, which is of its present bytes.
func currentLabel(ctx context.Context, path string) (copyLabel, bool) {
	label, labelled := labelOf(path)
	if !labelled || label.SnapshotTS == 0 {
		return label, false
	}
	current, _ := label.Content.matches(ctx, path) // one that cannot be read proves nothing
	return label, current
}

// CopyProvenance returns what is known of a file as a whole copy.
func CopyProvenance(ctx context.Context, path string) base.Provenance {
	label, current := currentLabel(ctx, path)
	if !current || label.Table == "" {
		return base.Provenance{}
	}
	return base.Provenance{Step: base.Step{From: base.NoRows, To: label.instant()}}
}

// ChangesProvenance returns what is known of a file of changes. A record that cannot be read proves nothing.
func ChangesProvenance(ctx context.Context, path string) base.Provenance {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return base.Provenance{}
	}
	dir, name := filepath.Split(Followed(path))
	attribute, _ := xattr(path, changesXattr)
	beside, _ := os.ReadFile(recordPath(dir, name))
	for _, text := range [][]byte{attribute, beside} {
		var record changesRecord
		if json.Unmarshal(text, &record) != nil {
			continue
		}
		if current, _ := record.Content.matches(ctx, path); current {
			return base.Provenance{Step: record.Step}
		}
	}
	return partProvenance(ctx, path)
}

func partProvenance(ctx context.Context, path string) base.Provenance {
	path, _ = filepath.Abs(path) // without it, nothing is found
	for _, listed := range (partsFolder{path: filepath.Dir(path)}).listings() {
		i := slices.IndexFunc(listed.Parts, func(p client.ManifestPart) bool { return p.Name == filepath.Base(path) })
		if i >= 0 && listed.SinceTS != 0 && checkSHA256(ctx, path, listed.Parts[i].SHA256) == nil {
			return base.Provenance{Step: stepOf(listed.Table, listed.Where, listed.SinceTS, listed.SnapshotTS), Part: i, Parts: len(listed.Parts)}
		}
	}
	return base.Provenance{}
}
