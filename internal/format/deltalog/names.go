package deltalog

import (
	"cmp"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strconv"
)

// Names are from the table's own folder.
const (
	Folder = "_delta_log/"
	// LastCheckpoint is a hint of where to begin listing the log.
	LastCheckpoint = Folder + "_last_checkpoint"
)

var logName = regexp.MustCompile(`^` + Folder + `(0\d{19})\.(json|checkpoint(?:\.\d{10}\.(\d{10}))?\.parquet)$`)

// Stem sorts just before the names of a version's files.
func Stem(version int64) string { return fmt.Sprintf("%s%020d", Folder, version) }

// CommitName returns the name of a version's commit.
func CommitName(version int64) string { return Stem(version) + ".json" }

// CheckpointName returns the name of a version's checkpoint.
func CheckpointName(version int64) string { return Stem(version) + ".checkpoint.parquet" }

// Hint returns the version that the text of [LastCheckpoint] names, or 0.
func Hint(text []byte) int64 {
	var last struct{ Version int64 }
	if json.Unmarshal(text, &last) != nil {
		return 0
	}
	return max(last.Version, 0)
}

// Start is a version from which the later commits lead to the latest.
type Start struct {
	// Version is -1 for the beginning.
	Version int64
	// Parts has the names of its checkpoint.
	Parts []string
}

// Survey takes the names of some of a log's files, which must include the latest. It returns the latest version, or -1, and the ways to it, the shortest first.
func Survey(names []string) (latest int64, starts []Start) {
	type checkpoint struct{ version, parts int64 }
	commits, checkpoints := map[int64]bool{}, map[checkpoint][]string{}
	latest = -1
	for _, name := range names {
		m := logName.FindStringSubmatch(name)
		if m == nil {
			continue
		}
		version, err := strconv.ParseInt(m[1], 10, 64)
		if err != nil {
			continue
		}
		latest = max(latest, version)
		if m[2] == "json" {
			commits[version] = true
		} else {
			parts, _ := strconv.ParseInt(m[3], 10, 64) // 0 for a single file
			checkpoints[checkpoint{version, parts}] = append(checkpoints[checkpoint{version, parts}], name)
		}
	}
	earliest := latest
	for commits[earliest] {
		earliest--
	}
	for c, parts := range checkpoints {
		if c.version >= earliest && int64(len(parts)) == max(c.parts, 1) {
			starts = append(starts, Start{c.version, parts})
		}
	}
	if earliest < 0 {
		starts = append(starts, Start{Version: -1})
	}
	slices.SortFunc(starts, func(a, b Start) int {
		return cmp.Or(cmp.Compare(b.Version, a.Version), slices.Compare(a.Parts, b.Parts))
	})
	return latest, starts
}
