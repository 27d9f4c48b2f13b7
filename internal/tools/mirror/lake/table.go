package lake

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"reflect"
	"slices"
	"strconv"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/format/deltalog"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/system/bucket"
	"github.com/quarrytide/tidemark/internal/tools/mirror"
)

// The table's properties say what it holds. Unlike a commit's own notes, they are in checkpoints too.
const (
	propertyPrefix = "tidemark."
	// copyProperty has a [mirror.Copy] of just that table, as JSON.
	copyProperty = propertyPrefix + "copy"
	// sealProperty has the hash of the columns and the files that a sync gave the table.
	sealProperty = propertyPrefix + "seal"
	// Delta's own two properties say which columns have bounds in the log: the named ones, or else the first so many.
	// The package deltalake finds no row by a filter on a column that should have them and has none.
	boundedProperty, boundedCountProperty = "delta.dataSkippingStatsColumns", "delta.dataSkippingNumIndexedCols"
)

// table is what the bucket has under a table's name.
type table struct {
	*log
	// copy is what the last sync gave it, with just this table. It has none if no sync has made the table.
	copy mirror.Copy
	// stored has the objects that are named as a sync's files are.
	stored map[string]bucket.Object
	// sound has those of its files that are as a sync wrote them, in the order of their keys.
	sound []file
	// altered, unless it is nil, says how it differs from what the last sync left.
	altered error
}

// readTable leaves out what needs a look at the files.
func readTable(ctx context.Context, b *bucket.Bucket, name string) (*table, error) {
	if err := schema.CheckTableName(name); err != nil {
		return nil, err
	}
	l, err := readLog(ctx, b.Sub(name))
	if errors.Is(err, errDamaged) {
		return nil, fmt.Errorf("%w; move %s away, and the next sync makes it afresh", err, b.URL(name))
	} else if err != nil {
		return nil, err
	}
	t, properties := &table{log: l, stored: map[string]bucket.Object{}}, l.Metadata.Configuration
	if json.Unmarshal([]byte(properties[copyProperty]), &t.copy) != nil || len(t.copy.Tables) != 1 {
		t.copy = mirror.Copy{}
	} else if properties[sealProperty] != seal(properties[copyProperty], l.Metadata, l.Files) || l.Protocol.MinReaderVersion > 1 {
		t.altered = errors.New("its log has other files, columns or properties than the last sync gave it")
	}
	objects, err := l.folder.List(ctx, filePrefix)
	for _, o := range objects {
		if _, ok := versionOf(o.Name); ok {
			t.stored[o.Name] = o
		}
	}
	return t, err
}

func inspect(ctx context.Context, b *bucket.Bucket, name string) (*table, error) {
	t, err := readTable(ctx, b, name)
	if err != nil {
		return nil, err
	}
	for _, f := range t.files() {
		switch err := t.check(ctx, f); {
		case errors.Is(err, errDamaged):
			t.altered = err
		case err != nil:
			return nil, err
		default:
			t.sound = append(t.sound, f)
		}
	}
	return t, nil
}

// files returns those of the latest version that a sync wrote, in the order of their keys.
func (t *table) files() (files []file) {
	for _, add := range t.Files {
		if f, ok := fileOf(add); ok {
			files = append(files, f)
		}
	}
	slices.SortFunc(files, func(a, b file) int { return bytes.Compare(a.LastKey, b.LastKey) })
	return files
}

// check fails with errDamaged unless a file is as it was written. It reads one whose ETag has changed, as it may when a bucket is copied.
func (t *table) check(ctx context.Context, f file) error {
	object, found := t.stored[f.Name]
	switch {
	case !found:
		return fmt.Errorf("%s %w: it is missing", t.folder.URL(f.Name), errDamaged)
	case object.Size != f.Size:
		return fmt.Errorf("%s %w: it has %d bytes, not %d", t.folder.URL(f.Name), errDamaged, object.Size, f.Size)
	case object.ETag == f.ETag && f.ETag != "":
		return nil
	}
	_, err := t.fetch(ctx, f)
	return err
}

// fetch returns a file's bytes, or fails with errDamaged if they are not those that were written.
func (t *table) fetch(ctx context.Context, f file) ([]byte, error) {
	data := make([]byte, min(f.Size, t.stored[f.Name].Size))
	body, err := t.folder.Read(ctx, f.Name, 0, int64(len(data)))
	if err == nil {
		defer body.Close()
		_, err = io.ReadFull(body, data)
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.ErrUnexpectedEOF) || err == nil && sha256Of(data) != f.SHA256 {
		return nil, fmt.Errorf("%s %w: it does not have the SHA-256 that it was written with", t.folder.URL(f.Name), errDamaged)
	}
	return data, err
}

