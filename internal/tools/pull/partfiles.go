package pull

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math"
	"os"
	"regexp"
	"strconv"
	"strings"

	"github.com/quarrytide/tidemark/client"
)

// partsFolder is the folder that has one table's Parquet parts. Tools read every file in it, so it must show one instant's parts and nothing else.
type partsFolder struct {
	path, staging string // each with its last slash; see staging.go
}

// partName is narrow, because pull removes the files that it matches.
var partName = regexp.MustCompile(`^part-\d{7,}-(\d+)-[0-9a-f]{8}\.parquet$`)

func isPartName(name string) bool { return partName.MatchString(name) }

// instantOfPart gives the greatest value for a number that is too long.
func instantOfPart(name string) client.Timestamp {
	instant, _ := strconv.ParseUint(partName.ReplaceAllString(name, "$1"), 10, 64)
	return client.Timestamp(instant)
}

// copyOfPart returns what the names of all the parts of one copy have in common.
func copyOfPart(name string) string {
	return name[strings.LastIndex(name[:strings.LastIndex(name, "-")], "-"):]
}

func partsIn(dir, table string) partsFolder {
	return partsFolder{path: dir + table + "/", staging: stagingOf(dir, table)}
}

func (f partsFolder) placed(name string) string { return f.path + name }

// stranger returns an error if the folder has something that a tool would take for a part, and that does not belong.
func (f partsFolder) stranger(belongs func(name string) bool) error {
	entries, err := os.ReadDir(f.path)
	for _, e := range entries {
		hidden := strings.ContainsAny(e.Name()[:1], "._") && !strings.HasSuffix(e.Name(), ".parquet")
		if !hidden && !belongs(e.Name()) {
			return fmt.Errorf("%s is not one of the table's parts, but tools would read it with them", f.placed(e.Name()))
		}
	}
	return err
}

// shown returns the names of the parts that are in place, in order.
func (f partsFolder) shown() (names []string, _ error) {
	entries, err := os.ReadDir(f.path)
	for _, e := range entries {
		if isPartName(e.Name()) {
			names = append(names, e.Name())
		}
	}
	return names, err
}

// has reports whether a part is staged or in place. It does not read the part, which got its name only once it had been checked and synced.
func (f partsFolder) has(p client.ManifestPart) bool {
	for _, path := range []string{f.staged(p.Name), f.placed(p.Name)} { // in the order in which another shard may be moving it
		if info, err := os.Stat(path); err == nil {
			return info.Size() == p.Bytes
		}
	}
	return false
}

// checkPart returns an error unless the file at path is a part.
func checkPart(ctx context.Context, path string, p client.ManifestPart) error {
	if info, err := os.Stat(path); err != nil {
		return err
	} else if info.Size() != p.Bytes {
		return fmt.Errorf("%s has %d bytes, not %d", path, info.Size(), p.Bytes)
	}
	return checkSHA256(ctx, path, p.SHA256)
}

func checkSHA256(ctx context.Context, path, want string) error {
	hash := sha256.New()
	err := readInto(ctx, hash, path, math.MaxInt64)
	if sum := hexSum(hash); err == nil && sum != want {
		return fmt.Errorf("the SHA-256 of %s is %s, not %s", path, sum, want)
	}
	return err
}

// namedIn returns a function that reports whether a name is that of one of some parts.
func namedIn(parts []client.ManifestPart) func(name string) bool {
	names := make(map[string]bool, len(parts))
	for _, p := range parts {
		names[p.Name] = true
	}
	return func(name string) bool { return names[name] }
}
