package backup

import (
	"context"
	"fmt"

	"github.com/quarrytide/tidemark/client"
)

// The files and folders of a backup of one instant.
const (
	manifestName = "backup.json"
	keysName     = "keys.json"
	tablesFolder = "tables/"
	partSuffix   = ".ndjson.zst"
	// partialFolder is a backup of its own, of the tables that served while others were down.
	partialFolder = "partial"
	// workFolder is there only while the backup is being taken.
	workFolder = "backup.unfinished/"
	planName   = workFolder + "plan.json"
)

// departureName is there once a shard has left the finish to others, until it runs again.
func departureName(s client.Shard) string {
	return fmt.Sprintf("%sshard-%d-of-%d.done", workFolder, s.I%max(s.N, 1), s.N)
}

func partStem(instant client.Timestamp, number int) string {
	return fmt.Sprintf("part-%07d-%s", number, instant)
}

// partName lacks its suffix.
func partName(instant client.Timestamp, table string, number int) string {
	return tablesFolder + table + "/" + partStem(instant, number)
}

func receiptName(instant client.Timestamp, number int) string {
	return workFolder + partStem(instant, number) + ".json"
}

// seems is [store.Has] for a caller that need not be right about a store which does not answer.
func seems(ctx context.Context, s store, name string) bool {
	has, _ := s.Has(ctx, name)
	return has
}

// IsIn reports whether a location has a backup, whole or not.
func IsIn(ctx context.Context, location string) bool {
	s, err := openStore(ctx, location)
	return err == nil && (seems(ctx, s, manifestName) || seems(ctx, s, workFolder) || seems(ctx, s, latestName))
}