func sha256Of(data []byte) string {
	sum := sha256.Sum256(data)
	return hex.EncodeToString(sum[:])
}

func (t *table) isOurs() bool { return len(t.copy.Tables) > 0 }

// holds reports whether readers find just what a sync wrote under that description.
func (t *table) holds(instant client.Timestamp, want mirror.Table) bool {
	return t.isOurs() && t.altered == nil && t.copy.SnapshotTS == instant && reflect.DeepEqual(t.copy.Tables[0], want)
}

// seal covers all that decides which rows readers find. It leaves out what others may rewrite without changing those.
func seal(copyText string, m deltalog.Metadata, files map[string]deltalog.Add) string {
	text := fmt.Appendf(nil, "%q %q %q %q\n%s", copyText, m.PartitionColumns, m.Configuration[boundedProperty], m.Configuration[boundedCountProperty], deltalog.Shape(m.SchemaString))
	for _, path := range slices.Sorted(maps.Keys(files)) {
		text = fmt.Appendf(text, "%q %d %q\n", path, files[path].Size, files[path].Tags[fileTag])
	}
	return sha256Of(text)
}

// actionsFor returns the commit after which the table has just some files, which are a copy of one table.
func (t *table) actionsFor(c mirror.Copy, files []file, now time.Time) ([]deltalog.Action, error) {
	copyText, err := json.Marshal(c)
	if err != nil {
		return nil, err
	}
	m, millis := t.Metadata, now.UnixMilli()
	if m.SchemaString, err = deltalog.SchemaString(c.Tables[0].Schema.Columns, m.SchemaString); err != nil {
		return nil, err
	}
	m.Format, m.PartitionColumns = deltalog.Format{Provider: "parquet", Options: map[string]string{}}, []string{}
	actions := []deltalog.Action{{CommitInfo: commitInfo(c, millis)}, {Metadata: &m}}
	if t.Version < 0 {
		m.ID, m.CreatedTime = newUUID(), &millis
		actions = append(actions, deltalog.Action{Protocol: &deltalog.Basic})
	}
	wanted := map[string]deltalog.Add{}
	for _, f := range files {
		add, has := t.Files[f.Name]
		if !has {
			add = f.add(millis)
			actions = append(actions, deltalog.Action{Add: &add})
		}
		wanted[f.Name] = add
	}
	for _, path := range slices.Sorted(maps.Keys(t.Files)) {
		if _, stays := wanted[path]; !stays {
			actions = append(actions, deltalog.Action{Remove: &deltalog.Remove{Path: path, DeletionTimestamp: millis, DataChange: true}})
		}
	}
	m.Configuration = map[string]string{}
	maps.Copy(m.Configuration, t.Metadata.Configuration)
	maps.Copy(m.Configuration, instantOf(c))
	m.Configuration[boundedCountProperty] = "0"
	delete(m.Configuration, boundedProperty)
	if name, has := boundedColumn(*c.Tables[0].Schema); has {
		m.Configuration[boundedProperty] = "`" + name + "`"
	}
	m.Configuration[copyProperty], m.Configuration[sealProperty] = string(copyText), seal(string(copyText), m, wanted)
	return actions, nil
}

// instantOf returns the properties that are for people and their queries.
func instantOf(c mirror.Copy) map[string]string {
	return map[string]string{
		propertyPrefix + "snapshot":      c.Snapshot,
		propertyPrefix + "snapshot_ts":   c.SnapshotTS.String(),
		propertyPrefix + "snapshot_time": c.SnapshotTime.UTC().Format(time.RFC3339Nano),
		propertyPrefix + "rows":          strconv.FormatInt(c.Tables[0].Rows, 10),
		propertyPrefix + "checksum":      c.Tables[0].Checksum,
	}
}

// engine marks the commits of a sync.
const engine = "tidemark"

// commitInfo has the instant in userMetadata, which tools show in a table's history.
func commitInfo(c mirror.Copy, millis int64) json.RawMessage {
	instant, _ := json.Marshal(instantOf(c)) // strings and numbers always encode
	text, _ := json.Marshal(map[string]any{
		"timestamp": millis, "operation": "WRITE", "operationParameters": map[string]string{"mode": "Overwrite"}, "isBlindAppend": false,
		"engineInfo": engine, "userMetadata": string(instant),
	})
	return text
}

func isSyncCommit(a deltalog.Action) bool {
	var info struct{ EngineInfo string }
	return json.Unmarshal(a.CommitInfo, &info) == nil && info.EngineInfo == engine
}
