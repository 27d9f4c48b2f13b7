package lake

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strconv"

	"github.com/quarrytide/tidemark/internal/format/deltalog"
	"github.com/quarrytide/tidemark/internal/format/schema"
)

const (
	filePrefix = "tidemark-"
	// fileTag has a [content], as JSON.
	fileTag = "tidemark"
)

// fileName is narrow, because a sync removes the objects that it matches.
var fileName = regexp.MustCompile(`^` + filePrefix + `(\d{10,18})-[A-Z2-7]{26}\.parquet$`)

// file describes a Parquet file that a sync has written.
type file struct {
	Name  string `json:"name"`
	Size  int64  `json:"size"`
	Stats string `json:"stats"`
	content
}

// content is what Delta's own description of a file lacks.
type content struct {
	Rows       int64  `json:"rows"`
	TextBytes  int64  `json:"text_bytes"` // as NDJSON
	TextSHA256 string `json:"text_sha256"`
	LastKey    []byte `json:"last_key"` // encoded
	SHA256     string `json:"sha256"`
	ETag       string `json:"etag"`
}

func newFileName(version int64) string {
	return fmt.Sprintf("%s%010d-%.26s.parquet", filePrefix, version, rand.Text())
}

// versionOf returns the version that a file was written for, if a sync wrote it.
func versionOf(name string) (version int64, ok bool) {
	m := fileName.FindStringSubmatch(name)
	if m == nil {
		return 0, false
	}
	version, _ = strconv.ParseInt(m[1], 10, 64) // it has too few digits to fail
	return version, true
}

func fileOf(add deltalog.Add) (file, bool) {
	f := file{Name: add.Path, Size: add.Size, Stats: add.Stats}
	return f, fileName.MatchString(f.Name) && f.Size > 0 && json.Unmarshal([]byte(add.Tags[fileTag]), &f.content) == nil
}

func (f file) add(millis int64) deltalog.Add {
	tag, _ := json.Marshal(f.content) // strings and numbers always encode
	return deltalog.Add{
		Path: f.Name, PartitionValues: map[string]string{}, Size: f.Size, ModificationTime: millis, DataChange: true,
		Stats: f.Stats, Tags: map[string]string{fileTag: string(tag)},
	}
}

// plainName is one that all readers take alike in a list of columns.
var plainName = regexp.MustCompile(`^\w+$`)

// boundedColumn returns the key's first column, if that is an integer. Readers round or cut the bounds of other types, each in its own way.
func boundedColumn(def schema.Definition) (name string, has bool) {
	name = def.PrimaryKey[0]
	return name, plainName.MatchString(name) && slices.ContainsFunc(def.Columns, func(c schema.Column) bool { return c.Name == name && c.Type == schema.Int64 })
}

// statsOf lets readers skip a file by its bounded column. They still find every column's bounds in the file's footer.
func statsOf(table *schema.Table, rows int64, firstLine, lastLine []byte) (string, error) {
	stats := map[string]any{"numRecords": rows}
	if name, has := boundedColumn(table.Definition()); has {
		stats["nullCount"] = map[string]int{name: 0}
		for bound, line := range map[string][]byte{"minValues": firstLine, "maxValues": lastLine} {
			var row map[string]json.RawMessage
			if err := json.Unmarshal(line, &row); err != nil {
				return "", err
			}
			stats[bound] = map[string]json.RawMessage{name: row[name]}
		}
	}
	text, err := json.Marshal(stats)
	return string(text), err
}

// newUUID returns one of version 4.
func newUUID() string {
	id := make([]byte, 16)
	_, _ = rand.Read(id) // it never fails
	id[6], id[8] = id[6]&0x0f|0x40, id[8]&0x3f|0x80
	return string(schema.AppendUUID(nil, id))
}
